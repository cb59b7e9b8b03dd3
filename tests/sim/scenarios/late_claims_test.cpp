// No trigger is called `accepted` whose samples went before its claim came, and few such are taken at all.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::Field;
using testing::HasSubstr;

class ClaimsThatCameLate : public Scenario {
 protected:
  /// At version 5, which the second seed has, readout nodes do not name what is gone.
  Trial& begin_with(Config config = small_config()) {
    config.format = GetParam() == 2 ? FormatVersion{5} : newest_version;
    return begin(std::move(config));
  }
  /// It begins before the rings do, and ends well after the node's next turn.
  Decision straddling() { return decision(module(0), 900ms, 3700ms); }
  static Config with_long_hold() {
    Config config = small_config();
    config.hold = 5s;
    return config;
  }
  void expect_saved_and_never_accepted(const Attempt& attempt) {
    EXPECT_THAT(gaps_of(attempt), Contains(Field(&Gap::reason, GapReason::overwritten)));
    EXPECT_FALSE(attempt.is_accepted);
  }
  static bool is_logged_as_refusing(const Trial& trial, ModuleId module) {
    return std::ranges::any_of(trial.ledger.pages(), [&](const LoggedPage& page) {
      return std::ranges::any_of(page.events, [&](const RunEvent& event) {
        const auto* dead = std::get_if<DeadTime>(&event.what);
        return dead != nullptr && dead->cause == DeadCause::large_backlog && dead->module == module;
      });
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ClaimsThatCameLate, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(ClaimsThatCameLate, AreNotCalledAcceptedNorAreTheirRetries) {
  Trial& trial = begin_with(with_long_hold());
  trial.run_for(2s);
  const Decision late = straddling();
  const Attempt& first = trial.submit(late);
  const Attempt& next = trial.submit(decision(module(0), 900ms));
  trial.run_for(700ms);
  EXPECT_TRUE(next.is_accepted);
  const Attempt& retry = trial.submit(late);
  expect_saved_and_never_accepted(first);
  expect_saved_and_never_accepted(retry);
  expect_saved_and_never_accepted(trial.submit(late));
}

TEST_P(ClaimsThatCameLate, AreNotCalledAcceptedByALaterLeader) {
  Trial& trial = begin_with(with_long_hold());
  trial.run_for(2s);
  knock_out_all(Role::builder, 6s);
  const Attempt& late = trial.submit(straddling());
  trial.run_for(500ms);
  lose_trigger_nodes_and_etcd();
  expect_saved_and_never_accepted(late);
}

TEST_P(ClaimsThatCameLate, AreNotCalledAcceptedOnceAnInterimRecordHasEndedThem) {
  Config config = with_long_hold();
  config.buffer = 6s;
  config.hold = 10s;
  Trial& trial = begin_with(config);
  trial.run_for(2s);
  // The second node keeps the window for this one, and so has nothing to name.
  Decision again =
      accepted(trial.submit(decision(ListedModules{{ModuleId{2}, ModuleId{3}}}, 400ms, 3200ms))).decision;
  trial.faults.isolate(trial.node(Role::readout, 1).id, 5200ms);
  trial.run_for(4200ms);
  trial.faults.withhold(Keep::kind, trial.node(Role::readout, 0).id, 700ms);
  again.key = "again";
  again.selector = AllModules{};
  const Attempt& late = trial.submit(again);
  trial.run_for(600ms);
  ASSERT_FALSE(trial.ledger.find(again)->interim.empty());
  knock_out_all(Role::builder, 6s);
  expect_saved_and_never_accepted(late);
}

TEST_P(ClaimsThatCameLate, CostNoOtherRecordWithGapsItsAcceptance) {
  Trial& trial = begin_with();
  carry_out(SetExcluded{{LinkId{0}, LinkId{1}}, true});
  for (int count = 0; count < 5; ++count) {
    const Attempt& attempt = trial.submit(decision(module(0)));
    EXPECT_THAT(gaps_of(attempt), Each(Field(&Gap::reason, GapReason::excluded)));
    EXPECT_TRUE(attempt.is_accepted);
  }
}

class LaggingClaims : public ClaimsThatCameLate {
 protected:
  Trial& begin_lagging() {
    Trial& trial = begin();
    trial.faults.delay(trial.node(Role::readout, 0).id, 700ms, 5s);
    keep_busy(trial, 3s);
    return trial;
  }
  void keep_busy(Trial& trial, Duration length) {
    for (; length > 0s; length -= 50ms) {
      trial.submit(decision(module(3), 0s, 1ms));
      trial.run_for(50ms);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LaggingClaims, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(LaggingClaims, RefuseOldWindowsOnTheirOwnModulesWhileTheyLag) {
  Trial& trial = begin_lagging();
  const Attempt& old = trial.submit(decision(module(0), -1800ms));
  const Attempt& young = trial.submit(decision(module(0), -500ms));
  const Attempt& elsewhere = trial.submit(decision(module(3), -1800ms));
  EXPECT_EQ(answered(old).refusal, RefusalReason::busy);
  EXPECT_THAT(old.refusal_detail, HasSubstr("before they are claimed"));
  EXPECT_EQ(answered(young).complete, true);
  EXPECT_EQ(answered(elsewhere).complete, true);
  keep_busy(trial, 4s);
  EXPECT_EQ(answered(trial.submit(decision(module(0), -1800ms))).complete, true);
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.run_for(1s);
  EXPECT_TRUE(is_logged_as_refusing(trial, ModuleId{0}));
  EXPECT_FALSE(is_logged_as_refusing(trial, ModuleId{3}));
}

TEST_P(LaggingClaims, RefuseNothingOnceTheirNodeIsSilent) {
  Trial& trial = begin_lagging();
  trial.faults.power_off(trial.node(Role::readout, 0).host, 10s);
  keep_busy(trial, 2500ms);
  EXPECT_FALSE(answered(trial.submit(decision(AllModules{}, -1800ms))).refusal);
}

TEST_P(LaggingClaims, RefuseNothingForExcludedLinks) {
  Trial& trial = begin_lagging();
  carry_out(SetExcluded{trial.config.detector.links_of(ModuleId{0}), true});
  keep_busy(trial, 100ms);
  EXPECT_FALSE(answered(trial.submit(decision(module(0), -1800ms))).refusal);
}

TEST_P(LaggingClaims, AreNotThoseThatArePutOff) {
  Config config = small_config();
  config.buffer = config.hold = 4s;
  config.max_wait = 1min;
  Trial& trial = begin(config);
  knock_out_all(Role::builder, 3s);
  std::vector<const Attempt*> oldest;
  for (int round = 0; round < 75; ++round) {
    for (int more = 0; more < 40; ++more) {
      trial.submit(decision(AllModules{}, -1s, 100us));
    }
    oldest.push_back(&trial.submit(decision(module(0), -3950ms, 40ms)));
    trial.run_for(20ms);
  }
  for (const Attempt* attempt : oldest) {
    EXPECT_EQ(answered(*attempt).complete, true) << attempt->refusal_detail;
  }
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.run_for(1s);
  EXPECT_FALSE(is_logged_as_refusing(trial, ModuleId{0}));
}

TEST_P(LaggingClaims, RefuseNothingAfterAStall) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::readout, 0).id, 4s);
  keep_busy(trial, 3900ms);
  std::vector<const Attempt*> attempts;
  for (int count = 0; count < 100; ++count) {
    attempts.push_back(&trial.submit(decision(module(0), -1500ms)));
    trial.run_for(5ms);
  }
  for (const Attempt* attempt : attempts) {
    EXPECT_FALSE(answered(*attempt).refusal);
  }
}

}  // namespace
}  // namespace pluck::sim
