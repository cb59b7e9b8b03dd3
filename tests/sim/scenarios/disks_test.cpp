// Disks that are uneven, or that hold copies which cannot be had.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using DiskLoss = Faults::DiskLoss;
using DiskTrouble = Faults::DiskTrouble;

constexpr StorageId first{0};
constexpr StorageId second{1};
constexpr StorageId third{2};

/// What was on the troubled disk and the second must be on the third by the time that the second is lost.
void outlive_with_a_second_loss(Trial& trial, DiskTrouble trouble) {
  {
    const Workload workload(trial, {});
    trial.run_for(1s);
    trial.faults.trouble_disk(first, trouble, 1h);
    trial.run_for(1s);
  }
  trial.run_for(55s);
  trial.faults.lose_disk(first, DiskLoss::wiped, 1h);
  trial.faults.note_repaired();
  trial.faults.lose_disk(second, DiskLoss::wiped, 100ms);
}

TEST_P(Scenario, CopiesOnADiskWhoseReadsHangAreMadeElsewhere) {
  outlive_with_a_second_loss(begin(), DiskTrouble::hung_reads);
}

TEST_P(Scenario, CopiesOnADiskThatIsNotMountedAreMadeElsewhere) {
  outlive_with_a_second_loss(begin(), DiskTrouble::unmounted);
}

TEST_P(Scenario, UnevenDisksSaveEveryTriggerThatTheyAccept) {
  Trial& trial = begin();
  trial.faults.trouble_disk(second, DiskTrouble::small, 1h);
  trial.faults.trouble_disk(third, DiskTrouble::small, 1h);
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

}  // namespace
}  // namespace pluck::sim
