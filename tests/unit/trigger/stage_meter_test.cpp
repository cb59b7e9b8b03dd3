#include "trigger/sequencer/stage_meter.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

Config many_hosts() {
  Config config;
  config.detector = {150, 10, 64, 640ns};
  config.layout = LinkLayout::striped;
  config.nodes = sim_nodes({{Role::readout, 150}, {Role::builder, 150}});
  return config;
}

class Stages : public testing::Test {
 protected:
  /// Every builder makes a part each 100 ms. Those of builder 7 take `store_time`, and the others' 10 ms.
  /// With no `store_time`, half of its parts are never finished and the others are empty.
  void work(Duration length, Duration store_time, bool is_late = false) {
    std::vector<Part> parts(150);
    for (uint32_t builder = 0; builder < parts.size(); ++builder) {
      parts[builder] = {
          .builder = builder, .fetch_time = 2ms, .store_time = builder == 7 ? store_time : 10ms};
    }
    parts[7].was_late = is_late;
    for (const Instant end = now + length; now < end; now += 100ms) {
      if (store_time == 0ns && parts.size() == 150 && end - now <= length / 2) {
        parts.erase(parts.begin() + 7);
      }
      meter.count_relieved(0, now, relieved);
      meter.count_batch(0, now, now, now, parts);
    }
  }

  StageMeter meter{many_hosts(), Epoch{1}};
  RangeSet<uint32_t> relieved;
  Instant now{100s};
};

TEST_F(Stages, ThoseOfABatchFollowItsSlowestPartAndAddUpToItsTime) {
  const std::array parts{Part{.builder = 1, .fetch_time = 9ms, .store_time = 1ms},
                         Part{.builder = 2, .fetch_time = 3ms, .store_time = 20ms},
                         Part{.builder = 150, .fetch_time = 1s}};
  meter.count_batch(3, now, now + 5ms, now + 35ms, parts);
  const GroupStages& group = meter.times().groups.at(3);
  EXPECT_EQ(group.queue.sum, 5ms);
  EXPECT_EQ(group.relay.sum, 7ms);
  EXPECT_EQ(group.fetch.sum, 3ms);
  EXPECT_EQ(group.store.sum, 20ms);
  EXPECT_EQ(meter.times().builders.at(1).fetch.sum, 9ms);
  EXPECT_EQ(meter.times().groups.at(2).queue.count(), 0);
}

TEST_F(Stages, WaitsForSamplesAreNeitherQueueNorFetch) {
  const std::array parts{Part{.builder = 1, .fetch_time = 32ms, .store_time = 8ms, .lag_time = 30ms}};
  meter.count_batch(3, now, now + 205ms, now + 250ms, parts, 200ms);
  const GroupStages& group = meter.times().groups.at(3);
  EXPECT_EQ(group.lag.sum, 230ms);
  EXPECT_EQ(group.queue.sum, 5ms);
  EXPECT_EQ(group.fetch.sum, 2ms);
  EXPECT_EQ(group.relay.sum, 5ms);
}

TEST_F(Stages, AHostIsSlowOnlyWhileItStaysFarBehindTheOthers) {
  work(5s, 35ms);
  EXPECT_EQ(meter.slowest(now).hosts.at(0).host, "builder-7");
  EXPECT_EQ(meter.slowest(now).hosts.at(0).slow_for, 0s);
  work(12s, 200ms);
  EXPECT_GE(meter.slowest(now).hosts.at(0).slow_for, 10s);
  EXPECT_EQ(meter.slowest(now).hosts.at(1).slow_for, 0s);
  EXPECT_EQ(meter.slowest(now).typical_part_time, 12ms);
  work(4s, 20ms);
  EXPECT_EQ(meter.slowest(now).hosts.at(0).slow_for, 0s);
}

TEST_F(Stages, ARelievedHostWasSlowUntilItsLastLatePart) {
  relieved.add({7, 8});
  work(1s, 5ms, true);
  work(12s, 5ms);
  EXPECT_EQ(meter.slowest(now).hosts.at(0).slow_for, 2s);
  work(100ms, 5ms, true);
  work(5s, 5ms);
  EXPECT_EQ(meter.slowest(now).hosts.at(0).host, "builder-7");
  EXPECT_GE(meter.slowest(now).hosts.at(0).slow_for, 10s);
  relieved = {};
  work(5s, 20ms);
  EXPECT_EQ(meter.slowest(now).hosts.at(0).slow_for, 0s);
}

TEST_F(Stages, AHostThatIsTooSlowToFinishAPartInEachPeriodStaysNamed) {
  for (int round = 0; round < 5; ++round) {
    work(2s, 900ms);
    work(6s, 0ns);
    EXPECT_EQ(meter.slowest(now).hosts.at(0).host, "builder-7");
    EXPECT_EQ(meter.slowest(now).hosts.at(0).slow_for, 2s * (round + 1));
  }
  work(30s, 0ns);
  EXPECT_NE(meter.slowest(now).hosts.at(0).host, "builder-7");
  work(3s, 900ms);
  EXPECT_LE(meter.slowest(now).hosts.at(0).slow_for, 4s);
}

TEST_F(Stages, AHostThatFinishesNothingWasSlowUntilItWasLastRelievedAnew) {
  relieved.add({7, 8});
  work(13s, 0ns);
  EXPECT_EQ(meter.slowest(now).hosts.at(0).host, "builder-7");
  EXPECT_EQ(meter.slowest(now).hosts.at(0).slow_for, 2s);
  meter.count_relieved(0, now - 1s, {});  // A job that was overtaken shows no end of the relief.
  work(4s, 0ns);
  EXPECT_EQ(meter.slowest(now).hosts.at(0).slow_for, 2s);
  meter.count_relieved(0, now, {});
  work(4s, 0ns);
  EXPECT_GE(meter.slowest(now).hosts.at(0).slow_for, 10s);
}

TEST_F(Stages, AnIdleClusterNamesNobody) {
  work(12s, 200ms);
  EXPECT_TRUE(meter.slowest(now + 5s).hosts.empty());
}

TEST_F(Stages, TheirPartOfAStatusStaysSmallWithManyHosts) {
  work(5s, 200ms);
  EXPECT_LT(encode(meter.slowest(now), newest_version).size(), 150);
  EXPECT_LT(encode(meter.times(), newest_version).size(), 25'000);
}

}  // namespace
}  // namespace pluck
