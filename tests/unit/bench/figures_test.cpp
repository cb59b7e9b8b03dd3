#include "bench/figures.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr DetectorTime origin = detector_time(1'799'145'300'000'000'000);

/// 1,000 decisions a second for 30 s. `wait_of` gives each one's wait, or nothing to refuse it.
Figures trial(const std::function<std::optional<Duration>(Duration)>& wait_of, Mix mix = Mix::mixed) {
  Figures figures{.traffic = {.mix = mix, .rate_hz = 1000}, .tally = {.origin = origin}};
  std::array shards{Tally{.origin = origin}, Tally{.origin = origin}};
  for (Duration elapsed{}; elapsed < 30s; elapsed += 1ms) {
    Tally& tally = shards[elapsed / 1ms % 2];
    const DetectorTime send = origin + elapsed;
    tally.count_offered(send);
    if (const std::optional<Duration> wait = wait_of(elapsed)) {
      tally.count_saved(TriggerKind::small, send, {send - 50us, send}, send + *wait, true);
      ++figures.logged.records;
    } else {
      tally.count_refused(TriggerKind::small, send, RefusalReason::busy, "backlog");
    }
  }
  figures.tally.add(shards[0]);
  figures.tally.add(shards[1]);
  return figures;
}

Figures steady() {
  return trial([](Duration) { return 20ms; });
}

TEST(Tally, AWaitBeginsAtTheLaterOfSendAndWindowEnd) {
  Tally tally{.origin = origin};
  tally.count_saved(TriggerKind::small, origin, {origin, origin + 3s}, origin + 3s + 7ms, true);
  tally.count_saved(TriggerKind::bystander, origin, {origin - 2s, origin - 1s}, origin + 9ms, true);
  EXPECT_EQ(tally.waits[0].max(), 7ms);
  EXPECT_EQ(tally.waits[1].count(), 0);
  EXPECT_EQ(tally.waits[2].max(), 9ms);
  EXPECT_EQ(tally.series[0].waits.count(), 2);
  EXPECT_EQ(tally.series[3].saved, 1);
}

TEST(Figures, ASteadyTrialHolds) {
  const Figures figures = steady();
  EXPECT_THAT(figures.shortfalls(), IsEmpty());
  EXPECT_NEAR(figures.saved_rate(), 1000, 1);
  EXPECT_EQ(figures.tally.backlog()[10], 20);
  EXPECT_EQ(figures.tally.backlog().back(), 0);
}

TEST(Figures, AGrowingBacklogDoesNotHoldThoughTheWaitsAreShortYet) {
  EXPECT_THAT(trial([](Duration elapsed) { return elapsed / 200; }).shortfalls(),
              ElementsAre("the backlog grew"));
}

TEST(Figures, OneRefusalOrOneSlowKindDoesNotHoldAndFailsNoCheck) {
  Figures figures =
      trial([](Duration elapsed) { return elapsed == 5s ? std::nullopt : std::optional(20ms); });
  figures.tally.waits[1].add(251ms);
  EXPECT_THAT(figures.shortfalls(), ElementsAre("1 refused (backlog)", HasSubstr("full_detector")));
  EXPECT_THAT(figures.failed_checks(), IsEmpty());
}

TEST(Figures, LostIncompleteAndFaultyRecordsFailChecks) {
  Figures figures = steady();
  figures.tally.count_offered(origin);
  figures.tally.incomplete = 2;
  --figures.logged.records;
  figures.verified.emplace().faults.add("a wrong sample");
  EXPECT_THAT(figures.failed_checks(),
              ElementsAre(HasSubstr("no final answer"), HasSubstr("2 records are incomplete"),
                          HasSubstr("the log has 29999"), HasSubstr("a wrong sample")));
}

TEST(Figures, OverloadHasAPeakRateAndARecovery) {
  const auto busy_until = [](Duration end) {
    return trial(
        [=](Duration elapsed) {
          return Range<Duration>{6s, end}.contains(elapsed) && elapsed % 4ms == 0s ? std::nullopt
                                                                                   : std::optional(0ms);
        },
        Mix::overload);
  };
  EXPECT_EQ(busy_until(22'500ms).peak_saved_rate(), 750);
  EXPECT_EQ(busy_until(22'500ms).recovery_time(), 2s);
  EXPECT_EQ(busy_until(21s).recovery_time(), 0s);
  EXPECT_EQ(busy_until(30s).recovery_time(), std::nullopt);
}

TEST(Figures, AClusterThatFallsSilentHasNotRecovered) {
  Figures figures{.traffic = {.mix = Mix::overload}, .tally = {.origin = origin}};
  for (Duration elapsed{}; elapsed < 30s; elapsed += 1s) {
    figures.tally.count_offered(origin + elapsed);
  }
  EXPECT_EQ(figures.recovery_time(), std::nullopt);
}

TEST(Figures, TheTextSaysIfFullDetectorTriggersWereLeftOut) {
  Figures figures = steady();
  EXPECT_THAT(to_text(figures), HasSubstr("full share 0.001,"));
  figures.traffic.full_detector_share = 0;
  EXPECT_THAT(to_text(figures), HasSubstr("full share 0,"));
}

TEST(Figures, ASkippedVerifyAndALateGeneratorShowInBothOutputs) {
  Figures figures = steady();
  figures.tally.send_lag.add(50ms);
  EXPECT_THAT(to_text(figures), testing::EndsWith("THE GENERATOR WAS LATE; NOT VERIFIED"));
  const auto json = nlohmann::json::parse(to_json(figures));
  EXPECT_EQ(json["verify"]["skipped"], true);
  EXPECT_EQ(json["generator"]["limited"], true);
  EXPECT_EQ(json["waits"]["small"]["p99_ms"], 20);
}

}  // namespace
}  // namespace pluck
