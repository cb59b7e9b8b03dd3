// Disks that are uneven, or that hold copies which cannot be had.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

constexpr StorageId first{0};
constexpr StorageId second{1};
constexpr StorageId third{2};

/// What was on the troubled disk and the second must be on the third by the time that the second is lost.
void outlive_with_a_second_loss(Trial& trial, Faults::DiskTrouble trouble) {
  {
    const Workload workload(trial, {});
    trial.run_for(1s);
    trial.faults.trouble_disk(first, trouble, 1h);
    trial.run_for(1s);
  }
  trial.run_for(55s);
  trial.faults.lose_disk(first, Faults::DiskLoss::wiped, 1h);
  trial.faults.note_repaired();
  trial.faults.lose_disk(second, Faults::DiskLoss::wiped, 100ms);
}

TEST_P(Scenario, CopiesOnADiskWhoseReadsHangAreMadeElsewhere) {
  outlive_with_a_second_loss(begin(), Faults::DiskTrouble::hung_reads);
}

TEST_P(Scenario, CopiesOnADiskThatIsNotMountedAreMadeElsewhere) {
  outlive_with_a_second_loss(begin(), Faults::DiskTrouble::unmounted);
}

TEST_P(Scenario, UnevenDisksSaveEveryTriggerThatTheyAccept) {
  Trial& trial = begin();
  trial.faults.trouble_disk(second, Faults::DiskTrouble::small, 1h);
  trial.faults.trouble_disk(third, Faults::DiskTrouble::small, 1h);
  trial.run_for(1s);
  trial.await(
      "busy",
      [&] {
        return answered(trial.submit(decision(AllModules{}, 1s, 1s)), 2s).refusal == RefusalReason::busy;
      },
      5min);
  EXPECT_EQ(trial.ledger.unsaved(), 0);
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
}

/// Otherwise the node that is out would not know where the log went on.
TEST_P(Scenario, ARetiredNodeTakesNoPageThatWouldReinstateIt) {
  Trial& trial = begin();
  carry_out(SetRetired{second, true});
  answered(trial.submit(decision()));
  trial.run_for(1s);
  trial.faults.crash(trial.node(Role::storage, first.value), 5s);
  trial.command(SetRetired{second, false});
  trial.run_for(4s);
  EXPECT_THAT(trial.ledger.state().retired, testing::ElementsAre(second));
  trial.await("the reinstatement", [&] { return trial.ledger.state().retired.empty(); });
}

}  // namespace
}  // namespace pluck::sim
