#include "trigger/sequencer/shards/sharing_watch.h"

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

/// Each of two modules is a group. A job of the first went out at 1 s, and a storage node came into doubt at
/// 2 s.
class SharingWatchTest : public testing::Test {
 protected:
  SharingWatchTest() {
    blobs_.doubt = Instant{2s};
    ShardReport report{.made_at = Instant{3s}, .backlogs = {{}, {}}};
    report.backlogs[0][JobClass::normal].since = Instant{1s};
    watch_.on_report(report);
  }

  void finish_job(StorageId second_copy) {
    const Part part{.pack = {.blob = {.size = 1, .first_copy = StorageId{0}, .second_copy = second_copy}}};
    watch_.on_report({.jobs = {{.parts = {part}}}, .made_at = Instant{4s}, .backlogs = {{}, {}}});
  }
  Instant plan(uint32_t module, Instant now) {
    watch_.on_planned(1);
    return watch_.packs_since(std::array{ModuleId{module}}, now);
  }

  Config config_{.detector = {2, 1, 1, 1us},
                 .buffer = 10s,
                 .nodes = sim_nodes({{Role::link, 2}, {Role::readout, 2}, {Role::storage, 3}})};
  DoubtingBlobs blobs_;
  ReadoutGroups groups_{config_};
  std::vector<uint32_t> own_{0, 1};
  SharingWatch watch_{config_, blobs_, groups_, own_};
};

TEST_F(SharingWatchTest, ADoubtConcernsNewTriggersUntilEarlierJobsHaveReported) {
  EXPECT_TRUE(watch_.take_doubted(Instant{3s}).empty());
  EXPECT_LE(plan(0, Instant{3s}), blobs_.doubt);
  EXPECT_EQ(plan(1, Instant{3s}), Instant{3s});
  finish_job(StorageId{1});
  EXPECT_TRUE(watch_.take_doubted(Instant{5s}).empty());
  EXPECT_EQ(plan(0, Instant{5s}), Instant{5s});
}

TEST_F(SharingWatchTest, APackOnTheNodeEndsSharingOnceAndOnlyInItsGroup) {
  EXPECT_TRUE(watch_.take_doubted(Instant{3s}).empty());
  finish_job(doubted);
  ASSERT_TRUE(watch_.has_news());
  EXPECT_EQ(watch_.take_doubted(Instant{5s}), (RangeSet<uint32_t>{{{0, 1}}}));
  EXPECT_TRUE(watch_.take_doubted(Instant{5s}).empty());
  EXPECT_EQ(plan(0, Instant{5s}), Instant{5s});
}

}  // namespace
}  // namespace pluck
