#include "sim/mishap.h"

#include "sim/workload.h"

namespace pluck::sim {
namespace {

constexpr Duration longest_wait = 2s;
constexpr Duration length = 8s;
/// Longer than any trigger may wait for a clock.
constexpr Duration wrong_clock_length = 20s;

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

/// As when the leader and a builder share a server.
void cut_a_server_from_a_readout(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const NodeId readout = random.pick(trial.config.nodes_of(Role::readout)).id;
  for (const NodeId place : {trial.leader().id, random.pick(trial.config.nodes_of(Role::builder)).id}) {
    trial.faults.cut(place, readout, length);
    trial.faults.cut(readout, place, length);
  }
}

void strike(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const StorageId disk{random.pick(trial.config.nodes_of(Role::storage)).index};
  const Node& any = random.pick(trial.config.nodes_of(random.one_of({Role::builder, Role::storage})));
  switch (random.below(9)) {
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
    case 6:
      return cut_a_server_from_a_readout(trial);
    default:
      return cut_a_path(trial);
  }
}

std::set<ModuleId> modules_of(const Trial& trial, const Node& readout) {
  std::set<ModuleId> modules;
  for (const LinkId link : trial.config.links_of_readout(readout.index)) {
    modules.insert(trial.config.detector.module_of(link));
  }
  return modules;
}

/// Returns the modules that it puts out of reach.
std::set<ModuleId> strike_readout(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const Node& node = random.pick(trial.config.nodes_of(random.one_of({Role::link, Role::readout})));
  trial.faults.knock_out(node, length);
  return modules_of(trial, node);
}

/// Returns the modules of the host whose clock goes wrong.
std::set<ModuleId> strike_clock(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const Node& node = random.pick(trial.config.nodes_of(Role::readout));
  if (random.chance(0.3)) {
    trial.faults.slow_clock(node.host, random.one_of({0.01, 0.5, 0.9}), wrong_clock_length);
  } else {
    trial.faults.jump_clock(node.host, random.spread(1s, 2h) * random.one_of({-1, 1}), wrong_clock_length);
  }
  return modules_of(trial, node);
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
  const Duration rings_filled = trial.loop.elapsed() + 100ms;
  std::set<ModuleId> out;
  const bool is_about_a_clock = trial.loop.random().chance(0.2);
  {
    const Workload workload(trial, {.every = 40ms, .retry = 0.05});
    trial.run_for(trial.loop.random().between(500ms, 1500ms));
    if (is_about_a_clock) {
      out = strike_clock(trial);
    } else if (trial.loop.random().chance(0.2)) {
      out = strike_readout(trial);
    } else {
      strike(trial);
    }
    trial.run_for(is_about_a_clock ? wrong_clock_length : length);
  }
  trial.settle();
  for (const Sender& sender : trial.senders) {
    for (const Attempt& attempt : sender.attempts()) {
      const Duration wait = attempt.heard_at - attempt.sent_at;
      if (!trial.findings.all().empty()) {
        return;
      }
      if (may_touch(trial, attempt, out)) {
        trial.findings.require(
            !is_about_a_clock || wait <= trial.config.longest_lag() + trial.config.link_wait + longest_wait,
            "in time", "{}, sent at {:.3f}, waits {:.3f} s for a clock", attempt.decision.key,
            seconds(attempt.sent_at), seconds(wait));
        continue;
      }
      trial.findings.require(attempt.complete != false || attempt.sent_at < rings_filled, "carries on",
                             "{}, sent at {:.3f}, has a gap", attempt.decision.key, seconds(attempt.sent_at));
      trial.findings.require(!attempt.refusal && wait <= longest_wait, "carries on",
                             "{}, sent at {:.3f}, is {} after {:.3f} s", attempt.decision.key,
                             seconds(attempt.sent_at), attempt.refusal ? "refused" : "saved", seconds(wait));
    }
  }
}

}  // namespace pluck::sim
