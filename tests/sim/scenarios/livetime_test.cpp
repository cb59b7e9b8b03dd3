// A stopped run's live time has all that its links lost, once, whatever happened near its end.
#include "records/livetime.h"

#include "log/hole.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using enum LinkFault::Kind;

/// Faults begin at this time of the loop, and cost whole frames.
constexpr Duration onset = 6s;
constexpr Duration frame = 6400us;

/// The link loses `length` in each period.
void add_gaps(std::vector<LinkFault>& faults, uint32_t link, Range<Duration> during, Duration length,
              Duration period) {
  for (Duration start = during.begin; start < during.end; start += period) {
    faults.push_back({.kind = drop, .link = LinkId{link}, .start = start, .length = length});
  }
}

auto is_about(Duration length, Duration error = 2 * frame) {
  return testing::AllOf(testing::Ge(length - error), testing::Le(length + error));
}

class LiveTime : public Scenario {
 protected:
  Trial& begin_with(std::vector<LinkFault> faults) {
    Config config = small_config();
    config.simulation.faults = std::move(faults);
    trial_ = &begin(config);
    return *trial_;
  }
  void run_until(Duration elapsed) { trial_->run_for(elapsed - trial_->loop.elapsed()); }
  void stop(uint32_t run = 1) { carry_out(SetPhase{RunNumber{run}, RunPhase::stopped}); }

  /// From the log as it stands when the run has just stopped.
  Livetime livetime(uint32_t number) {
    const RunNumber run{number};
    trial_->await("the run to stop", [&] { return has_stopped(trial_->ledger.state(), run); });
    std::optional<RunHistory> history;
    for (const LoggedPage& page : trial_->ledger.pages()) {
      for (const RunEvent& event : page.events) {
        if (event.run == run && std::holds_alternative<RunStarted>(event.what)) {
          history.emplace(run, event.at, trial_->config.detector);
        } else if (history) {
          history->add(event);
        }
      }
    }
    return history.value().livetime({});
  }
  Duration dead(DeadCause cause, uint32_t run = 1, uint32_t module = 0) {
    return livetime(run).types.at(0).modules.at(module).dead.at(cause);
  }
  /// How long before the run's end the loop was at this time.
  Duration before_end(Duration elapsed, uint32_t run = 1) {
    const DetectorTime end = livetime(run).span.end;
    return end - (trial_->loop.clock() - (trial_->loop.elapsed() - elapsed));
  }

 private:
  Trial* trial_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LiveTime, testing::Range<uint64_t>(1, 4), testing::PrintToStringParamName());

TEST_P(LiveTime, HasAShortGapJustBeforeTheEnd) {
  begin_with({{.kind = drop, .start = onset, .length = 40ms}});
  run_until(onset + 45ms);
  stop();
  EXPECT_THAT(dead(DeadCause::link), is_about(40ms));
  EXPECT_EQ(dead(DeadCause::link, 1, 1), 0ns);
}

TEST_P(LiveTime, HasAStallThatIsFoundOnlyAfterTheEnd) {
  begin_with({{.kind = stall, .start = onset, .length = 8s}});
  run_until(onset + 60ms);
  stop();
  EXPECT_THAT(dead(DeadCause::link), is_about(before_end(onset)));
}

TEST_P(LiveTime, SplitsAGapBetweenTwoRunsWhileTriggersFlow) {
  Trial& trial = begin_with({{.kind = stall, .start = onset, .length = 1500ms}});
  run_until(onset + 200ms);
  trial.command(RollRun{RunNumber{2}});
  trial.run_for(100ms);
  EXPECT_EQ(run_of(answered(trial.submit(decision(module(1))), 300ms).trigger.value()), RunNumber{2});
  EXPECT_THAT(dead(DeadCause::link), is_about(before_end(onset)));
  stop(2);
  EXPECT_THAT(dead(DeadCause::link) + dead(DeadCause::link, 2), is_about(1500ms));
  for (const uint32_t run : {1, 2}) {
    EXPECT_EQ(livetime(run).types.at(0).modules.at(1).live, livetime(run).span.size());
  }
}

TEST_P(LiveTime, CountsWhatASilentNodeHasNotReportedAsDead) {
  Trial& trial = begin_with({});
  run_until(onset);
  trial.faults.crash(trial.node(Role::readout, 0), 5s);
  stop();
  EXPECT_LT(trial.loop.elapsed(), onset + 2s);
  EXPECT_THAT(dead(DeadCause::readout) - before_end(onset), is_about(100ms, 70ms));
  EXPECT_EQ(dead(DeadCause::readout, 1, 3), 0ns);
}

TEST_P(LiveTime, WaitsForALateLinkAndCountsNoneOfItsLagAsDead) {
  Trial& trial = begin_with({{.kind = clock_jump, .length = 24h, .offset = -3s}});
  run_until(onset);
  stop();
  EXPECT_GT(trial.loop.elapsed(), onset + 2900ms);
  EXPECT_EQ(dead(DeadCause::link), 0ns);
}

TEST_P(LiveTime, IsCompletedByTheNextLeader) {
  Trial& trial = begin_with({{.kind = stall, .start = onset, .length = 8s}});
  run_until(onset + 200ms);
  trial.command(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.await("the stop", [&] { return trial.ledger.state().phase == RunPhase::stopping; });
  trial.faults.crash(trial.leader(), 3s);
  EXPECT_THAT(dead(DeadCause::link), is_about(before_end(onset)));
}

TEST_P(LiveTime, HasAGapThatEndedWhileNobodyLed) {
  Trial& trial = begin_with({{.kind = stall, .start = onset, .length = 1500ms}});
  run_until(onset + 1s);
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.crash(node, 2s);
  }
  run_until(onset + 6s);
  stop();
  EXPECT_THAT(dead(DeadCause::link), is_about(950ms, 80ms));
}

TEST_P(LiveTime, HasAGapThatEndedWhileItsReadoutProcessRestarted) {
  Trial& trial = begin_with({{.kind = stall, .start = onset, .length = 1s}});
  run_until(onset + 900ms);
  trial.faults.crash(trial.node(Role::readout, 0), 300ms);
  run_until(onset + 3s);
  stop();
  EXPECT_THAT(dead(DeadCause::link) + dead(DeadCause::readout), is_about(1s));
}

TEST_P(LiveTime, HasTheGapsOfALossyLinkOnceDespiteATakeover) {
  std::vector<LinkFault> faults;
  add_gaps(faults, 0, {0s, 24s}, 4 * frame, 20 * frame);
  Trial& trial = begin_with(faults);
  run_until(20s);
  trial.faults.crash(trial.leader(), 1s);
  run_until(24s);
  stop();
  const Duration led = livetime(1).span.size() - dead(DeadCause::leaderless);
  EXPECT_THAT(dead(DeadCause::link), is_about(led / 5, 200ms));
}

TEST_P(LiveTime, HasTheShortGapsThatADyingLeaderWasAddingUp) {
  std::vector<LinkFault> faults;
  add_gaps(faults, 0, {onset, onset + 600ms}, 2 * frame, 16 * frame);
  Trial& trial = begin_with(faults);
  run_until(onset + 900ms);
  trial.faults.crash(trial.leader(), 1s);
  run_until(onset + 4s);
  stop();
  EXPECT_THAT(dead(DeadCause::link) - 12 * frame, is_about(50ms, 50ms));
  EXPECT_EQ(dead(DeadCause::link, 1, 1), 0ns);
}

TEST_P(LiveTime, TellsTheNextLeaderOfANodeThatHasJustFallenSilent) {
  Trial& trial = begin_with({});
  run_until(onset);
  trial.faults.crash(trial.node(Role::readout, 0), 5s);
  trial.run_for(400ms);
  ASSERT_FALSE(trial.ledger.state().behind.empty());
  EXPECT_THAT(trial.loop.clock() - trial.ledger.state().behind.front().since, is_about(450ms, 100ms));
}

TEST_P(LiveTime, AddsUpTheScatteredGapsOfTwoLinksUnlessTheyAreTheSame) {
  std::vector<LinkFault> faults;
  for (const uint32_t link : {0, 1, 2, 3}) {
    add_gaps(faults, link, {link == 1 ? frame : 0s, 10s}, frame, 5 * frame);
  }
  begin_with(faults);
  run_until(10s);
  stop();
  const Duration length = livetime(1).span.size();
  EXPECT_THAT(dead(DeadCause::link), is_about(length * 2 / 5, length / 20));
  EXPECT_THAT(dead(DeadCause::link, 1, 1), is_about(length / 5, 100ms));
}

TEST_P(LiveTime, LeavesOutWhatALinkLostWhileItWasExcluded) {
  begin_with({{.kind = stall, .start = onset, .length = 5s}});
  const LinkRange link{LinkId{0}, LinkId{1}};
  carry_out(SetExcluded{link, true});
  run_until(onset + 4s);
  carry_out(SetExcluded{link, false});
  run_until(onset + 6s);
  stop();
  EXPECT_THAT(dead(DeadCause::link), is_about(1050ms, 100ms));
}

}  // namespace
}  // namespace pluck::sim
