#include "trigger/shard/dispatch/relief.h"

#include <gtest/gtest.h>

#include <set>

namespace pluck {
namespace {

constexpr uint32_t builders = 10;
constexpr Duration tick = 10ms;

class Reliefs : public testing::Test {
 protected:
  Reliefs() {
    for (uint32_t builder = 0; builder < builders; ++builder) {
      group.builders.push_back(builder);
    }
  }

  /// Reports a batch in each tick. Returns how many of their parts were late.
  int run_for(Duration length, const std::set<uint32_t>& slow) {
    int late = 0;
    for (const Instant end = now + length; now < end; now += tick) {
      relief.review(now);
      std::vector<Part> parts;
      for (const uint32_t builder : group.builders) {
        const bool is_late = slow.contains(builder) && !relief.relieved().contains(builder);
        parts.push_back({.deferred = deferred, .builder = builder, .was_late = is_late});
        late += is_late ? 1 : 0;
      }
      relief.count_batch(group, JobClass::normal, parts, now);
    }
    return late;
  }

  ReadoutGroup group;
  Relief relief{builders};
  RangeSet<LinkId> deferred;
  Instant now{1h};
};

TEST_F(Reliefs, AHostThatStaysSlowIsTriedEverLessOften) {
  EXPECT_EQ(run_for(1s, {3}), 6);
  EXPECT_EQ(run_for(10s, {3}), 12);
  EXPECT_EQ(run_for(64s, {3}), 12);
  EXPECT_EQ(length_of(relief.relieved()), 1);
}

TEST_F(Reliefs, AHostThatHasRecoveredGetsItsWorkBackAndIsForgiven) {
  run_for(1min, {3});
  run_for(32s, {});
  EXPECT_TRUE(relief.relieved().empty());
  run_for(32s, {});
  run_for(100ms, {3});
  EXPECT_TRUE(relief.relieved().contains(3));
  run_for(2s, {});
  EXPECT_TRUE(relief.relieved().empty());
}

TEST_F(Reliefs, ShortStallsRelieveNobody) {
  for (int stall = 0; stall < 100; ++stall) {
    run_for(4 * tick, {3});
    ASSERT_TRUE(relief.relieved().empty());
    run_for(300ms, {});
  }
}

TEST_F(Reliefs, AtMostTwoFifthsOfAGroupAreRelieved) {
  run_for(1s, {1, 2, 3, 4, 5, 6});
  EXPECT_EQ(length_of(relief.relieved()), 4);
}

TEST_F(Reliefs, APartIsSlowByTheTimesOfTheOthersInItsBatch) {
  const auto relieves = [this](Part third, JobClass job_class = JobClass::normal) {
    std::vector<Part> parts;
    for (const uint32_t builder : group.builders) {
      Part& part = parts.emplace_back(builder == 3 ? third : Part{.whole_time = 10ms});
      part.builder = builder;
      part.pack.blob.size = std::max<uint64_t>(part.pack.blob.size, 1000);
    }
    Relief fresh(builders);
    for (int batch = 0; batch < 100; ++batch) {
      fresh.count_batch(group, job_class, parts, now);
    }
    EXPECT_LE(length_of(fresh.relieved()), 1);
    return fresh.relieved().contains(3);
  };
  EXPECT_TRUE(relieves({.whole_time = 25ms}));
  EXPECT_FALSE(relieves({.whole_time = 20ms}));
  EXPECT_FALSE(relieves({.whole_time = 25ms}, JobClass::bulk));
  EXPECT_FALSE(relieves({.was_late = true, .lag_time = 80ms, .whole_time = 90ms})) << "its links were late";
  EXPECT_FALSE(relieves({.pack = {.blob = {.size = 3000}}, .whole_time = 40ms})) << "it had more to do";
}

TEST_F(Reliefs, AHostWhoseReadoutNodeIsOutIsNotRelieved) {
  deferred.add({LinkId{0}, LinkId{1}});
  run_for(1s, {3});
  EXPECT_TRUE(relief.relieved().empty());
}

}  // namespace
}  // namespace pluck
