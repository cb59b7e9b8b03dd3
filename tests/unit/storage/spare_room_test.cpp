// Room that is kept for unsaved triggers, and room that only an empty node has.
#include <gmock/gmock.h>

#include "blob/assured_room.h"
#include "simulated_storage.h"

namespace pluck {
namespace {

constexpr uint64_t mebibyte = 1U << 20;

void keep_room(SimulatedStorage& storage, uint64_t bytes) {
  storage.leader->blobs->keep_room(bytes, bytes);
  storage.leader->world.wake();
  storage.loop.run_for(10ms);
}

void fill_disks(SimulatedStorage& storage) {
  for (SimDisk& disk : storage.disks) {
    disk.conditions.capacity = disk.used_bytes();
  }
}

TEST(KeptRoom, TakesThePacksAfterSomethingElseHasFilledTheDisks) {
  for (const std::string_view hosts : {"ab", "abc", "aaab", "abcdefghijkl"}) {
    SimulatedStorage storage(hosts);
    keep_room(storage, 40 * mebibyte);
    fill_disks(storage);
    storage.loop.run_for(2s);
    keep_room(storage, 0);  // What a full disk gave up would be lost.
    for (int pack = 0; pack < 32; ++pack) {
      storage.start_put(pack_of(1), mebibyte);
    }
    EXPECT_TRUE(storage.within(10s, [&] { return storage.all_acknowledged(); })) << hosts;
  }
}

TEST(KeptRoom, OnFilledDisksOutlastsATakeoverButNotTheNeed) {
  SimulatedStorage storage;
  keep_room(storage, 200 * mebibyte);
  fill_disks(storage);
  storage.loop.run_for(2s);
  const StorageOrders orders = storage.leader->orders.value();
  storage.world(1).crash();  // So the next leader finds no room assured.
  storage.world(2).crash();
  storage.leader = storage.new_client();
  storage.leader->orders = orders;
  storage.loop.run_for(1s);
  keep_room(storage, 200 * mebibyte);
  storage.loop.run_for(20s);
  EXPECT_GT(storage.total("kept_bytes"), 199 * mebibyte);
  keep_room(storage, 0);
  storage.loop.run_for(10s);
  EXPECT_LE(storage.total("kept_bytes"), 16 * mebibyte);
}

TEST(KeptRoom, StillCountsAsRoomAndIsGivenBack) {
  SimulatedStorage storage;
  const uint64_t room = storage.leader->blobs->free_bytes();
  keep_room(storage, 100 * mebibyte);
  storage.loop.run_for(1s);
  EXPECT_EQ(storage.total("kept_bytes"), 300 * mebibyte);
  EXPECT_NEAR(storage.leader->blobs->free_bytes(), room, mebibyte);
  keep_room(storage, 0);
  EXPECT_EQ(storage.total("kept_bytes"), 0);
}

TEST(KeptRoom, LeavesTheReserveAndTheShareOfOtherNodes) {
  SimulatedStorage storage("aaa");
  for (SimDisk& disk : storage.disks) {
    disk.conditions.capacity = 80 * mebibyte;
    disk.conditions.filesystem = &disk == &storage.disks[2] ? 2 : 1;
  }
  storage.disks[2].conditions.capacity = 24 * mebibyte;
  storage.loop.run_for(1s);
  keep_room(storage, 500 * mebibyte);
  EXPECT_NEAR(storage.metric(0, "kept_bytes").value(), 35 * mebibyte, mebibyte);
  EXPECT_NEAR(storage.metric(2, "kept_bytes").value(), 21 * mebibyte, mebibyte);
}

TEST(KeptRoom, IsSpreadOverALargeCluster) {
  std::vector<NodeRoom> nodes;
  for (uint32_t host = 0; host < 150; ++host) {
    nodes.push_back({host, uint64_t{1} << 40});
  }
  EXPECT_THAT(room_to_keep(nodes, 15'000 * mebibyte) / mebibyte,
              testing::AllOf(testing::Gt(200), testing::Lt(260)));
  for (NodeRoom& node : std::span(nodes).first(100)) {
    node.bytes = 0;
  }
  EXPECT_GT(room_to_keep(nodes, 15'000 * mebibyte), 600 * mebibyte);
}

/// Node 0 is empty, and the others have 42 MiB of room each. At best every pack has a copy on node 0.
TEST(EmptyNode, GetsACopyOfMostPacksUntilTheOthersAreFull) {
  for (const std::string_view hosts : {"abc", "abcdef"}) {
    for (const int at_once : {1, 16}) {
      SimulatedStorage storage(hosts);
      for (uint32_t node = 1; node < storage.size(); ++node) {
        storage.disks[node].conditions.capacity = 48 * mebibyte;
      }
      storage.client->blobs->free_bytes();
      storage.loop.run_for(1s);
      while (storage.client->blobs->free_bytes() > 4 * mebibyte) {
        for (int pack = 0; pack < at_once; ++pack) {
          storage.start_put(pack_of(1), 200'000);
        }
        ASSERT_TRUE(storage.loop.run_until([&] { return storage.all_acknowledged(); }));
      }
      const double share =
          storage.metric(0, "stored_blobs").value() / static_cast<double>(storage.blobs.size());
      EXPECT_GT(share, 0.9) << hosts << ", " << at_once << " at once";
    }
  }
}

}  // namespace
}  // namespace pluck
