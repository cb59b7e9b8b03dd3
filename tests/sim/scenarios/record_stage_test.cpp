// What a record awaits when things have changed since its pieces were fetched.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

StorageId any_storage(uint64_t seed) {
  return StorageId{static_cast<uint32_t>(seed % 3)};
}

TEST_P(Scenario, ANodeThatIsBackBeforeTheRecordIsLoggedIsAskedAgain) {
  Trial& trial = begin();
  const Duration outage = trial.config.ring_length() + 2s;
  trial.faults.pause(trial.node(Role::readout, 0).id, outage);
  trial.run_for(outage - 500ms);
  ASSERT_EQ(answered(trial.submit(decision()), 200ms).complete, false);
  trial.run_for(100ms);
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.faults.pause(node.id, 900ms);
  }
  EXPECT_THAT(gaps_of(trial.submit(decision())), testing::IsEmpty());
}

TEST_P(Scenario, ARecordThatHasWaitedNamesNoPackOnANodeThatWasLostMeanwhile) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::readout, 0).id, 900ms);
  const Attempt& attempt = trial.submit(decision());
  trial.run_for(700ms);
  const StorageId lost = any_storage(GetParam());
  trial.faults.lose_disk(lost, Faults::DiskLoss::wiped, 5s);
  ASSERT_EQ(answered(attempt).complete, true);
  for (const PackRef& pack : trial.ledger.find(*attempt.trigger)->packs) {
    EXPECT_TRUE(pack.blob.first_copy != lost && pack.blob.second_copy != lost);
  }
}

TEST_P(Scenario, ACommittedRecordIsNotSavedBeforeItsLostCopyIsMadeAgain) {
  Trial& trial = begin();
  const Attempt& attempt = accepted(trial.submit(decision(AllModules{}, 300ms)));
  trial.faults.stop_etcd(550ms);
  trial.run_for(540ms);
  const StorageId lost = any_storage(GetParam());
  trial.faults.lose_disk(lost, Faults::DiskLoss::wiped, 20s);
  for (const uint64_t next : {1, 2}) {
    trial.faults.trouble_disk(any_storage(GetParam() + next), Faults::DiskTrouble::hung_reads, 1s);
  }
  ASSERT_EQ(answered(attempt).complete, true);
  for (const PackRef& pack : trial.ledger.find(*attempt.trigger)->packs) {
    EXPECT_GE(trial.copies.hosts_with(pack.blob), 2);
  }
}

}  // namespace
}  // namespace pluck::sim
