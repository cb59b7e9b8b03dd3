#include "trigger/model/key_index.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

constexpr size_t no_room = 0;
const Decision decision{
    "a", detector_time(5'000'000'000), 10ns, 40ns, "", ListedModules{{ModuleId{3}, ModuleId{9}}}};

TEST(KeyIndex, KeepsAnUnsavedDecisionBehindTheHorizon) {
  KeyIndex keys;
  const DecisionId id = DecisionId::of(decision);
  keys.add(id, TriggerId{7}, fingerprint_of(decision));
  keys.forget(decision.t + 1h, 12s);
  ASSERT_NE(keys.find(id), nullptr);
  EXPECT_EQ(keys.find(id)->trigger, TriggerId{7});
  keys.mark_saved(id, false);
  EXPECT_EQ(keys.find(id)->incomplete, 1);
  keys.forget(decision.t + 1h, 12s);
  EXPECT_EQ(keys.find(id), nullptr);
  EXPECT_FALSE(keys.rules_out(id));
}

TEST(KeyIndex, NeverTakesTheTraceOfAnAcceptedDecisionForNew) {
  KeyIndex keys;
  const DecisionId id = DecisionId::of(decision);
  const uint32_t trace = trace_of(id.hash);
  EXPECT_EQ(trace, 686948046U) << "clients of other builds send this number";
  EXPECT_TRUE(keys.is_surely_new(id.t, trace));
  keys.add(id, TriggerId{7}, fingerprint_of(decision));
  keys.mark_saved(id, true);
  for (const Duration age : {0s, 4s}) {
    keys.forget(decision.t + age, 12s, no_room);
    EXPECT_FALSE(keys.is_surely_new(id.t, trace));
    EXPECT_TRUE(keys.is_surely_new(id.t, trace + 1));
  }
  keys.forget(decision.t + 20s, 12s);
  EXPECT_FALSE(keys.is_surely_new(id.t, trace));
}

TEST(KeyIndex, TellsNewDecisionsFromThoseWhoseEntriesAreGone) {
  KeyIndex keys;
  const DecisionId id = DecisionId::of(decision);
  keys.add(id, TriggerId{7}, fingerprint_of(decision));
  keys.mark_saved(id, true);
  keys.forget(decision.t + 2s, 12s, no_room);
  EXPECT_NE(keys.find(id), nullptr);
  keys.forget(decision.t + 4s, 12s, no_room);
  EXPECT_EQ(keys.find(id), nullptr);
  EXPECT_FALSE(keys.rules_out(id));

  Decision other = decision;
  other.key = "b";
  EXPECT_TRUE(keys.rules_out(DecisionId::of(other)));
}

TEST(KeyIndex, KeepsEntriesForAllOfTheRetentionAndDropsTheOldestForRoom) {
  KeyIndex keys;
  const auto id_of = [](int64_t number) { return DecisionId{decision.t + 100ms * number, {number, number}}; };
  for (int64_t number = 0; number < 400; ++number) {
    const size_t room = number < 200 ? 1000 : 60;
    keys.add(id_of(number), TriggerId{static_cast<uint64_t>(number) + 1}, 0);
    number % 7 == 3 ? keys.give_up(id_of(number)) : keys.mark_saved(id_of(number), true);
    keys.forget(id_of(number).t, 12s, room);
    const int64_t oldest = number - (number < 200 ? 118 : 58);
    ASSERT_TRUE(oldest < 0 || oldest % 7 == 3 || keys.find(id_of(oldest)) != nullptr) << number;
    ASSERT_EQ(keys.find(id_of(oldest - 6)), nullptr) << number;
  }
}

TEST(KeyIndex, TellsDecisionsWithOneTraceApart) {
  const auto twin = [](uint64_t number) { return DecisionId{decision.t, {5, number}}; };
  for (const uint64_t given_up : {1, 2}) {
    KeyIndex keys;
    EXPECT_TRUE(keys.add_if_surely_new(twin(1), TriggerId{1}, 0));
    EXPECT_FALSE(keys.add_if_surely_new(twin(2), TriggerId{2}, 0));
    EXPECT_EQ(keys.find(twin(2)), nullptr);
    EXPECT_TRUE(keys.rules_out(twin(2)));
    keys.add(twin(2), TriggerId{2}, 0);

    const uint64_t other = 3 - given_up;
    keys.give_up(twin(given_up));
    EXPECT_EQ(keys.find(twin(given_up)), nullptr);
    EXPECT_FALSE(keys.rules_out(twin(given_up)));
    keys.mark_saved(twin(other), false);
    ASSERT_NE(keys.find(twin(other)), nullptr);
    EXPECT_EQ(keys.find(twin(other))->trigger, TriggerId{other});
    EXPECT_EQ(keys.find(twin(other))->incomplete, 1);
  }
}

TEST(KeyIndex, TakesNothingForNewThatItHasHadOrDoubts) {
  KeyIndex keys;
  const DecisionId id = DecisionId::of(decision);
  const DecisionId later{id.t, {1, 1}};
  EXPECT_TRUE(keys.add_if_surely_new(id, TriggerId{7}, 0));
  keys.mark_saved(id, true);
  keys.forget(decision.t + 4s, 12s, no_room);
  EXPECT_FALSE(keys.add_if_surely_new(id, TriggerId{8}, 0));
  EXPECT_TRUE(keys.add_if_surely_new(later, TriggerId{8}, 0));
  EXPECT_EQ(keys.find(id), nullptr);
  EXPECT_EQ(keys.find(later)->trigger, TriggerId{8});
  keys.mark_saved(later, true);
  keys.forget(decision.t + 20s, 12s);
  EXPECT_FALSE(keys.add_if_surely_new(id, TriggerId{9}, 0));
}

TEST(KeyIndex, AgesEntriesAsFastAsTheyCome) {
  constexpr Duration step = 40ms;
  constexpr uint64_t per_step = 160'000;
  KeyIndex keys;
  const auto id_of = [&](uint64_t number) {
    Decision other = decision;
    other.t += step * static_cast<int64_t>(number) / static_cast<int64_t>(per_step);
    return DecisionId::of(other);
  };
  // The retention is long in steps, so entries are turned into traces and not just dropped.
  for (uint64_t number = 0; number < 16 * per_step; ++number) {
    keys.add(id_of(number), TriggerId{number + 1}, 0);
    keys.mark_saved(id_of(number), true);
    if (number % per_step == 0) {
      keys.forget(id_of(number).t, 16 * step, no_room);
    }
  }
  EXPECT_EQ(keys.find(id_of(9 * per_step)), nullptr);
  EXPECT_NE(keys.find(id_of(14 * per_step)), nullptr);
}

TEST(KeyIndex, ALeapOfTheClockCastsNoDoubtOnTheTimesThatItSkipped) {
  KeyIndex keys;
  const DecisionId id = DecisionId::of(decision);
  keys.add(id, TriggerId{7}, fingerprint_of(decision));
  keys.mark_saved(id, true);
  keys.forget(decision.t + 24h, 12s);
  keys.forget(decision.t + 1s, 12s);
  EXPECT_FALSE(keys.rules_out(id));
  Decision later = decision;
  later.t += 1s;
  EXPECT_TRUE(keys.rules_out(DecisionId::of(later)));
}

TEST(KeyIndex, ForgetsInTimeThoughItsClockIsFarBehindTheDecisions) {
  KeyIndex keys;
  const DecisionId id = DecisionId::of(decision);
  keys.forget(decision.t - 1h, 12s);
  keys.add(id, TriggerId{7}, fingerprint_of(decision));
  keys.mark_saved(id, true);
  keys.forget(decision.t - 1h + 23s, 12s);
  EXPECT_EQ(keys.find(id), nullptr);
  EXPECT_FALSE(keys.rules_out(id));
}

TEST(Fingerprint, IgnoresOrderAndRepeatsButNothingElse) {
  const auto changed = [](auto change) {
    Decision other = decision;
    change(other);
    return fingerprint_of(other) != fingerprint_of(decision);
  };
  EXPECT_FALSE(
      changed([](Decision& d) { d.selector = ListedModules{{ModuleId{9}, ModuleId{3}, ModuleId{9}}}; }));
  EXPECT_TRUE(changed([](Decision& d) { d.selector = ListedModules{{ModuleId{3}}}; }));
  EXPECT_TRUE(changed([](Decision& d) { std::swap(d.before, d.after); }));
  EXPECT_TRUE(changed([](Decision& d) { d.type = "beam"; }));
}

}  // namespace
}  // namespace pluck
