#include "trigger/shard/dispatch/relief.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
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

  /// What a host's part takes if it makes it itself, and if it is pulled. The others' take 10 ms.
  using Times = std::map<uint32_t, std::pair<Duration, Duration>>;
  /// Returns how many parts were pulled from each.
  std::map<uint32_t, int> run_timed(Duration length, const Times& times) {
    std::map<uint32_t, int> pulls;
    for (const Instant end = now + length; now < end; now += tick) {
      relief.review(now);
      const Job job{.relieved = relief.relieved()};
      std::vector<Part> parts;
      for (const uint32_t builder : group.builders) {
        const auto [own, pulled] =
            times.contains(builder) ? times.at(builder) : Times::mapped_type(10ms, 10ms);
        parts.push_back({.builder = builder, .whole_time = job.relieved.contains(builder) ? pulled : own});
        if (job.relieved.contains(builder)) {
          ++pulls[builder];
        }
      }
      relief.note_times(group, job, parts);
      relief.count_batch(group, JobClass::normal, parts, now);
    }
    return pulls;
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

TEST_F(Reliefs, OnlyTheTwoSlowestArePulledFrom) {
  Times times{{1, {30ms, 20ms}}, {2, {80ms, 30ms}}, {5, {40ms, 20ms}}, {8, {70ms, 30ms}}};
  run_timed(3s, times);
  EXPECT_THAT(run_timed(2s, times), testing::ElementsAre(std::pair(2, 200), std::pair(8, 200)));
  EXPECT_EQ(length_of(relief.spared()), 2);

  times[1].first = 99ms;
  run_timed(500ms, times);
  EXPECT_THAT(run_timed(2s, times), testing::ElementsAre(std::pair(1, 200), std::pair(2, 200)));

  run_timed(10s, {});
  EXPECT_TRUE(relief.spared().empty());
}

TEST_F(Reliefs, AnyWhoseOwnPartsTakeVeryLongIsPulledFrom) {
  const Times times{{1, {300ms, 20ms}}, {2, {900ms, 300ms}}, {5, {400ms, 20ms}}, {8, {30ms, 20ms}}};
  run_timed(3s, times);
  EXPECT_THAT(run_timed(2s, times),
              testing::ElementsAre(std::pair(1, 200), std::pair(2, 200), std::pair(5, 200)));
}

TEST_F(Reliefs, OneThatCannotKeepUpWithPullsMakesItsOwnParts) {
  const Times times{{1, {120ms, 600ms}}};
  run_timed(3s, times);
  EXPECT_THAT(run_timed(2s, times), testing::IsEmpty());
  EXPECT_TRUE(relief.spared().contains(1));
}

TEST_F(Reliefs, OneThatHasFailedIsPulledFromWhateverItsTimes) {
  const Times times{{1, {30ms, 600ms}}, {2, {80ms, 30ms}}, {8, {70ms, 30ms}}};
  run_timed(3s, times);
  ASSERT_TRUE(relief.spared().contains(1));
  relief.relieve(1, now);
  EXPECT_EQ(run_timed(1s, times)[1], 100);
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
