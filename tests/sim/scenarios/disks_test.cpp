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

/// What `pluck reinstate` says to the trigger nodes before its command.
class TakeBackSender final : public Machine {
 public:
  TakeBackSender(Trial& trial, StorageId node)
      : world_(trial.cluster.network.start(trial.cluster.network.add_client("reinstate"))), node_(node) {
    for (const Node& trigger : trial.config.nodes_of(Role::trigger)) {
      world_.dial(trigger.id);
    }
    world_.run(*this);
  }
  ~TakeBackSender() override { world_.crash(); }

  void on_open(Peer peer) override { world_.send(peer, TakeBack{node_}); }
  bool on_message(Peer /*peer*/, const Message& /*message*/) override { return true; }
  Instant step() override { return never; }

 private:
  SimWorld& world_;
  StorageId node_;
};

TEST_P(Scenario, PagesThatARetiredNodeTookBackAreNotOverlooked) {
  Trial& trial = begin();
  carry_out(SetRetired{second, true});
  answered(trial.submit(decision()));
  trial.run_for(1s);
  trial.faults.crash(trial.node(Role::storage, first.value), 1h);
  const TakeBackSender word(trial, second);
  carry_out(SetRetired{second, false});
  trial.run_for(500ms);  // The leader offers its room only once the node has heard that it is reinstated.
  EXPECT_EQ(answered(trial.submit(decision())).complete, true);

  // Now only the second node, which the first takes for retired, has the end of the log.
  trial.faults.crash(trial.node(Role::storage, second.value), 8s);
  trial.faults.lose_disk(third, Faults::DiskLoss::wiped, 100ms);
  trial.cluster.bookmark(third).reset();
  lose_trigger_nodes_and_etcd();
  trial.run_for(200ms);
  trial.cluster.start(trial.node(Role::storage, first.value));
  const Attempt& attempt = trial.submit(decision());
  trial.run_for(7s);
  EXPECT_TRUE(attempt.is_open() && !attempt.trigger);
}

}  // namespace
}  // namespace pluck::sim
