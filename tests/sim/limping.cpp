#include "sim/limping.h"

#include "sim/workload.h"

namespace pluck::sim {
namespace {

void make_limp(Trial& trial, const std::string& host, Duration length) {
  SimRandom& random = trial.loop.random();
  const uint64_t way = random.below(6);
  if (way < 2) {
    trial.faults.drop_large_packets(host, random.between(100, 2000), length);
    return;
  }
  const auto [halt, run] = std::pair{random.spread(20ms, 900ms), random.spread(20ms, 500ms)};
  const double loss = random.one_of({0.02, 0.2, 0.6});
  for (const Node& node : trial.config.nodes) {
    if (node.host != host || node.role == Role::link) {
      continue;
    }
    if (way == 2) {
      trial.faults.stutter(node, halt, run, length);
    } else if (way == 3) {
      trial.faults.lose_packets_to(node.id, loss, length);
    } else if (way == 4) {
      trial.faults.starve(node, random.between(10, 300), length);
    } else if (node.role == Role::storage) {
      trial.faults.trouble_disk(StorageId{node.index}, Faults::DiskTrouble::slow, length);
    }
  }
}

}  // namespace

void run_limping(Trial& trial) {
  using enum Role;
  SimRandom& random = trial.loop.random();
  const auto any = [&](Role role) -> const Node& { return random.pick(trial.config.nodes_of(role)); };
  trial.cluster.network.conditions.give_up = random.between(2500ms, 10s);
  trial.begin();
  {
    const Workload workload(
        trial, {.every = random.spread(20ms, 200ms), .window = random.spread(5ms, 100ms), .early = 0.1});
    for (int hosts = random.one_of({1, 1, 2}); hosts > 0; --hosts) {
      trial.run_for(random.between(0s, 2s));
      const Node& node = any(random.one_of({readout, readout, builder, storage, trigger}));
      make_limp(trial, node.host, random.between(1s, 12s));
    }
    trial.run_for(random.between(1s, 6s));
    if (random.chance(0.5)) {
      const Node& node = random.chance(0.4) ? trial.leader() : any(random.one_of({builder, storage}));
      trial.faults.crash(node, random.between(100ms, 3s));
    }
    trial.run_for(random.between(1s, 6s));
  }
  trial.settle();
}

}  // namespace pluck::sim
