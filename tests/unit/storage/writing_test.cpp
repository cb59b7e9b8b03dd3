#include <gmock/gmock.h>

#include <ranges>

#include "simulated_storage.h"
#include "storage/segment_writer.h"

namespace pluck {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Blob = SimulatedStorage::Blob;

bool names(const Blob& blob, uint32_t node) {
  return blob.ref->first_copy.value == node || blob.ref->second_copy.value == node;
}

TEST(Writing, AcknowledgesOnlyWhatIsSyncedOnTwoDisks) {
  SimulatedStorage storage;
  for (const size_t size : {size_t{16}, size_t{4023}, size_t{4024}, size_t{4025}, max_blob_bytes}) {
    const Blob& blob = storage.put(pack_of(1), size);
    EXPECT_TRUE(storage.is_on_two_disks(blob)) << size;
    EXPECT_TRUE(storage.reads_back(blob)) << size;
  }
  EXPECT_TRUE(storage.reads_back(storage.put(pack_of(1), 0)));
}

TEST(Writing, SpreadsOverAllNodesAndKeepsCopiesOnDifferentHosts) {
  SimulatedStorage storage("aabbccdd");
  for (int i = 0; i < 400; ++i) {
    const BlobRef ref = *storage.put(pack_of(1), 100).ref;
    EXPECT_NE(ref.first_copy.value / 2, ref.second_copy.value / 2);
  }
  for (uint32_t node = 0; node < storage.size(); ++node) {
    EXPECT_NEAR(*storage.metric(node, "stored_blobs"), 100, 30);
  }
}

TEST(Writing, WaitsWhileOnlyOneHostIsUp) {
  SimulatedStorage storage("aab");
  storage.world(2).crash();
  const Blob& blob = storage.start_put(page_at(1, 1), 100);
  storage.loop.run_for(20s);
  EXPECT_FALSE(blob.ref);
  EXPECT_FALSE(storage.client->blobs->can_store(BlobKind::page));
  storage.start(2);
  EXPECT_TRUE(storage.loop.run_until([&] { return blob.ref.has_value(); }, 2s));
  EXPECT_TRUE(storage.client->blobs->can_store(BlobKind::page));
}

TEST(Writing, GoesAroundAFaultyNodeQuickly) {
  const std::vector<std::function<void(SimulatedStorage&)>> faults{
      [](SimulatedStorage& storage) { storage.world(1).pause(); },
      [](SimulatedStorage& storage) { storage.world(1).crash(); },
      [](SimulatedStorage& storage) { storage.world(1).power_off(); },
      [](SimulatedStorage& storage) { storage.network.isolate(NodeId{1}); },
      [](SimulatedStorage& storage) { storage.disks[1].conditions.hung = true; },
      [](SimulatedStorage& storage) { storage.disks[1].conditions.delay = 400ms; },
      [](SimulatedStorage& storage) { storage.disks[1].conditions.read_only = true; },
      [](SimulatedStorage& storage) { storage.disks[1].conditions.write_errors = 1; },
      [](SimulatedStorage& storage) { storage.disks[1].conditions.capacity = 0; }};
  for (size_t fault = 0; fault < faults.size(); ++fault) {
    SimulatedStorage storage("aaa");
    faults[fault](storage);
    size_t delayed = 0;
    for (uint64_t number = 1; number <= 1000; ++number) {
      const Blob& page = storage.put(page_at(1, number), 100);
      ASSERT_LT(page.took, 250ms) << fault;
      ASSERT_FALSE(names(page, 1)) << fault;
      delayed += page.took > 20ms ? 1 : 0;
      storage.loop.run_for(10ms);
    }
    EXPECT_LE(delayed, 5) << fault;
  }
}

TEST(Writing, DoesNotHedgeOnASlowNetworkOnceItKnowsIt) {
  SimulatedStorage storage("abcde");
  storage.network.conditions.bytes_per_second = 2e6;
  storage.network.conditions.delay = 100ms;
  for (int i = 0; i < 200; ++i) {
    storage.put(pack_of(1), 200'000);
  }
  storage.loop.run_for(5s);
  EXPECT_LT(*storage.total("stored_blobs"), 420);
}

TEST(Writing, OverloadCausesFewExtraCopiesAndPagesOvertakeIt) {
  SimulatedStorage storage;
  for (SimDisk& disk : storage.disks) {
    disk.conditions.delay = 150ms;
  }
  for (int i = 0; i < 300; ++i) {
    storage.start_put(pack_of(1), 1U << 20);
  }
  EXPECT_LT(storage.put(page_at(1, 1)).took, 600ms);
  EXPECT_LT(*storage.total("unwritten_bytes"), 80U << 20);
  EXPECT_FALSE(storage.blobs[150].ref);
  ASSERT_TRUE(storage.loop.run_until([&] { return storage.all_acknowledged(); }));
  storage.loop.run_for(1s);
  EXPECT_LT(*storage.total("stored_blobs"), 2.2 * 301);
}

TEST(Writing, ASmallPackOvertakesALargeOneThatIsHeldUp) {
  SimulatedStorage storage("ab");
  storage.put(pack_of(1));
  storage.loop.run_for(100ms);
  storage.network.set_delay(storage.client->world.self(), 1s);
  const Blob& large = storage.start_put(pack_of(1), 2U << 20);
  storage.network.set_delay(storage.client->world.self(), 0s);
  EXPECT_LT(storage.put(pack_of(1)).took, 100ms);
  EXPECT_FALSE(large.ref);
  EXPECT_TRUE(storage.loop.run_until([&] { return large.ref.has_value(); }));
}

TEST(Writing, SmallPacksShareTheirSyncsOnceTheDiskIsBusy) {
  SimulatedStorage storage("ab");
  for (SimDisk& disk : storage.disks) {
    disk.conditions.delay = 8ms;
  }
  for (int pack = 0; pack < 400; ++pack) {
    storage.start_put(pack_of(1), 50'000);
    storage.loop.run_for(2500us);
  }
  ASSERT_TRUE(storage.loop.run_until([&] { return storage.all_acknowledged(); }));
  const Duration longest = std::ranges::max(storage.blobs | std::views::transform(&Blob::took));
  EXPECT_LT(storage.metric(0, "syncs_total").value(), 4 / 0.016 + 10) << "four at a time, of 16 ms each";
  EXPECT_LT(longest, 40ms);
}

TEST(Writing, SurvivesTheLossOfEitherConnection) {
  for (const Peer lost : {peer_of(NodeId{0}), peer_of(NodeId{0}, 1)}) {
    SimulatedStorage storage("ab");
    storage.put(pack_of(1));
    storage.loop.run_for(100ms);
    ASSERT_TRUE(storage.client->world.is_open(lost));
    storage.start_put(pack_of(1), 2U << 20);
    storage.start_put(pack_of(1), 5000);
    storage.client->world.close(lost);
    EXPECT_TRUE(storage.loop.run_until([&] { return storage.all_acknowledged(); }, 1s));
    EXPECT_TRUE(storage.all_on_two_disks());
  }
}

TEST(Writing, AFailingDiskRaisesAnAlarmAndRecoversByItself) {
  SimulatedStorage storage("ab");
  storage.put(pack_of(1));
  storage.disks[1].conditions.write_errors = 1;
  const Blob& blob = storage.start_put(pack_of(1), 5000);
  storage.loop.run_for(20s);
  EXPECT_FALSE(blob.ref);
  EXPECT_FALSE(storage.client->blobs->can_store(BlobKind::pack));
  EXPECT_THAT(storage.report(1).alarms, Contains(HasSubstr("Input/output error")));

  storage.disks[1].conditions.write_errors = 0;
  EXPECT_TRUE(storage.loop.run_until([&] { return blob.ref.has_value(); }, 1s));
  EXPECT_TRUE(storage.within(10s, [&] { return storage.report(1).alarms.empty(); }));
  EXPECT_TRUE(storage.all_on_two_disks());
}

TEST(Writing, AHungDiskRaisesAnAlarm) {
  SimulatedStorage storage("ab");
  storage.disks[1].conditions.hung = true;
  storage.start_put(pack_of(1), 5000);
  storage.loop.run_for(6s);
  EXPECT_THAT(storage.report(1).alarms, Contains(HasSubstr("has not finished")));
}

void fill_and_release(SimulatedStorage& storage) {
  const BlobStore& store = *storage.client->blobs;
  while (store.free_bytes() > 0) {
    storage.put(pack_of(1), 100'000);
  }
  storage.loop.run_for(1s);
  EXPECT_THAT(storage.report(0).alarms, Contains(HasSubstr("full")));
  const Blob& waiting = storage.start_put(pack_of(2), 3U << 20);
  for (uint64_t number = 1; number <= 100; ++number) {
    storage.put(page_at(1, number), 100);
  }
  EXPECT_FALSE(waiting.ref);

  storage.release(1);
  storage.loop.run_for(1s);
  EXPECT_TRUE(waiting.ref);
  EXPECT_GT(store.free_bytes() + waiting.bytes.size(), 6U << 20) << "of the 7 MiB that one node offers";
  EXPECT_THAT(storage.report(0).alarms, testing::IsEmpty());
}

TEST(Space, PacksThatAreQueuedWhenTheirRunIsReleasedLeaveNothing) {
  SimulatedStorage storage("ab");
  for (SimDisk& disk : storage.disks) {
    disk.conditions.delay = 20ms;
  }
  std::vector<Bytes> packs;
  std::vector<std::optional<BlobRef>> answers;
  for (int pack = 0; pack < 12; ++pack) {
    packs.push_back(Bytes::copy_of(fmt::format("{:-^5000}", pack)));
    storage.client->blobs->put_pack(pack_of(1), {packs.back()}, false,
                                    [&](std::optional<BlobRef> ref) { answers.push_back(ref); });
    storage.client->world.wake();
    storage.loop.run_for(1ms);
  }
  storage.release(1);
  storage.loop.run_for(3s);
  EXPECT_EQ(answers, std::vector<std::optional<BlobRef>>(packs.size())) << "all end, and none as stored";
  EXPECT_EQ(storage.total("stored_blobs"), 0);
  for (const Bytes& pack : packs) {
    EXPECT_EQ(storage.find_on_disk(0, {pack}), nullptr);
  }
}

TEST(Space, ALargeReleaseFreesEverythingInSteps) {
  SimulatedStorage storage("ab");
  storage.put_many(40'000, 16);
  storage.release(1);
  storage.loop.run_for(1s);
  EXPECT_EQ(storage.total("stored_blobs"), 2 * 10'000) << "the pages";
  EXPECT_EQ(storage.single_copies(), 0);
  for (const auto& [name, file] : storage.disks[0].files) {
    EXPECT_FALSE(name.starts_with("run")) << name;
  }
}

TEST(Space, AFullDiskStillTakesPagesUntilARunIsReleased) {
  SimulatedStorage storage;
  for (SimDisk& disk : storage.disks) {
    disk.conditions.capacity = 8U << 20;
  }
  storage.client->blobs->free_bytes();
  storage.loop.run_for(1s);
  fill_and_release(storage);
}

TEST(Space, ComesBackWithTheNodesFirstAnswersAfterAStall) {
  SimulatedStorage storage;
  const BlobStore& store = *storage.client->blobs;
  storage.put(pack_of(1), 100);
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.world(node).pause();
  }
  storage.start_put(page_at(1, 1), 100);
  storage.loop.run_for(3s);
  ASSERT_EQ(store.free_bytes(), 0);
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.world(node).resume();
  }
  for (int step = 0; step < 10'000 && !store.can_store(BlobKind::page); ++step) {
    ASSERT_EQ(store.free_bytes(), 0);
    storage.loop.run_for(100us);
  }
  EXPECT_GT(store.free_bytes(), 0);
}

TEST(Space, AQuotaIsLikeASmallerDisk) {
  SimulatedStorage storage("abc", 1, 8U << 20);
  fill_and_release(storage);
}

TEST(Space, CountsOnlyWhatFitsWhereverTheCopiesGo) {
  constexpr uint64_t unit = 64U << 20;
  constexpr double one_stamp = 0.0001;
  const auto free_units = [](std::string_view hosts, std::vector<uint64_t> units, uint64_t filesystem) {
    SimulatedStorage storage(hosts);
    for (uint32_t node = 0; node < storage.size(); ++node) {
      storage.disks[node].conditions = {.capacity = units[node] * unit, .filesystem = filesystem};
    }
    storage.client->blobs->free_bytes();
    storage.loop.run_for(1s);
    return static_cast<double>(storage.client->blobs->free_bytes()) / (unit * 7 / 8);
  };
  EXPECT_NEAR(free_units("aaa", {2, 2, 2}, 0), 2, one_stamp);
  EXPECT_NEAR(free_units("aaa", {3, 3, 3}, 7), 1, one_stamp);
  EXPECT_NEAR(free_units("abc", {2, 2, 2}, 7), 2, one_stamp);
  EXPECT_NEAR(free_units("abc", {9, 1, 1}, 0), 1, one_stamp);
  EXPECT_NEAR(free_units("aab", {2, 2, 1}, 0), 1, one_stamp);
  EXPECT_NEAR(free_units("abcdefg", {2, 2, 2, 2, 2, 2, 2}, 0), 5.8, 0.1);
}

TEST(Writing, OtherWritersLearnOfARetiredNode) {
  SimulatedStorage storage;
  storage.retire(1);
  storage.loop.run_for(10ms);
  storage.client = storage.new_client();
  storage.client->blobs->follow({lineage_of()});
  storage.put_many(50);
  EXPECT_EQ(storage.metric(1, "stored_blobs"), 0);
}

TEST(Writing, CopiesOnOneHostCountOnceTheOtherHostIsRetired) {
  int hedged = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SimulatedStorage storage("aab", seed);
    // A pack that goes to the slow and the hung node may be hedged, and is then twice on the first host.
    storage.disks[0].conditions.delay = 300ms;
    storage.disks[2].conditions.hung = true;
    const Blob& pack = storage.start_put(pack_of(1), 5000);
    storage.loop.run_for(3s);
    storage.world(2).crash();
    storage.loop.run_for(1s);
    ASSERT_FALSE(pack.ref);
    hedged += storage.is_on_two_disks(pack, 2) ? 1 : 0;

    storage.retire(2);
    ASSERT_TRUE(storage.loop.run_until([&] { return pack.ref.has_value(); }, 5s)) << seed;
    EXPECT_FALSE(names(pack, 2));
    EXPECT_TRUE(storage.is_on_two_disks(pack, 2));
  }
  EXPECT_GT(hedged, 0);
}

/// As on a node that catches up.
TEST(Writing, ToManyRunsAtOnceKeepsFewEntriesInMemoryAndMakesFewFiles) {
  SimulatedStorage storage("ab");
  SimDisk disk(storage.loop);
  disk.mount(storage.client->world);
  Inventory inventory(StorageId{0}, 2);
  SegmentWriter writer(storage.client->world, disk, inventory, [](Duration) {});
  constexpr uint32_t runs = 20;
  constexpr uint64_t blobs = runs * 5000;
  for (uint64_t serial = 0; inventory.size() < blobs; storage.loop.run_for(10ms)) {
    for (const uint64_t end = std::min(serial + 500, blobs); serial < end; ++serial) {
      writer.write({.id = {1, serial}, .label = pack_of(serial % runs)}, {}, [](bool) {});
    }
    writer.step();
    size_t in_memory = 0;
    for (const auto& [id, segment] : inventory.segments()) {
      in_memory += segment.places ? segment.places->size() : 0;
    }
    ASSERT_LT(in_memory, 4 * full_segment_entries);
  }
  EXPECT_LT(disk.files.size(), blobs / 1000);
}

TEST(Writing, PutAgainKeepsTheNameAndTheNodes) {
  SimulatedStorage storage("abcde");
  const Blob& page = storage.put(page_at(1, 1));
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.disks[node].conditions.read_only = !names(page, node);
  }
  storage.restart(page.ref->first_copy.value, [](SimDisk& disk) { disk.wipe(); });
  storage.network.cut(NodeId{page.ref->second_copy.value}, NodeId{page.ref->first_copy.value});
  storage.loop.run_for(1s);
  ASSERT_FALSE(storage.is_on_two_disks(page));
  const auto again = storage.await<BlobRef>(
      [&](BlobStore& store, auto done) { store.put_again(*page.ref, page_at(1, 1), page.bytes, done); });
  EXPECT_EQ(again.id, page.ref->id);
  EXPECT_TRUE(names(page, again.first_copy.value) && names(page, again.second_copy.value));
  EXPECT_TRUE(storage.is_on_two_disks(page));
}

TEST(Writing, ABlobDamagedOnItsWayIsNotStored) {
  SimulatedStorage storage;
  storage.network.tap = [](NodeId, NodeId to, std::vector<Message>& messages) {
    if (to == NodeId{0} && messages[0].kind == PutBlob::kind) {
      messages[0].payload = Bytes::copy_of(std::string(messages[0].payload.size(), 'x'));
    }
  };
  storage.put_many(20);
  EXPECT_EQ(storage.metric(0, "stored_blobs"), 0);
}

}  // namespace
}  // namespace pluck
