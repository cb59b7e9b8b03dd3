#include "monitor/trends.h"

#include "healthy_cluster.h"

namespace pluck {
namespace {

class TrendsTest : public HealthyCluster {
 protected:
  void poll() { trends.add(now += 1s, status); }
  const Activity& last() const { return trends.history().back().activity; }

  /// For 10 s, each storage node stores `own` bytes a second and sees its free space fall by `fall`, to
  /// 6,000.
  void fill_disks(double own, double fall) {
    for (int second = 0; second <= 10; ++second) {
      for (const Node& node : config.nodes_of(Role::storage)) {
        report_of(node.name)->metrics = {{"stored_bytes", own * second},
                                         {"free_bytes", 6000 + fall * (10 - second)}};
      }
      poll();
    }
  }

  Instant now;
  Trends trends{config};
};

TEST_F(TrendsTest, WhatCameBeforeTheFirstPollIsNoRate) {
  state().counts.saved = 1'000'000;
  poll();
  state().counts.saved += 500;
  poll();
  EXPECT_EQ(trends.recent().rate(trends.recent().counts.saved), 500);
}

TEST_F(TrendsTest, ARateThatHasFallenIsUsualOnlyInTheNextRun) {
  const auto fallen_from_after = [&](int polls, uint64_t hz) {
    for (int count = 0; count < polls; ++count) {
      state().counts.accepted += hz;
      poll();
    }
    return find_metric({.metrics = trends.metrics()}, fallen_rate_metric);
  };
  EXPECT_EQ(fallen_from_after(100, 200), std::nullopt);
  EXPECT_EQ(fallen_from_after(40, 20'000), std::nullopt);
  EXPECT_EQ(fallen_from_after(40, 200), std::nullopt) << "that was a burst";
  EXPECT_EQ(fallen_from_after(10, 1), 200);
  EXPECT_EQ(fallen_from_after(1000, 1), 200);
  EXPECT_EQ(fallen_from_after(2, 200), std::nullopt);
  EXPECT_EQ(fallen_from_after(20, 1), 200);
  ++state().run;
  state().counts = {};
  EXPECT_EQ(fallen_from_after(100, 1), std::nullopt);
}

TEST_F(TrendsTest, AnExclusionExcusesOnlyTheRecordsOfItsModules) {
  state().excluded.add(config.detector.links_of(ModuleId{3}));
  poll();
  leader().modules[3].triggers += 5;
  leader().modules[4].triggers += 50;
  poll();
  state().counts.incomplete += 5;
  poll();
  EXPECT_EQ(trends.recent().unexcused, 0);
  state().counts.incomplete += 2;
  poll();
  EXPECT_EQ(trends.recent().unexcused, 2);
}

TEST_F(TrendsTest, ANewRunCountsFromZero) {
  state().counts.saved = 1000;
  poll();
  ++state().run;
  state().counts.saved = 30;
  poll();
  EXPECT_EQ(last().counts.saved, 30);
}

TEST_F(TrendsTest, ATakeoverIsDeadTimeAndCountsNothingTwice) {
  state().counts.saved = 1000;
  leader().modules[3].triggers = 900;
  poll();
  const std::optional<NodeId> node = std::exchange(status.leader, std::nullopt);
  state().counts.saved = 800;
  poll();
  EXPECT_EQ(last().dead_ratio(), 1);

  status.leader = node;
  ++leader().epoch;
  state().counts.saved = 1010;
  leader().modules[3].triggers = 10;
  poll();
  EXPECT_EQ(trends.recent().counts.saved, 10);
  EXPECT_EQ(trends.recent().module_triggers[3], 10);
  EXPECT_EQ(trends.recent().dead_ratio(), 0.5);
}

TEST_F(TrendsTest, ALeaderThatOnlyTheMonitorMissesIsNoDeadTime) {
  poll();
  report_of(config.node(*std::exchange(status.leader, std::nullopt)).name).reset();
  state().counts.saved += 100;
  poll();
  EXPECT_EQ(trends.recent().dead_ratio(), std::nullopt);
  EXPECT_EQ(trends.recent().counts.saved, 100);

  ++leader().epoch;
  poll();
  EXPECT_EQ(last().dead_ratio(), 1) << "it was dead after all";
}

TEST_F(TrendsTest, TimeWithoutAnyAnswerIsDeadOnlyIfTheLeaderHasChanged) {
  for (const bool has_changed : {false, true}) {
    poll();
    const ClusterStatus before = status;
    status.leader.reset();
    status.trigger.reset();
    poll();
    EXPECT_EQ(last().dead_ratio(), std::nullopt);
    status = before;
    leader().epoch = leader().epoch + (has_changed ? 1 : 0);
    poll();
    EXPECT_EQ(trends.recent().dead > 0ns, has_changed);
  }
}

TEST_F(TrendsTest, OfTimeWithoutAnyAnswerANewLeadersOutageIsDead) {
  poll();
  const ClusterStatus before = status;
  status.leader.reset();
  status.trigger.reset();
  for (int second = 0; second < 6; ++second) {
    poll();
  }
  status = before;
  ++leader().epoch;
  leader().outage = {-4200ms, -3500ms};
  poll();
  poll();
  EXPECT_EQ(trends.recent().dead, 700ms);
  EXPECT_EQ(trends.recent().unheard, 5300ms);
}

TEST_F(TrendsTest, AnOutageCountsOnceAlsoIfTheNewLeaderIsFirstAskedBeforeItKnowsOfIt) {
  poll();
  ++leader().epoch;
  poll();
  leader().outage = {-1700ms, -1000ms};
  poll();
  poll();
  EXPECT_EQ(trends.recent().outage, 700ms);
}

TEST_F(TrendsTest, AYoungLeadersGapsCountAtTheFirstPoll) {
  leader().incomplete = 7;
  leader().led_for = 2s;
  poll();
  EXPECT_EQ(trends.recent().counts.incomplete, 7);
}

TEST_F(TrendsTest, SlowWaitsAreForgottenAndTheHistoryIsBounded) {
  poll();
  leader().waits[10] = 98;
  leader().waits[20] = 2;
  poll();
  EXPECT_EQ(trends.recent().wait_quantile(0.5), 0.001024);
  EXPECT_EQ(trends.recent().wait_quantile(0.99), 1.048576);
  for (size_t i = 0; i < 2 * max_history_points; ++i) {
    poll();
  }
  EXPECT_EQ(trends.recent().wait_quantile(0.99), std::nullopt);
  EXPECT_EQ(trends.recent().length, recent_span);
  EXPECT_EQ(trends.history().size(), max_history_points);
}

TEST_F(TrendsTest, ASteadySourceIsMissedSoonerThanASlowOrPulsedOne) {
  const auto patience_after = [&](uint64_t rate, int on, int off) {
    for (int second = 0; second < 300; ++second) {
      state().counts.accepted += second % (on + off) < on ? rate : 0;
      poll();
    }
    poll();
    return find_metric({.metrics = trends.metrics()}, usual_lull_metric);
  };
  EXPECT_EQ(patience_after(0, 1, 0), 60);
  EXPECT_EQ(patience_after(1000, 1, 299), 60);
  EXPECT_EQ(patience_after(200, 1, 0), 5);
  EXPECT_EQ(patience_after(1, 1, 0), 20);
  EXPECT_EQ(patience_after(200, 5, 15), 30);
}

TEST_F(TrendsTest, NodesThatShareADiskFillItTogether) {
  for (Node& node : config.nodes) {
    node.host = "one";
  }
  fill_disks(10, 30);
  EXPECT_EQ(trends.seconds_until_full(StorageId{0}), 200);
}

TEST_F(TrendsTest, OtherProgramsFilesAreNoForecast) {
  fill_disks(10, 5000);
  EXPECT_EQ(trends.seconds_until_full(StorageId{0}), 600);
  fill_disks(0, 5000);
  EXPECT_EQ(trends.seconds_until_full(StorageId{0}), std::nullopt);
}

TEST_F(TrendsTest, ASourceThatHangsSoonAfterARollIsMissed) {
  const auto fallen_from_after = [&](int polls, uint64_t hz) {
    for (int count = 0; count < polls; ++count) {
      state().counts.accepted += hz;
      poll();
    }
    return find_metric({.metrics = trends.metrics()}, fallen_rate_metric);
  };
  const auto roll = [&] {
    ++state().run;
    state().counts = {};
  };
  for (const int sound : {2, 12, 25}) {
    EXPECT_EQ(fallen_from_after(40, 200), std::nullopt);
    roll();
    EXPECT_EQ(fallen_from_after(sound, 200), std::nullopt);
    EXPECT_EQ(fallen_from_after(11, 1), 200) << sound;
    EXPECT_EQ(fallen_from_after(100, 1), 200) << sound;
  }
  EXPECT_EQ(fallen_from_after(40, 200), std::nullopt);
  roll();
  EXPECT_EQ(fallen_from_after(20, 5), std::nullopt) << "a run that begins slowly is meant to";
}

}  // namespace
}  // namespace pluck
