// Decisions that come together share a batch, and each row still goes its own way.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::IsEmpty;

/// Modules 0 and 1 are on readout node 0.
class Batches : public Scenario {
 protected:
  std::vector<const Attempt*> submit_together(Trial& trial, const std::vector<Selector>& selectors,
                                              Duration ahead = 0s) {
    std::vector<const Attempt*> attempts;
    attempts.reserve(selectors.size());
    for (const Selector& selector : selectors) {
      attempts.push_back(&trial.submit(decision(selector, ahead)));
    }
    return attempts;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Batches, testing::Values(1, 2, 3), testing::PrintToStringParamName());

TEST_P(Batches, ARowThatWaitsForANodeHoldsUpNoOther) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::readout, 0).id, 1500ms);
  const auto rows = submit_together(trial, {module(2), module(0), module(3), AllModules{}, module(2)});
  for (const size_t elsewhere : {0, 2, 4}) {
    EXPECT_EQ(answered(*rows[elsewhere], 700ms).complete, true);
  }
  for (const size_t laggard : {1, 3}) {
    EXPECT_TRUE(rows[laggard]->is_open());
  }
  EXPECT_THAT(gaps_of(*rows[1]), IsEmpty());
  EXPECT_THAT(gaps_of(*rows[3]), IsEmpty());
}

TEST_P(Batches, NoRowNamesAPackOnANodeThatWasLostWhileItWaited) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::readout, 0).id, 900ms);
  const auto rows = submit_together(trial, std::vector<Selector>(5, AllModules{}));
  trial.run_for(700ms);
  const StorageId lost{static_cast<uint16_t>(GetParam() % 3)};
  trial.faults.lose_disk(lost, Faults::DiskLoss::wiped, 5s);
  for (const Attempt* row : rows) {
    ASSERT_EQ(answered(*row).complete, true);
    for (const PackRef& pack : trial.ledger.find(*row->trigger)->packs) {
      EXPECT_TRUE(pack.blob.first_copy != lost && pack.blob.second_copy != lost);
    }
  }
}

TEST_P(Batches, KeepTheirClaimsUntilTheirInterimRecordsAreCommitted) {
  Trial& trial = begin();
  const auto rows = submit_together(trial, std::vector<Selector>(3, AllModules{}), 300ms);
  accepted(*rows.back());
  const Node& leader = trial.leader();
  const Duration outage = 2 * trial.config.ring_length() + 2s;
  trial.faults.pause(trial.node(Role::readout, 1).id, outage);
  trial.faults.stop_etcd(outage);
  trial.run_for(outage - 100ms);
  trial.faults.crash(leader, 1s);
  for (const Attempt* row : rows) {
    EXPECT_THAT(gaps_of(*row), IsEmpty());
  }
}

/// A stall of the disks puts both into one page, and so into one batch of the next leader.
TEST_P(Batches, APromiseEndsWithItsOwnRowAmongInheritedOnes) {
  Trial& trial = begin();
  for (StorageId node; node.value < 3; ++node) {
    trial.faults.pause(trial.node(Role::storage, node.value).id, 400ms);
  }
  trial.submit(decision(module(2)));
  trial.run_for(50ms);
  const Attempt& promised = trial.submit(decision(module(0), 9s));
  trial.run_for(250ms);
  trial.faults.isolate(trial.node(Role::readout, 0).id, 1h);
  Decision same_window = promised.decision;
  same_window.key = "later";
  const Attempt& later = trial.submit(same_window);
  accepted(promised);
  trial.run_for(trial.config.ring_length() + 3s);
  trial.faults.crash(trial.leader(), 1s);
  EXPECT_EQ(answered(later, 30s).complete, false);
  EXPECT_TRUE(promised.is_open());
  trial.faults.heal();
  EXPECT_THAT(gaps_of(answered(promised, 60s)), IsEmpty());
}

/// The more clients there are, the more the leader takes in one step.
TEST_P(Batches, DecisionsWithManyHitsMakeNoOversizedPage) {
  Trial& trial = begin();
  while (trial.senders.size() < 256) {
    trial.senders.emplace_back(trial.cluster.network, trial.config,
                               fmt::format("client-{}", trial.senders.size()),
                               [&trial](const Attempt& attempt) { trial.answers.check(attempt); });
    trial.submit(decision(), trial.senders.size() - 1);
  }
  trial.run_for(300ms);
  trial.faults.pause(trial.leader().id, 300ms);
  const ActiveModules hits{std::vector(max_hits, Hit{.t = trial.loop.clock(), .charge = INT64_MAX})};
  std::vector<const Attempt*> rows;
  for (size_t sender = 0; sender < 40; ++sender) {
    rows.push_back(&trial.submit(decision(hits), sender));
  }
  for (const Attempt* row : rows) {
    EXPECT_EQ(answered(*row).complete, true);
  }
  EXPECT_LT(std::ranges::max(trial.needed_blobs(), {}, &BlobRef::size).size, 5U << 20);
}

}  // namespace
}  // namespace pluck::sim
