// What a reader costs the storage nodes that do not have its blob.
#include <gmock/gmock.h>

#include <set>

#include "blob/storage_layout.h"
#include "simulated_storage.h"

namespace pluck {
namespace {

using Blob = SimulatedStorage::Blob;

class ReadingAmongManyNodes : public testing::Test {
 protected:
  ReadingAmongManyNodes() {
    // Both copies are on nodes that the reader has to dial.
    while (blob == nullptr || keeps_log(blob->ref->first_copy) || keeps_log(blob->ref->second_copy)) {
      PLUCK_CHECK(storage.blobs.size() < 100);
      blob = &storage.put(pack_of(1));
    }
    storage.client = storage.new_client({.dials_on_demand = true});
    storage.network.tap = [this](NodeId from, NodeId to, const std::vector<Message>& messages) {
      const MessageKind kind = messages.front().kind;
      if (from == storage.client->world.self() && (kind == GetBlob::kind || kind == CheckBlob::kind)) {
        asked.insert(to);
      }
    };
    // Longer than any wait for a silent node.
    storage.loop.run_for(40s);
  }

  bool keeps_log(StorageId node) const { return log_duties(storage.config)[node.value] != LogDuty::none; }

  size_t connections_on_demand() const {
    return std::ranges::count_if(storage.config.nodes, [&](const Node& node) {
      return !keeps_log(StorageId{node.index}) && storage.client->world.is_open(peer_of(node));
    });
  }

  SimulatedStorage storage{"abcdefghijklmnopqrst"};
  Blob* blob = nullptr;
  std::set<NodeId> asked;
};

TEST_F(ReadingAmongManyNodes, DialsOnlyTheNodeThatItReadsAndHangsUpAfterwards) {
  EXPECT_EQ(connections_on_demand(), 0);
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(storage.reads_back(*blob));
    EXPECT_EQ(connections_on_demand(), 1);
    storage.loop.run_for(10s);
    EXPECT_EQ(connections_on_demand(), 0);
  }
}

TEST_F(ReadingAmongManyNodes, ADeadFirstCopyCostsOneMoreDial) {
  storage.world(blob->ref->first_copy.value).crash();
  const Duration began = storage.loop.elapsed();
  EXPECT_TRUE(storage.reads_back(*blob));
  EXPECT_LT(storage.loop.elapsed() - began, 100ms);
  EXPECT_EQ(connections_on_demand(), 1);
}

TEST_F(ReadingAmongManyNodes, LateCopiesBotherNoOtherNode) {
  for (SimDisk& disk : storage.disks) {
    disk.conditions.delay = 100ms;
  }
  EXPECT_TRUE(storage.reads_back(*blob));
  EXPECT_EQ(storage.copies_of(*blob), 2);
  EXPECT_EQ(asked.size(), 2);
}

TEST_F(ReadingAmongManyNodes, FindsACopyElsewhereWhileTheNamedNodesAreFrozen) {
  Blob moved = *blob;
  std::vector<StorageId> others;
  for (StorageId node; others.size() < 2; ++node) {
    if (storage.find_on_disk(node.value, *blob) == nullptr) {
      others.push_back(node);
    }
  }
  moved.ref->first_copy = others[0];
  moved.ref->second_copy = others[1];
  storage.world(others[0].value).pause();
  storage.world(others[1].value).pause();
  const Duration began = storage.loop.elapsed();
  EXPECT_TRUE(storage.reads_back(moved));
  EXPECT_LT(storage.loop.elapsed() - began, 500ms);
}

TEST_F(ReadingAmongManyNodes, ABlobIsLostOnlyOnceUndialledNodesHaveSaidNoToo) {
  blob->ref->id.serial += 1000;
  EXPECT_TRUE(is_lost(storage.get(*blob)));
  EXPECT_EQ(asked.size(), storage.size());

  storage.loop.run_for(10s);
  storage.world(blob->ref->first_copy.value).crash();
  const Result<Bytes> bytes = storage.get(*blob);
  ASSERT_FALSE(bytes);
  EXPECT_FALSE(is_lost(bytes));
}

TEST_F(ReadingAmongManyNodes, ASearchForAPageDialsAllNodes) {
  const auto found = storage.await<Result<std::optional<LabelledBlob>>>(
      [&](BlobStore& store, auto done) { store.find_page({.pages = {PageNumber{1}, PageNumber{2}}}, done); });
  ASSERT_TRUE(found);
  EXPECT_FALSE(*found);
}

}  // namespace
}  // namespace pluck
