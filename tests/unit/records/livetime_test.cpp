#include "records/livetime.h"

#include <gtest/gtest.h>

#include <random>

namespace pluck {
namespace {

constexpr RunNumber run{3};
constexpr Geometry detector{.modules = 3, .links_per_module = 2, .channels = 1, .sample_period = 1ns};

TimeRange during(int64_t begin, int64_t end) {
  return {detector_time(begin), detector_time(end)};
}

struct LivetimeTest : testing::Test {
  RunHistory history{run, detector_time(100), detector};

  void phase(int64_t at, RunPhase phase) { history.add({run, detector_time(at), PhaseChanged{phase}}); }
  void dead(const DeadTime& dead) { history.add({run, dead.during.end, dead}); }
  void exclude(int64_t at, uint32_t first, uint32_t end) {
    RangeSet<LinkId> links;
    links.add({LinkId{first}, LinkId{end}});
    history.add({run, detector_time(at), ExclusionsChanged{links}});
  }
  Livetime livetime() const { return history.livetime(detector_time(1000), LivetimeDetail::intervals); }
  void add(int64_t at, const auto& what) { history.add({run, detector_time(at), what}); }
};

TEST_F(LivetimeTest, ARunEndsWhenItStopsTakingTriggers) {
  EXPECT_TRUE(livetime().open);
  EXPECT_EQ(livetime().span, during(100, 1000));
  phase(150, RunPhase::paused);
  phase(200, RunPhase::stopping);
  EXPECT_FALSE(history.has_stopped());
  phase(300, RunPhase::stopped);
  history.add({run + 1, detector_time(120), PhaseChanged{RunPhase::paused}});
  EXPECT_TRUE(history.has_stopped());
  EXPECT_FALSE(livetime().open);
  EXPECT_EQ(livetime().span, during(100, 200));
  EXPECT_EQ(livetime().types.at(0).detector.dead.at(DeadCause::paused), 50ns);
}

TEST_F(LivetimeTest, AModuleIsDeadOnlyWhileAllItsLinksAreExcluded) {
  exclude(200, 2, 3);
  exclude(300, 2, 5);
  dead({DeadCause::storage, during(290, 310)});
  exclude(400, 0, 0);
  const Livetime result = livetime();
  EXPECT_EQ(result.types.at(0).modules.at(1).excluded, 90ns);
  EXPECT_EQ(result.types.at(0).modules.at(2).excluded, 0ns);
  EXPECT_EQ(result.excluded_links,
            (std::map<LinkId, Duration>{{LinkId{2}, 200ns}, {LinkId{3}, 100ns}, {LinkId{4}, 100ns}}));
}

TEST_F(LivetimeTest, ATypeWithAShareIsListedThoughItWasNeverTurnedAway) {
  dead({DeadCause::backlog, during(200, 300), std::nullopt, ""});
  add(0, AccountingBegan{{"beam"}});
  const Livetime result = livetime();
  EXPECT_EQ(result.types.at(0).detector.live, 800ns);
  EXPECT_EQ(result.types.at(1).type, "beam");
  EXPECT_EQ(result.types.at(1).detector.live, 900ns);
}

TEST_F(LivetimeTest, TurningAwayLargeTriggersIsPartOfTheLiveTime) {
  dead({DeadCause::large_backlog, during(200, 300)});
  dead({DeadCause::backlog, during(280, 320)});
  const TimeAccount account = livetime().types.at(0).modules.at(0);
  EXPECT_EQ(account.live, 860ns);
  EXPECT_EQ(account.large_backlog, 80ns);
}

TEST_F(LivetimeTest, ATypeIsOneOfTheOthersWhileItHasNoShare) {
  add(0, AccountingBegan{{"calibration"}});
  dead({DeadCause::backlog, during(200, 300), std::nullopt, ""});
  add(400, AccountingBegan{{"beam"}});
  dead({DeadCause::backlog, during(500, 530), std::nullopt, ""});
  const Livetime result = livetime();
  EXPECT_EQ(result.types.at(0).detector.live, 770ns);
  EXPECT_EQ(result.types.at(1).detector.live, 800ns);
  EXPECT_EQ(result.types.at(2).detector.live, 870ns);
}

TEST_F(LivetimeTest, ASpellThatItsLeaderDidNotEndIsDeadUntilTheNextLeaderSpeaks) {
  add(200, DeadTimeBegan{{DeadCause::backlog}});
  EXPECT_EQ(livetime().types.at(0).detector.live, 100ns);
  dead({DeadCause::leaderless, during(450, 500)});
  add(500, AccountingBegan{});
  const TimeAccount account = livetime().types.at(0).detector;
  EXPECT_EQ(account.dead.at(DeadCause::backlog), 250ns);
  EXPECT_EQ(account.live, 600ns);
}

TEST_F(LivetimeTest, AnExclusionComesBeforeAFailureToDeliver) {
  dead({DeadCause::link, during(200, 500), ModuleId{1}});
  exclude(400, 2, 4);
  const TimeAccount account = livetime().types.at(0).modules.at(1);
  EXPECT_EQ(account.dead.at(DeadCause::link), 200ns);
  EXPECT_EQ(account.excluded, 600ns);
}

/// The cause that a trigger would have met at that nanosecond.
std::optional<DeadCause> cause_at(int64_t time, ModuleId module, const std::string& type,
                                  const std::vector<DeadTime>& stretches) {
  std::optional<DeadCause> cause;
  for (const DeadTime& dead : stretches) {
    if (dead.during.contains(detector_time(time)) && dead.module.value_or(module) == module &&
        dead.type.value_or(type) == type) {
      cause = std::min(cause.value_or(dead.cause), dead.cause);
    }
  }
  return cause;
}

TEST_F(LivetimeTest, OverlappingStretchesAgreeWithCountingEachNanosecond) {
  std::mt19937 random(1);
  const auto below = [&](uint32_t limit) { return static_cast<uint32_t>(random() % limit); };
  const std::vector<std::optional<std::string>> types{std::nullopt, "", "beam"};
  phase(400, RunPhase::paused);
  phase(450, RunPhase::running);
  phase(900, RunPhase::stopping);
  std::vector<DeadTime> stretches{{DeadCause::paused, during(400, 450)}};
  for (int n = 0; n < 150; ++n) {
    const int64_t begin = below(1000);
    dead(stretches.emplace_back(static_cast<DeadCause>(1 + below(4)), during(begin, begin + below(30) - 3),
                                below(2) == 0 ? std::optional(ModuleId{below(3)}) : std::nullopt,
                                types[below(3)]));
  }
  const Livetime result = livetime();
  ASSERT_EQ(result.types.size(), 2);
  for (const TypeLivetime& type : result.types) {
    for (ModuleId module; module.value < detector.modules; ++module) {
      TimeAccount counted{.dead = {{DeadCause::readout, 0ns}, {DeadCause::link, 0ns}}};
      for (int64_t time = 100; time < 900; ++time) {
        const std::optional<DeadCause> cause = cause_at(time, module, type.type, stretches);
        ++(cause ? counted.dead[*cause] : counted.live);
        std::string listed;
        for (const DeadInterval& interval : type.intervals.value()) {
          listed += interval.during.contains(detector_time(time)) && interval.modules.contains(module)
                        ? interval.cause
                        : "";
        }
        EXPECT_EQ(listed, cause ? name_of(*cause) : "");
      }
      EXPECT_EQ(type.modules.at(module.value), counted);
    }
  }
}

}  // namespace
}  // namespace pluck
