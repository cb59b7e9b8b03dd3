#include "trigger/shard/sharing_watch.h"

#include <gtest/gtest.h>

#include "support/fake_log.h"
#include "support/sim_config.h"

namespace pluck {
namespace {

constexpr StorageId doubted{2};

struct DoubtingBlobs : FakeBlobs {
  Instant doubted_at(StorageId node) const override { return node == doubted ? doubt : Instant::min(); }
  Instant last_doubt() const override { return doubt; }

  Instant doubt = Instant::min();
};

/// A job went out at 1 s, and a storage node came into doubt at 2 s.
class SharingWatchTest : public testing::Test {
 protected:
  SharingWatchTest() {
    blobs_.doubt = Instant{2s};
    ShardReport report{.made_at = Instant{3s}};
    report.backlogs.emplace_back()[JobClass::normal].since = Instant{1s};
    watch_.on_report(report);
  }

  void finish_job(StorageId second_copy) {
    const Part part{.pack = {.blob = {.size = 1, .first_copy = StorageId{0}, .second_copy = second_copy}}};
    watch_.on_report({.jobs = {{.parts = {part}}}, .made_at = Instant{4s}});
  }

  Config config_{.detector = {1, 1, 1, 1us}, .buffer = 10s, .nodes = sim_nodes({{Role::storage, 3}})};
  DoubtingBlobs blobs_;
  SharingWatch watch_{config_, blobs_};
};

TEST_F(SharingWatchTest, ADoubtConcernsNewTriggersUntilEarlierJobsHaveReported) {
  EXPECT_FALSE(watch_.shares_doubted());
  EXPECT_LE(watch_.on_planned(Instant{3s}), blobs_.doubt);
  finish_job(StorageId{1});
  EXPECT_FALSE(watch_.shares_doubted());
  EXPECT_EQ(watch_.on_planned(Instant{5s}), Instant{5s});
}

TEST_F(SharingWatchTest, APackOnTheNodeEndsSharingOnce) {
  EXPECT_FALSE(watch_.shares_doubted());
  finish_job(doubted);
  ASSERT_TRUE(watch_.shares_doubted());
  watch_.on_forgotten(true, Instant{5s});
  EXPECT_FALSE(watch_.shares_doubted());
  EXPECT_EQ(watch_.on_planned(Instant{5s}), Instant{5s});
}

}  // namespace
}  // namespace pluck
