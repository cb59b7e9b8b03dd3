// Disks that two nodes share, and disks that are slow rather than out.
#include <gmock/gmock.h>

#include "simulated_storage.h"

namespace pluck {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(SharedDisk, EveryBlobGetsACopyOnTheOtherDisk) {
  SimulatedStorage storage("aaa");
  const auto all_are_on_both_disks = [&] {
    return std::ranges::all_of(storage.blobs, [&](const SimulatedStorage::Blob& blob) {
      return storage.find_on_disk(2, blob) != nullptr && storage.is_on_two_disks(blob);
    });
  };
  storage.put_many(60);
  ASSERT_FALSE(all_are_on_both_disks());

  storage.disks[0].conditions.neighbours = {{StorageId{1}, true}, {StorageId{2}, false}};
  storage.disks[1].conditions.neighbours = {{StorageId{0}, true}, {StorageId{2}, false}};
  storage.loop.run_for(1s);
  EXPECT_THAT(storage.report(1).alarms, Contains(HasSubstr("count as one copy")));
  EXPECT_TRUE(storage.within(10s, all_are_on_both_disks));
  storage.put_many(60);
  EXPECT_TRUE(all_are_on_both_disks()) << "as soon as they are acknowledged";
}

TEST(DiskOutage, ALongQueueOfReadsThatMovesIsNone) {
  SimulatedStorage storage("ab");
  const SimulatedStorage::Blob& blob = storage.put(pack_of(1));
  storage.disks[0].conditions.delay = 2s;
  for (int second = 0; second < 30; ++second) {
    storage.client->blobs->find_copies(*blob.ref, [](const std::vector<StorageId>&) {});
    storage.client->world.wake();
    storage.loop.run_for(1s);
    EXPECT_TRUE(storage.report(0).ready);
  }
}

TEST(DiskOutage, TheSearchForCopiesAtHandDoesNotWaitForADiskWhoseReadsHang) {
  SimulatedStorage storage("ab");
  const SimulatedStorage::Blob& blob = storage.put(pack_of(1));
  storage.disks[0].conditions.reads_hang = true;
  std::optional<std::vector<StorageId>> found;
  storage.client->blobs->find_copies_at_hand(*blob.ref,
                                             [&](std::vector<StorageId> nodes) { found = std::move(nodes); });
  storage.client->world.wake();
  storage.loop.run_for(1s);
  EXPECT_EQ(found, std::vector{StorageId{1}});
}

TEST(DiskOutage, AFileThatCannotBeReadForAMomentLosesNoBlob) {
  SimulatedStorage storage("ab");
  const SimulatedStorage::Blob& blob = storage.put(pack_of(1));
  storage.put(page_at(1, 1));
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.restart(node, [](SimDisk& disk) { disk.conditions.unreadable = "run1"; });
  }
  storage.loop.after(5s, [&] {
    for (SimDisk& disk : storage.disks) {
      disk.conditions.unreadable.reset();
    }
  });
  storage.loop.run_for(1s);
  EXPECT_TRUE(storage.reads_back(blob));
}

TEST(DiskOutage, ANodeTakesBlobsAgainAsSoonAsItsDiskIsBack) {
  SimulatedStorage storage("ab");
  storage.disks[0].conditions.unmounted = true;
  storage.loop.run_for(1s);
  const SimulatedStorage::Blob& blob = storage.start_put(pack_of(1), 5000);
  storage.loop.run_for(2s);
  EXPECT_FALSE(blob.ref);
  storage.disks[0].conditions.unmounted = false;
  EXPECT_TRUE(storage.loop.run_until([&] { return blob.ref.has_value(); }, 2s));
}

}  // namespace
}  // namespace pluck
