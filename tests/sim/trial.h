// A simulated cluster with its clients, its faults and all the checkers.
//
//   Trial trial(seed, small_config());
//   trial.begin();
//   ...  // submit, inject faults, run the loop
//   trial.settle();
//   EXPECT_THAT(trial.findings.all(), IsEmpty());
#pragma once

#include <deque>

#include "sim/bounds.h"
#include "sim/deletions.h"
#include "sim/faults.h"
#include "sim/formats.h"
#include "sim/records.h"
#include "trigger/model/office.h"

namespace pluck::sim {

class Trial {
 public:
  Trial(uint64_t seed, Config cluster_config);

  /// Starts the nodes and the first run.
  void begin();
  /// Ends all faults, and then requires that the cluster recovers by itself: every decision gets its answer
  /// and every trigger its record, a new trigger is saved, every record reads back, and every blob has two
  /// copies.
  void settle();

  const Attempt& submit(Decision decision, size_t sender = 0);
  void command(Action action);
  /// Only while the reader is idle.
  void read(RunNumber first_run, RecordQuery query);
  /// Likewise. It waits, and notes a finding if that fails.
  bool reads_everything();
  /// The committed pages, and the packs of the records that have not been released.
  std::vector<BlobRef> needed_blobs() const;
  /// Runs the loop for this long, or until there is a finding.
  void run_for(Duration length);
  /// Notes a finding, and returns false, unless `done` comes to hold in time.
  bool await(std::string_view what, const std::function<bool()>& done, Duration limit = 30s);

  const Node& node(Role role, uint32_t index) const { return config.nodes_of(role)[index]; }
  /// What etcd holds, and the trigger node that it names.
  Office office() const { return Office::parse(cluster.etcd.value()).value_or(Office{}); }
  const Node& leader() const { return node(Role::trigger, office().holder); }

  const Config config;
  SimLoop loop;
  Findings findings{loop};
  Cluster cluster{loop, config};
  Copies copies{config, cluster, findings};
  Ledger ledger{loop, copies, findings};
  DeletionChecker deletions{config, cluster, copies, ledger, findings};
  AnswerChecker answers{loop, config, ledger, findings};
  GapChecker gaps{loop, config, ledger, findings};
  RecordChecker records{loop, config, ledger, cluster.passes, findings};
  BoundsChecker bounds{loop, config, cluster.network, findings};
  FormatChecker formats{config, ledger, findings};
  Faults faults{loop, config, cluster, {copies, answers, gaps}};
  Duration dump_every{};  ///< For all its Workloads. Zero for none.
  /// For all its Workloads. Up to so many decisions come at once from one sender, so that they share a batch.
  int64_t volley = 1;
  std::deque<Sender> senders;
  Sender console;  ///< The operator's client.
  Reader reader{cluster.network, config, *cluster.archive};

 private:
  void on_transmit(NodeId from, NodeId to, std::vector<Message>& messages);
  void check_pace();
  bool is_quiet() const;
  bool takes_a_new_trigger();
  bool has_two_copies_of_everything();
  std::vector<BlobRef> lacking_two_copies(const std::vector<BlobRef>& blobs);
};

}  // namespace pluck::sim
