// A third host knows of each commit before a client does.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

/// The hosts that have the page with the record, or have noted it.
size_t count_witnesses(Trial& trial, const Attempt& attempt) {
  const PageNumber number = trial.ledger.find(attempt.trigger.value())->saved_in.value();
  const BlobId page = trial.ledger.pages().at(number.value - 1).ref.id;
  std::set<std::string> hosts;
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    if (trial.copies.has_acknowledged(StorageId{node.index}, page)) {
      hosts.insert(node.host);
    }
  }
  for (const auto& [host, note] : trial.cluster.notes) {
    if (note && note->committed.page >= number) {
      hosts.insert(host);
    }
  }
  return hosts.size();
}

TEST_P(Scenario, AHostsNoteWitnessesACommitWhileTheThirdStorageNodeLags) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::storage, GetParam() % 3).id, 3s);
  for (int times = 0; times < 10; ++times) {
    EXPECT_GE(count_witnesses(trial, answered(trial.submit(decision()))), 3);
  }
}

TEST_P(Scenario, TwoStorageHostsNeedAThirdHostsNote) {
  Config config = small_config();
  config.nodes.back().host = config.nodes_of(Role::storage).front().host;
  Trial& trial = begin(config);
  for (int times = 0; times < 10; ++times) {
    EXPECT_GE(count_witnesses(trial, answered(trial.submit(decision()))), 3);
  }
}

TEST_P(Scenario, TheOnlyThirdHostIsWaitedForOnceAndAgainWhenItIsBack) {
  Config config = small_config();
  for (Node& node : config.nodes) {
    node.host = fmt::format("host-{}", node.role == Role::storage ? node.index : node.index % 2);
  }
  Trial& trial = begin(config);
  const NodeId third = trial.node(Role::storage, 2).id;
  trial.faults.pause(third, 3s);
  answered(trial.submit(decision()), 1s);
  trial.run_for(1s);
  answered(trial.submit(decision()), 200ms);
  trial.run_for(4s);

  trial.faults.pause(third, 300ms);
  EXPECT_EQ(count_witnesses(trial, answered(trial.submit(decision()))), 3);
}

}  // namespace
}  // namespace pluck::sim
