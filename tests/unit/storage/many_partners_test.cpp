// Hedged copies and stand-ins give a node ever more partners.
#include <gtest/gtest.h>

#include "simulated_storage.h"

namespace pluck {
namespace {

class ManyPartners : public testing::Test {
 protected:
  ManyPartners() {
    for (int pack = 0; pack < 2000; ++pack) {
      storage.start_put(pack_of(1), 100);
      storage.loop.run_for(1ms);
    }
    storage.loop.run_for(10s);
  }

  SimulatedStorage storage{"abcdefghijklmnopqrstuvwxyz"};
};

TEST_F(ManyPartners, CostAnIdleNodeTenQuestionsASecond) {
  std::map<NodeId, int> questions;
  storage.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    questions[to] += from == storage.id(0) && messages[0].kind == Compare::kind ? 1 : 0;
  };
  storage.loop.run_for(10s);
  storage.network.tap = nullptr;
  int all = 0;
  int partners = 0;
  for (const auto& [node, count] : questions) {
    all += count;
    partners += count > 0 ? 1 : 0;
  }
  EXPECT_GT(partners, 20);
  EXPECT_LE(all, 110);
}

TEST_F(ManyPartners, AreEachMissedWithinSevenSeconds) {
  ASSERT_EQ(storage.total("single_copy_blobs"), 0);
  const double blobs = storage.metric(1, "stored_blobs").value();
  storage.world(1).pause();
  storage.loop.run_for(7s);
  EXPECT_EQ(storage.total("single_copy_blobs"), blobs);
}

TEST(ManyStrangers, AreAllGreetedSoonThoughHalfAreSilent) {
  SimulatedStorage storage(Config{.nodes = sim_nodes({{Role::storage, 120}})});
  EXPECT_TRUE(storage.within(5s, [&] { return storage.single_copies() == 0; }));
  for (uint32_t node = 1; node <= 60; ++node) {
    storage.world(node).pause();
  }
  storage.restart(0);
  const RangeSet<StorageId> others{{{StorageId{61}, StorageId{120}}}};
  EXPECT_TRUE(storage.within(10s, [&] {
    return storage.metric(0, "single_copy_blobs") == 0 && storage.report(0).covered == others;
  }));
}

}  // namespace
}  // namespace pluck
