#include "bench/schedule.h"

#include <gtest/gtest.h>

#include <set>

#include "bench/tally.h"
#include "format/codec.h"

namespace pluck {
namespace {

constexpr Geometry detector{.modules = 150, .links_per_module = 10, .channels = 1, .sample_period = 2560ns};
constexpr DetectorTime origin = detector_time(1'799'145'300'000'000'000);

std::vector<Sending> sent_by(const TrafficSpec& spec, Slice client = {}) {
  std::vector<Sending> all;
  Schedule schedule(spec, detector, origin, client);
  while (std::optional<Sending> next = schedule.next()) {
    all.push_back(std::move(*next));
  }
  EXPECT_TRUE(std::ranges::is_sorted(all, {}, &Sending::leaves));
  return all;
}

TEST(Schedule, AClientReplaysTheNextOnesDecisionsUnchangedAndInTime) {
  const TrafficSpec spec{.rate_hz = 3000, .length = 10s, .replays = {0.25, {2s, 4s}}};
  std::map<std::string, Arrival> originals;
  const std::vector<Sending> second = sent_by(spec, {1, 3});
  for (const auto& [arrival, leaves, is_sent_twice] : second) {
    if (is_sent_twice && arrival.kind != TriggerKind::replay) {
      originals[arrival.decision.key] = arrival;
    }
  }
  EXPECT_NEAR(originals.size(), 2500, 200);
  size_t replays = 0;
  for (const auto& [arrival, leaves, is_sent_twice] : sent_by(spec, {0, 3})) {
    const auto original = originals.extract(arrival.decision.key);
    ASSERT_EQ(!original.empty(), arrival.kind == TriggerKind::replay);
    if (!original.empty()) {
      ++replays;
      EXPECT_TRUE(is_sent_twice);
      EXPECT_NEAR(seconds(leaves - original.mapped().send), 3, 1);
      EXPECT_TRUE(std::ranges::equal(encode(arrival.decision, newest_version).view(),
                                     encode(original.mapped().decision, newest_version).view()));
    }
  }
  EXPECT_NEAR(replays, 1750, 150);
  EXPECT_NEAR(second.size(), 10'000 + 1750, 400);
}

TEST(Schedule, AllDecisionsCanBeReplayedAtOnce) {
  const std::vector<Sending> all = sent_by({.rate_hz = 1000, .length = 1s, .replays = {1}});
  ASSERT_NEAR(all.size(), 2000, 250);
  for (size_t i = 0; i < all.size(); i += 2) {
    EXPECT_EQ(all[i].arrival.decision.key, all.at(i + 1).arrival.decision.key);
  }
}

TEST(Schedule, OneClientCanHaveNearlyAll) {
  const TrafficSpec spec{.length = 1s, .first_client_share = 0.9};
  EXPECT_NEAR(sent_by(spec, {0, 5}).size(), 18'000, 500);
  EXPECT_NEAR(sent_by(spec, {4, 5}).size(), 500, 90);
  EXPECT_NEAR(sent_by(spec).size(), 20'000, 500);
}

TEST(Schedule, SomeDecisionsCanLeaveEarlyAmongTheOthers) {
  const std::vector<Sending> all = sent_by({.length = 1s, .early = 300ms, .early_share = 0.1});
  std::map<Duration, size_t> leads;
  std::set<std::string> keys;
  for (const Sending& each : all) {
    ++leads[each.arrival.send - each.leaves];
    EXPECT_TRUE(keys.insert(each.arrival.decision.key).second);
  }
  EXPECT_EQ(leads.size(), 2);
  EXPECT_NEAR(leads[0s], 18'000, 500);
  EXPECT_NEAR(leads[300ms], 2000, 200);
}

TEST(Schedule, BurstsAndTicksRoundTheTimes) {
  const TrafficSpec spec{.length = 1s, .late_share = 0, .hits = 30, .burst = 100ms, .tick = 250ms};
  std::set<Duration> sends;
  std::set<Duration> stamps;
  for (const auto& [arrival, leaves, is_sent_twice] : sent_by(spec)) {
    sends.insert(leaves - origin);
    stamps.insert(arrival.decision.t - origin);
    ASSERT_LE(arrival.decision.window().end, leaves);
    if (arrival.kind == TriggerKind::small) {
      const std::vector<Hit>& hits = std::get<ActiveModules>(arrival.decision.selector).hits;
      ASSERT_EQ(hits.size(), 30);
      ASSERT_TRUE(arrival.decision.window().contains(hits.back().t));
    }
  }
  stamps.erase(-250ms);
  EXPECT_EQ(stamps, (std::set<Duration>{0ms, 250ms, 500ms, 750ms}));
  EXPECT_EQ(sends.size(), 10);
  EXPECT_EQ(*sends.rbegin(), 1s);
}

TEST(Schedule, AnyMixCanHaveAPeak) {
  std::array<size_t, 3> by_second{};
  for (const Sending& each :
       sent_by({.mix = Mix::hot, .rate_hz = 2000, .length = 3s, .peak_times = {{1s, 2s}}})) {
    ++by_second.at((each.leaves - origin) / 1s);
  }
  EXPECT_NEAR(by_second[0], 2000, 200);
  EXPECT_NEAR(by_second[1], 10'000, 400);
  EXPECT_NEAR(by_second[2], 2000, 200);
}

TEST(Tally, TellsASecondAnswerFromASecondTrigger) {
  Tally tally{.sent_twice = {{1, TriggerId{5}}, {2, TriggerId{6}}, {3, TriggerId{7}}}};
  tally.add({.sent_twice = {{2, TriggerId{8}}, {1, TriggerId{5}}}});
  tally.match_replays();
  EXPECT_EQ(tally.saved_again, 1);
  EXPECT_EQ(tally.doubled, 1);
}

}  // namespace
}  // namespace pluck
