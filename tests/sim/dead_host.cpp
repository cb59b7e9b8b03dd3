#include "sim/dead_host.h"

#include "sim/configs.h"
#include "sim/workload.h"

namespace pluck::sim {
namespace {

void silence_a_host(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const Node& readout = random.pick(trial.config.nodes_of(Role::readout));
  const Duration length = random.between(1200ms, 3 * trial.config.buffer);
  if (random.chance(0.5)) {
    trial.faults.power_off(readout.host, length);
  } else {
    trial.faults.knock_out(readout, length);
  }
}

void strike_again(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const Duration stall = trial.config.ring_length() + random.between(100ms, 1s);
  switch (random.below(6)) {
    case 0:
      return trial.command(RollRun{trial.ledger.pages().back().header.state.run + 1});
    case 1:
      return silence_a_host(trial);
    case 2:
      for (const Node& node : trial.config.nodes_of(random.one_of({Role::trigger, Role::builder}))) {
        trial.faults.knock_out(node, stall);
      }
      return;
    case 3:
      return trial.faults.stop_etcd(random.between(100ms, stall));
    default:
      return trial.faults.knock_out(trial.leader(), random.between(1s, 3s));
  }
}

}  // namespace

Config random_folded_config(SimRandom& random) {
  Config config = folded_config();
  config.buffer = random.between(2s, 4s);
  config.hold = random.spread(400ms, 2s);
  if (random.chance(0.5)) {
    config.simulation.faults.push_back(
        {.kind = LinkFault::Kind::drop,
         .link = LinkId{static_cast<uint32_t>(random.below(config.detector.links()))},
         .start = random.between(1s, 4s),
         .length = random.spread(5ms, 3s)});
  }
  return config;
}

void run_dead_host(Trial& trial) {
  SimRandom& random = trial.loop.random();
  trial.begin();
  {
    const Workload workload(trial, random_traffic(random, trial.config.detector));
    trial.run_for(random.between(500ms, 2s));
    silence_a_host(trial);
    for (int64_t strikes = random.between(1, 3); strikes > 0; --strikes) {
      trial.run_for(random.between(300ms, 2s));
      strike_again(trial);
    }
    trial.run_for(trial.config.buffer);
  }
  trial.settle();
}

}  // namespace pluck::sim
