// What a search that asks all storage nodes costs its own thread.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "blob/blob_reader.h"
#include "support/sim_config.h"

namespace pluck {
namespace {

/// Time stands still. A search reads the clock for each node that it considers, so that counts its work.
struct CountingWorld final : World {
  Instant now() const override {
    ++readings;
    return Instant{1h};
  }
  DetectorTime clock() const override { return {}; }
  uint64_t random() override { return 1; }
  void keep_open(Peer /*peer*/) override {}
  void dial_once(Peer /*peer*/) override {}
  bool is_open(Peer /*peer*/) const override { return true; }
  void close(Peer /*peer*/) override {}
  void transmit(Peer /*peer*/, MessageKind kind, Bytes /*body*/,
                std::span<const Bytes> /*payload*/) override {
    questions += kind == CheckBlob::kind ? 1 : 0;
  }
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }

  mutable size_t readings = 0;
  size_t questions = 0;
};

/// A search of the PackMender's, for a pack whose name gives the first two nodes.
struct Search {
  Search(uint32_t nodes, bool first_is_lost) : config{.nodes = sim_nodes({{Role::storage, nodes}})} {
    for (const StorageId node : view.all().subspan(first_is_lost ? 1 : 0)) {
      view.on_open(node);
    }
    world.readings = 0;
    reader.find_copies({.first_copy = StorageId{0}, .second_copy = StorageId{1}}, true,
                       [this](std::vector<StorageId> found) { holders = std::move(found); });
  }

  void finds(const std::vector<StorageId>& copies) {
    for (const StorageId node : view.all()) {
      const bool has_it = std::ranges::count(copies, node) > 0;
      reader.on_found(node, {.request = 1, .found = has_it ? StorageOutcome::yes : StorageOutcome::no}, {});
    }
    EXPECT_EQ(holders, copies);
  }

  const Config config;
  CountingWorld world;
  StorageView view{world, config};
  BlobReader reader{world, view, {}};
  std::vector<StorageId> holders;
};

TEST(SearchCost, GrowsInProportionToTheNodes) {
  const auto work_among = [](uint32_t nodes) {
    Search search(nodes, false);
    search.finds({StorageId{nodes - 2}, StorageId{nodes - 1}});
    EXPECT_EQ(search.world.questions, nodes);
    return search.world.readings;
  };
  EXPECT_LT(work_among(200), 12 * work_among(20));
}

/// After a rack is lost, the sequencer pays this for thousands of packs. It is expected to fail.
TEST(SearchCost, APackThatHasLostOneCopyConcernsFewNodes) {
  Search search(200, true);
  search.finds({StorageId{1}});
  const size_t questions = search.world.questions;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(questions, 20) << "bug 511: every node is asked", "bug 511");
}

}  // namespace
}  // namespace pluck
