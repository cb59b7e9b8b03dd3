// A storage node is lost between the storing of a pack and `saved`.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

TEST_P(Scenario, ARecordThatAwaitsItsCommitIsSavedOnTwoCopiesThatAreStillThere) {
  Trial& trial = begin();
  const Attempt& attempt = accepted(trial.submit(decision(AllModules{}, 300ms)));
  trial.faults.stop_etcd(550ms);
  trial.run_for(540ms);
  const StorageId lost{static_cast<uint32_t>(GetParam() % 3)};
  trial.faults.lose_disk(lost, Faults::DiskLoss::wiped, 20s);
  EXPECT_EQ(answered(attempt, 2s).complete, true);
  for (const PackRef& pack : trial.ledger.find(*attempt.trigger)->packs) {
    EXPECT_GE(trial.copies.hosts_with(pack.blob), 2);
  }
}

}  // namespace
}  // namespace pluck::sim
