#include "sim/tight_room.h"

#include "sim/configs.h"
#include "sim/workload.h"

namespace pluck::sim {
namespace {

class Strikes {
 public:
  explicit Strikes(Trial& trial) : trial_(trial), random_(trial.loop.random()) {}

  void strike() {
    const Node& storage = random_.pick(trial_.config.nodes_of(Role::storage));
    switch (random_.below(8)) {
      case 0:
        return trial_.command(RollRun{trial_.ledger.state().run + 1});
      case 1:
        return trial_.command(SetExcluded{{LinkId{0}, LinkId{1}}, random_.chance(0.5)});
      case 2:
      case 5:
        return trial_.faults.crash(trial_.leader(), 1s);
      case 3:
        return trial_.faults.pause(storage.id, random_.between(100ms, 1500ms));
      case 4:
        trial_.faults.lose_disk(StorageId{storage.index}, Faults::DiskLoss::wiped, 50ms);
        return;
      default:
        return trial_.faults.crash(storage, random_.spread(1ms, 1s));
    }
  }

 private:
  Trial& trial_;
  SimRandom& random_;
};

}  // namespace

Config tight_config(uint32_t storage_nodes) {
  Config config = small_config({.storage = storage_nodes});
  config.detector.channels = 15;
  config.hold = 3s;
  config.storage_quota_bytes = 16U << 20;
  return config;
}

Config random_tight_config(SimRandom& random) {
  Config config = tight_config(random.one_of({2U, 3U, 3U, 4U}));
  for (int64_t stalls = random.between(0, 3); stalls > 0; --stalls) {
    config.simulation.faults.push_back({.kind = LinkFault::Kind::stall,
                                        .link = LinkId{static_cast<uint32_t>(random.below(3))},
                                        .start = random.between(1s, 10s),
                                        .length = random.between(1s, 3s)});
  }
  if (random.chance(0.5)) {
    config.simulation.faults.push_back({.kind = LinkFault::Kind::clock_jump,
                                        .link = LinkId{static_cast<uint32_t>(random.below(3))},
                                        .length = 1h,
                                        .offset = -random.between(0s, config.longest_lag())});
  }
  return config;
}

void require_all_to_fit(Trial& trial) {
  const auto has_stopped = [&] {
    if (trial.answers.open_commands() == 0 && trial.ledger.state().phase != RunPhase::stopped) {
      trial.command(SetPhase{trial.ledger.state().run, RunPhase::stopped});
    }
    return trial.answers.open_commands() == 0 && trial.ledger.unsaved() == 0;
  };
  if (!trial.await("the accepted triggers to fit on the disks, and the run to stop", has_stopped)) {
    return;
  }
  for (RunNumber run{1}; run <= trial.ledger.state().run; ++run) {
    trial.command(ReleaseRun{run, trial.ledger.state().lineage.position({})});
  }
}

void run_tight_room(Trial& trial) {
  SimRandom& random = trial.loop.random();
  trial.begin();
  {
    const Workload workload(trial, {.every = random.spread(30ms, 200ms),
                                    .window = 3s,
                                    .hot = random.one_of({0.0, 0.5}),
                                    .late = 0.2,
                                    .early = random.one_of({0.2, 0.8}),
                                    .large = 0.5,
                                    .echo = 0.3,
                                    .read_every = 0s});
    std::optional<Workload> tiny;
    if (random.chance(0.5)) {
      tiny.emplace(trial, Traffic{.every = random.spread(3ms, 20ms),
                                  .window = 100us,
                                  .hot = 0.8,
                                  .early = random.one_of({0.0, 0.8}),
                                  .read_every = 0s});
    }
    Strikes strikes(trial);
    for (int turn = 0; turn < 24; ++turn) {
      trial.run_for(random.between(0s, 1s));
      strikes.strike();
    }
  }
  trial.faults.heal();
  require_all_to_fit(trial);
  trial.settle();
}

}  // namespace pluck::sim
