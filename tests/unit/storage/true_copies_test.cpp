// What counts as a copy: one that can be read, is in another failure domain, and is not known to be damaged.
#include "simulated_storage.h"

namespace pluck {
namespace {

using Blob = SimulatedStorage::Blob;

bool is_counted_safe(SimulatedStorage& storage) {
  return storage.single_copies() == 0;
}

TEST(TrueCopies, NoZeroIsShownUntilWhatTwoNodesOfOneHostShareIsOnAnother) {
  SimulatedStorage storage("aab");
  storage.retire(2);
  storage.loop.run_for(3s);
  storage.client = storage.new_client();
  storage.loop.run_for(1s);
  storage.put_many(100);
  const auto is_on_b = [&](const Blob& blob) { return storage.find_on_disk(2, blob) != nullptr; };
  ASSERT_TRUE(std::ranges::none_of(storage.blobs, is_on_b));
  storage.next_orders().retired.clear();
  storage.loop.run_for(10ms);
  ASSERT_TRUE(storage.within(10s, [&] { return is_counted_safe(storage); }));
  EXPECT_TRUE(std::ranges::all_of(storage.blobs, is_on_b));

  storage.loop.run_for(5s);
  storage.restart(0);
  storage.restart(1);
  storage.loop.run_for(10s);
  EXPECT_TRUE(is_counted_safe(storage));
  EXPECT_EQ(storage.total("restored_blobs_total"), 0) << "their entries still name each other";
}

TEST(TrueCopies, APageMayHaveItsThirdCopyOnTheSameHostIfThereIsNoThird) {
  SimulatedStorage storage("aabb");
  storage.put_many(100);
  storage.loop.run_for(70s);
  EXPECT_TRUE(is_counted_safe(storage));
  EXPECT_EQ(storage.total("restored_blobs_total"), 0);
  EXPECT_EQ(storage.total("repairing"), 0);
}

TEST(TrueCopies, ASilentNodeIsCoveredOnlyIfItHadMovedWhatItSharedWithARetiredOne) {
  for (const bool has_moved : {false, true}) {
    SimulatedStorage storage("abcd");
    storage.put_many(100);
    storage.loop.run_for(2s);
    storage.world(0).power_off();
    if (!has_moved) {
      storage.world(1).power_off();
    }
    storage.retire(0);
    storage.loop.run_for(10s);
    if (has_moved) {
      storage.world(1).power_off();
    }
    storage.loop.run_for(40s);
    EXPECT_TRUE(is_counted_safe(storage));
    EXPECT_EQ(storage.total("covered_partners"), has_moved ? 2 : 0);
  }
}

TEST(TrueCopies, ADiskThatReadsNothingIsReplacedAndNotRefilled) {
  SimulatedStorage storage;
  storage.put_many(100);
  storage.disks[0].conditions.read_errors = 1;
  storage.loop.run_for(10s);
  const uint64_t used = storage.disks[0].used_bytes();
  storage.put_many(100);
  EXPECT_TRUE(storage.within(40s, [&] {
    return storage.metric(1, "single_copy_blobs") == 0 && storage.metric(2, "single_copy_blobs") == 0;
  }));
  EXPECT_TRUE(storage.all_on_two_disks(0));
  EXPECT_EQ(storage.disks[0].used_bytes(), used);
  storage.disks[0].conditions.read_errors = 0;
  EXPECT_TRUE(storage.within(5s, [&] { return storage.metric(0, "writable") == 1; }));
}

TEST(TrueCopies, ADiskThatCannotReadBackNewSegmentsGetsNoMore) {
  SimulatedStorage storage;
  storage.put_many(100, 20'000);
  storage.disks[0].conditions.longest_read = 2 * block_bytes;
  storage.loop.run_for(70s);
  EXPECT_EQ(storage.metric(0, "writable"), 0);
  EXPECT_TRUE(storage.all_on_two_disks(0));
}

TEST(TrueCopies, DamageThatWasFoundIsStillKnownAfterARestart) {
  SimulatedStorage storage("ab");
  storage.put_many(20);
  storage.loop.run_for(70s);
  storage.world(1).crash();
  *storage.find_on_disk(0, storage.blobs.back()) ^= std::byte{1};
  ASSERT_TRUE(storage.within(10s, [&] { return storage.metric(0, "damaged_blobs_total") == 1; }));
  storage.loop.run_for(10ms);
  // Without a leader there is no scrub to find it again.
  storage.leader->orders.reset();
  storage.loop.run_for(1s);
  storage.restart(0);
  storage.loop.run_for(1s);
  EXPECT_EQ(storage.metric(0, "stored_blobs"), 19);
}

TEST(TrueCopies, ASegmentThatGrowsDoesNotHideWhatItsPartnerLacks) {
  SimulatedStorage storage("ab");
  storage.put_many(20);
  storage.loop.run_for(70s);
  storage.restart(1, [](SimDisk& disk) {
    disk.wipe();
    disk.conditions.capacity = 1U << 16;
  });
  storage.loop.run_for(5s);
  const std::optional<double> lacking = storage.metric(0, "single_copy_blobs");
  ASSERT_GT(lacking, 0);
  for (auto& [name, file] : storage.disks[0].files) {
    file.bytes.resize(file.bytes.size() + (name.ends_with(".seg1") ? block_bytes : 0));
  }
  EXPECT_FALSE(storage.within(3s, [&] { return storage.metric(0, "single_copy_blobs") < lacking; }));
}

TEST(TrueCopies, APutDoesNotEndOnACopyWhoseNodeHasGoneSince) {
  const std::array<std::function<void(SimulatedStorage&)>, 3> losses{
      [](SimulatedStorage& storage) { storage.world(0).crash(); },
      [](SimulatedStorage& storage) { storage.world(0).power_off(); },
      [](SimulatedStorage& storage) { storage.disks[0].wipe(); }};
  for (const auto& lose : losses) {
    SimulatedStorage storage;
    storage.disks[1].conditions.hung = storage.disks[2].conditions.hung = true;
    for (int count = 0; count < 20; ++count) {
      storage.start_put(pack_of(1), 5000);
    }
    storage.loop.run_for(100ms);
    lose(storage);
    storage.disks[0].wipe();
    storage.loop.run_for(2s);
    storage.disks[1].conditions.hung = storage.disks[2].conditions.hung = false;
    ASSERT_TRUE(storage.loop.run_until([&] { return storage.all_acknowledged(); }));
    EXPECT_TRUE(storage.all_on_two_disks());
  }
}

}  // namespace
}  // namespace pluck
