#include "sim/random_trial.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "sim/archiving.h"
#include "sim/changes.h"
#include "sim/configs.h"
#include "sim/dead_host.h"
#include "sim/havoc.h"
#include "sim/limping.h"
#include "sim/lost_disks.h"
#include "sim/lost_rack.h"
#include "sim/mishap.h"
#include "sim/peeks.h"
#include "sim/small_limits.h"
#include "sim/stages.h"
#include "sim/stall.h"
#include "sim/tight_room.h"
#include "sim/workload.h"

namespace pluck::sim {
namespace {

/// Puts what the nodes log into the trace.
class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(SimLoop& loop) : loop_(loop) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override { loop_.trace("log: {}", message.payload); }
  void flush_() override {}

  SimLoop& loop_;
};

void draw_surroundings(Trial& trial) {
  SimRandom& random = trial.loop.random();
  SimConditions& network = trial.cluster.network.conditions;
  network.delay = random.spread(10us, 5ms);
  network.jitter = random.spread(10us, 5ms);
  network.bytes_per_second = random.one_of({1e9, 1e8, 1e7});
  network.socket_bytes = random.one_of({16U << 10, 256U << 10});
  network.give_up = random.between(2500ms, 10s);
  network.queue_delay = random.spread(100us, 30ms);
  trial.cluster.etcd.latency = random.spread(500us, 30ms);

  if (random.chance(0.3)) {
    const Duration detector_skew = random.between(-3s, 3s);
    const Duration readouts_apart = random.one_of<Duration>({0s, 50ms, 500ms});
    for (const Node& node : trial.config.nodes) {
      const Duration own =
          node.role > Role::readout ? random.between(-5s, 5s) : random.between(0s, readouts_apart);
      const bool is_beside_a_readout =
          std::ranges::count(trial.config.nodes_of(Role::readout), node.host, &Node::host) > 0;
      if (node.role == Role::readout || !is_beside_a_readout) {
        trial.loop.trace("the clock of {} is off by {:.3f} s", node.host, seconds(detector_skew + own));
        trial.faults.skew_clock(node.host, detector_skew + own);
      }
    }
  }
}

void trace_config(Trial& trial) {
  const Config& config = trial.config;
  trial.loop.trace(
      "{} modules of {} links, {} readouts, {} builders, {} storage nodes; buffer {:.3f} s, hold {:.3f} s",
      config.detector.modules, config.detector.links_per_module, config.nodes_of(Role::readout).size(),
      config.nodes_of(Role::builder).size(), config.nodes_of(Role::storage).size(), seconds(config.buffer),
      seconds(config.hold));
  trial.loop.trace("the format is {}", format_of(config));
  for (const LinkFault& fault : config.simulation.faults) {
    trial.loop.trace("link {} has a fault of kind {} at {:.3f} s for {:.3f} s, with an offset of {:.3f} s",
                     fault.link, static_cast<int>(fault.kind), seconds(fault.start), seconds(fault.length),
                     seconds(fault.offset));
  }
}

/// A second round starts from a repaired cluster, so it may lose another disk.
void run_havoc(Trial& trial) {
  SimRandom& random = trial.loop.random();
  draw_surroundings(trial);
  trial.begin();
  for (int rounds = random.one_of({1, 1, 2}); rounds > 0 && trial.findings.all().empty(); --rounds) {
    {
      const Workload workload(trial, random_traffic(random, trial.config.detector));
      const Havoc havoc(trial);
      const ArchiveHavoc archive_havoc(trial);
      trial.run_for(random.between(2s, 10s));
    }
    trial.settle();
  }
}

void run_peeks(Trial& trial) {
  SimRandom& random = trial.loop.random();
  draw_surroundings(trial);
  trial.begin();
  Peeks peeks(trial);
  {
    const Workload workload(trial, random_traffic(random, trial.config.detector));
    const Havoc havoc(trial);
    peeks.keep_peeking();
    trial.run_for(random.between(2s, 10s));
  }
  peeks.stop();
  trial.settle();
  peeks.require_recovery();
}

void run_last_round(Trial& trial, SimRandom& random) {
  if (random.chance(0.2) && trial.findings.all().empty()) {
    run_random_losses(trial);
  } else if (random.chance(0.2) && trial.config.nodes_of(Role::storage).size() > 2 &&
             trial.findings.all().empty()) {
    run_two_lost_disks(trial);
  }
}

/// Other trials seldom have two triggers in a batch.
void run_volleys(uint64_t seed, SimRandom& random, auto run) {
  const uint64_t kind = seed / 4 % 8;
  const Config config = kind == 0   ? random_folded_config(random)
                        : kind == 1 ? small_config({.readouts = 3, .builders = 2})
                        : kind == 2 ? random_racked_config(random)
                        : kind == 3 ? with_archive(random_config(random), random.spread(50ms, 3s))
                                    : random_config(random);
  run(config, [&](Trial& trial) {
    constexpr std::array bodies{run_dead_host, run_mishap, run_lost_rack, run_havoc};
    trial.volley = random.one_of({4, 12, 80});
    bodies[std::min<size_t>(kind, bodies.size() - 1)](trial);
    if (kind != 2) {
      run_last_round(trial, random);
    }
  });
}

void add_to(Outcome& outcome, const Trial& trial) {
  std::ranges::copy(trial.findings.all(), std::back_inserter(outcome.findings));
  outcome.digest ^= trial.loop.digest();
  outcome.simulated += trial.loop.elapsed();
  for (const auto& [id, trigger] : trial.ledger.triggers()) {
    outcome.records += trigger.saved_at ? 1 : 0;
    outcome.incomplete += trigger.missing.empty() ? 0 : 1;
  }
  outcome.epochs += std::ranges::count(trial.ledger.pages(), true, &LoggedPage::is_opening);
}

}  // namespace

Outcome run_random_trial(uint64_t seed, const std::function<void(std::string_view)>& tracer) {
  SimRandom random(seed);
  Outcome outcome;
  std::optional<SmallLimits> limits;
  if (seed % 7 == 3) {
    limits.emplace(seed);
  }
  const bool mixes_versions = seed % 11 == 4 || seed % 11 == 9;
  const bool keeps_format_5 = seed % 11 == 1 || seed % 11 == 6;
  const auto run = [&](Config config, const std::function<void(Trial&)>& body) {
    if (keeps_format_5) {
      config.format = oldest_spoken_version;
    }
    Trial trial(random.next(), config);
    if (mixes_versions) {
      mix_versions(trial.cluster, config, seed);
    }
    trial.loop.tracer = tracer;
    const absl::Cleanup restore = [logger = spdlog::default_logger()] { spdlog::set_default_logger(logger); };
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("sim", std::make_shared<TraceSink>(trial.loop)));
    trace_config(trial);
    body(trial);
    add_to(outcome, trial);
  };

  const bool is_mishap = random.chance(0.15);
  const bool loses_a_host = seed % 12 == 11;
  const Config config = loses_a_host ? random_folded_config(random)
                        : is_mishap  ? small_config({.readouts = 3, .builders = 2})
                                     : random_config(random);
  run(config, [&](Trial& trial) {
    if (loses_a_host) {
      run_dead_host(trial);
    } else if (is_mishap) {
      run_mishap(trial);
    } else {
      run_havoc(trial);
    }
    run_last_round(trial, random);
  });
  // The disks' size is part of the configuration, so this takes a cluster of its own.
  if (seed % 20 == 7 && outcome.findings.empty()) {
    run(random_tight_config(random), run_tight_room);
  }
  if (seed % 20 == 13 && outcome.findings.empty()) {
    run(stall_config(), run_stall);
  }
  if (seed % 20 == 2 && outcome.findings.empty()) {
    run(random_racked_config(random), run_lost_rack);
  }
  if (seed % 5 == 0 && outcome.findings.empty()) {
    const bool is_tight = seed % 20 == 0;
    const Config plain = is_tight ? random_tight_config(random) : random_config(random);
    run(with_archive(plain, random.spread(50ms, 3s)), [&](Trial& trial) {
      if (is_tight) {
        run_tight_room(trial);
      } else {
        run_havoc(trial);
        run_last_round(trial, random);
      }
      require_all_archived(trial);
    });
  }
  if (seed % 5 == 4 && outcome.findings.empty()) {
    const Config plain = seed % 20 == 4 ? random_folded_config(random) : random_config(random);
    run(seed % 10 == 9 ? with_archive(plain, random.spread(50ms, 3s)) : plain, [&](Trial& trial) {
      trial.dump_every = random.spread(300ms, 4s);
      seed % 40 == 4 ? run_dead_host(trial) : run_havoc(trial);
      run_last_round(trial, random);
      if (trial.config.archive.is_on()) {
        require_all_archived(trial);
      }
    });
  }
  if (seed % 20 == 17 && outcome.findings.empty()) {
    run(seed % 40 == 17 ? folded_config() : random_config(random), run_limping);
  }
  if (seed % 10 == 1 && outcome.findings.empty()) {
    run(random_config(random), run_peeks);
  }
  if (seed % 10 == 6 && !mixes_versions && outcome.findings.empty()) {
    const Config plain = seed % 40 == 16 ? with_archive(random_config(random)) : random_config(random);
    run(changing_config(plain, random), [&](Trial& trial) {
      trial.dump_every = seed % 40 == 26 ? random.spread(1s, 4s) : Duration{};
      draw_surroundings(trial);
      run_changes_in_havoc(trial);
    });
  }
  if (seed % 20 == 8 && !mixes_versions && outcome.findings.empty()) {
    run(changing_config(seed % 40 == 8 ? folded_config() : small_config(), random), run_calm_changes);
  }
  if (seed % 4 == 3 && outcome.findings.empty()) {
    run_volleys(seed, random, run);
  }
  if (seed % 20 == 18 && !mixes_versions && !keeps_format_5 && outcome.findings.empty()) {
    run(staged_config(), [&](Trial& trial) {
      trial.volley = random.one_of({1, 12});
      trial.dump_every = seed % 40 == 18 ? random.spread(1s, 4s) : Duration{};
      run_stages(trial);
    });
  }
  return outcome;
}

}  // namespace pluck::sim
