#include "sim/mishap.h"

#include "sim/workload.h"

namespace pluck::sim {
namespace {

constexpr Duration longest_wait = 2s;
constexpr Duration length = 8s;

void cut_a_path(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const auto any = [&](Role role) { return random.pick(trial.config.nodes_of(role)).id; };
  const NodeId leader = trial.leader().id;
  const auto [a, b] = random.one_of<std::pair<NodeId, NodeId>>({{leader, any(Role::builder)},
                                                                {leader, any(Role::storage)},
                                                                {leader, any(Role::readout)},
                                                                {any(Role::builder), any(Role::readout)},
                                                                {any(Role::builder), any(Role::storage)}});
  const uint64_t ways = random.between(1, 3);
  if ((ways & 1) != 0) {
    trial.faults.cut(a, b, length);
  }
  if ((ways & 2) != 0) {
    trial.faults.cut(b, a, length);
  }
}

void strike(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const StorageId disk{random.pick(trial.config.nodes_of(Role::storage)).index};
  const Node& any = random.pick(trial.config.nodes_of(random.one_of({Role::builder, Role::storage})));
  switch (random.below(8)) {
    case 0:
      return trial.faults.knock_out(trial.leader(), length);
    case 1:
      return trial.faults.cut_from_etcd(trial.leader().id, length);
    case 2:
      return trial.faults.knock_out(any, length);
    case 3:
      return trial.faults.delay(any.id, random.spread(10ms, 2s), length);
    case 4:
      return trial.faults.trouble_disk(disk, trial.faults.any_disk_trouble(), length);
    case 5:
      trial.faults.lose_disk(disk, static_cast<Faults::DiskLoss>(random.below(3)),
                             random.spread(1ms, length));
      return;
    default:
      return cut_a_path(trial);
  }
}

/// Returns the modules that it puts out of reach.
std::set<ModuleId> strike_readout(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const Node& node = random.pick(trial.config.nodes_of(random.one_of({Role::link, Role::readout})));
  trial.faults.knock_out(node, length);
  std::set<ModuleId> modules;
  for (const LinkId link : trial.config.links_of_readout(node.index)) {
    modules.insert(trial.config.detector.module_of(link));
  }
  return modules;
}

bool may_touch(const Trial& trial, const Attempt& attempt, const std::set<ModuleId>& modules) {
  const auto any_of = [&](const ModuleList& list) {
    return std::ranges::any_of(list, [&](ModuleId module) { return modules.contains(module); });
  };
  if (attempt.trigger) {
    return any_of(trial.ledger.find(*attempt.trigger)->accepted.modules);
  }
  const auto* listed = std::get_if<ListedModules>(&attempt.decision.selector);
  return listed != nullptr ? any_of(listed->modules) : !modules.empty();
}

}  // namespace

void run_mishap(Trial& trial) {
  trial.begin();
  std::set<ModuleId> out;
  {
    const Workload workload(trial, {.every = 40ms, .retry = 0.05});
    trial.run_for(trial.loop.random().between(500ms, 1500ms));
    if (trial.loop.random().chance(0.2)) {
      out = strike_readout(trial);
    } else {
      strike(trial);
    }
    trial.run_for(length);
  }
  trial.settle();
  for (const Sender& sender : trial.senders) {
    for (const Attempt& attempt : sender.attempts()) {
      if (!trial.findings.all().empty() || may_touch(trial, attempt, out)) {
        continue;
      }
      const Duration wait = attempt.heard_at - attempt.sent_at;
      trial.findings.require(!attempt.refusal && wait <= longest_wait, "carries on",
                             "{}, sent at {:.3f}, is {} after {:.3f} s", attempt.decision.key,
                             seconds(attempt.sent_at), attempt.refusal ? "refused" : "saved", seconds(wait));
    }
  }
}

}  // namespace pluck::sim
