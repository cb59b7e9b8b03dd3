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

}  // namespace
}  // namespace pluck
