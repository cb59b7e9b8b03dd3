// Hosts that go down at their own pace, after one of them has marked a clean end.
#include "sim/lost_disks.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

class GoingDown : public Scenario {
 protected:
  Trial& end_in(RunPhase phase) {
    Trial& trial = begin();
    answered(trial.submit(decision()));
    carry_out(SetPhase{RunNumber{1}, phase});
    carry_out(MarkCleanEnd{});
    carry_out(MarkCleanEnd{});
    return trial;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, GoingDown, testing::Range<uint64_t>(1, 4), testing::PrintToStringParamName());

TEST_P(GoingDown, TheMarkOutlastsIdlePagesAndATakeoverAndThenLapses) {
  Trial& trial = end_in(RunPhase::paused);
  const Epoch epoch = trial.office().epoch;
  trial.run_for(2s);
  trial.faults.crash(trial.leader(), 2s);
  trial.run_for(3s);
  EXPECT_GT(trial.office().epoch, epoch);
  EXPECT_EQ(trial.ledger.state().ending, LogEnding::clean);
  trial.run_for(10s);
  EXPECT_EQ(trial.ledger.state().ending, LogEnding::none);
}

TEST_P(GoingDown, TheMarkEndsWithTheStartOfARun) {
  Trial& trial = end_in(RunPhase::stopped);
  carry_out(StartRun{RunNumber{2}});
  EXPECT_EQ(trial.ledger.state().ending, LogEnding::none);
}

TEST_P(GoingDown, TheMarkEndsWithAColdStart) {
  Trial& trial = end_in(RunPhase::stopped);
  const Epoch epoch = trial.office().epoch;
  start_cold(trial);
  trial.run_for(5s);
  EXPECT_GT(trial.office().epoch, epoch);
  EXPECT_EQ(trial.ledger.state().ending, LogEnding::none);
}

}  // namespace
}  // namespace pluck::sim
