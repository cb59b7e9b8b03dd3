// The rings go only on proof that they hold no claim and can get none (C2). A leader's word is not that: the
// next leader, or the next run, may accept more. So the last step is to freeze the readout nodes, which then
// acknowledge nothing, and to read the claims that they have stored.
#include "launch/down.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "config/host_copy.h"
#include "launch/clean_end.h"
#include "launch/copy_keeping.h"
#include "launch/drain_wait.h"
#include "launch/launch_lock.h"
#include "launch/own_state.h"
#include "launch/process.h"
#include "launch/running.h"
#include "launch/wind_down.h"
#include "logbook/logbook_calls.h"
#include "net/credentials.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// For a leader to tell the readout nodes that their claims are over, before it is asked again.
constexpr Duration release_limit = 500ms;
/// Only `pluck up` can get a dead node's samples saved, and that waits for this command. A leader needs no
/// longer to say that they are saved already.
constexpr Duration dead_readout_limit = 3s;

Instant now() {
  return std::chrono::steady_clock::now();
}

Config with_dir(Config config, const fs::path& dir) {
  config.dir = dir;
  return config;
}

/// The credentials are where they were if only the configuration has changed.
Config as_started(const Config& config, const Running& running) {
  std::error_code ignored;
  // Running nodes make their folders again in the place that a moved one has left.
  const auto has_credentials = [&](const fs::path& dir) {
    return fs::exists(credentials_dir(with_dir(config, dir)), ignored);
  };
  const auto found = std::ranges::find_if(running.dirs, has_credentials);
  return found != running.dirs.end() ? with_dir(config, *found) : config;
}

bool may_have_triggers(const Host& host, const Running& running) {
  const auto is_running = [&](const Node* node) {
    return (node->role == Role::trigger || node->role == Role::readout) && pid_of(host.config(), *node);
  };
  return !running.all.empty() && (!host.is_whole_cluster() || !running.supervisors.empty() ||
                                  std::ranges::any_of(host.nodes(), is_running));
}

Result<> free_shared_memory(const Config& config) {
  std::error_code error;
  // Another host of this machine may be removing the same files.
  do {
    fs::remove_all(shared_memory_dir(config), error);
  } while (error == std::errc::no_such_file_or_directory);
  if (error && fs::exists(shared_memory_dir(config))) {
    return failure("cannot remove {}: {}", shared_memory_dir(config).native(), error.message());
  }
  return {};
}

/// Also those that have left the configuration.
std::vector<uint32_t> readouts_of(const Host& host, const Config& config) {
  const std::span<const Node> nodes = config.nodes_of(Role::readout);
  std::vector<uint32_t> readouts = readouts_in_memory(config);
  std::erase_if(readouts,
                [&](uint32_t index) { return index < nodes.size() && nodes[index].host != host.name(); });
  return readouts;
}

class Shutdown {
 public:
  Shutdown(const Host& host, const DownOptions& options)
      : host_(host),
        options_(options),
        running_(find_running(host, options.config_file)),
        started_(as_started(host.config(), running_)),
        started_host_(Host::find(started_, host.name()).value()),
        wind_down_(started_host_, options.stop_run) {
    running_.dirs.insert(host.config().dir);
    for (const fs::path& dir : running_.dirs) {
      memories_.push_back(with_dir(host.config(), dir));
    }
  }

  Result<> run() {
    // Afterwards no node may be left to take the entry.
    if (may_have_triggers(started_host_, running_)) {
      offer_command(started_, fmt::format("down: host {} was told to go down{}", host_.name(),
                                          options_.force ? " by force" : ""));
    }
    if (const Result<> finished = finish_work(); !finished && options_.force) {
      spdlog::warn("{}; their records will list samples as missing", finished.error().message);
    } else if (!finished) {
      return failure(
          "{}. The nodes are left as they are, and those samples stay; `pluck up` starts dead nodes, and "
          "`pluck status` says what the others wait for. Repeat `pluck down` later, or give --force to lose "
          "the samples.",
          finished.error().message);
    }
    PLUCK_TRY(end_processes());
    if (options_.stop_run && wind_down_.silence()) {
      spdlog::warn("if a run is open it stays open, since no leader has confirmed its end: {}",
                   wind_down_.silence()->message);
    }
    if (draining_) {
      spdlog::warn(*draining_);
    }
    // A node that was just being started has escaped the freeze.
    if (const Result<> unclaimed = check_claims(); !unclaimed && !options_.force) {
      return failure("the nodes have ended, but {}. The rings stay, and `pluck up` gets those samples saved.",
                     unclaimed.error().message);
    }
    for (const Config& config : memories_) {
      PLUCK_TRY(free_memory(config));
    }
    return {};
  }

 private:
  /// If it succeeds, the readout nodes have ended.
  Result<> finish_work() {
    if (!may_have_triggers(started_host_, running_) && check_claims()) {
      return {};
    }
    // Frozen nodes may hold the samples that the run still needs.
    signal_all(running_.left_of(running_.all), SIGCONT);
    const Duration limit = !options_.force && has_dead_claimant()
                               ? std::min(options_.limit, dead_readout_limit)
                               : options_.limit;
    for (Instant deadline = now() + limit;;) {
      const Result<bool> is_led = wind_down_.await(deadline);
      if (const Instant began = now(); !draining_) {
        draining_ = wait_for_drain(started_, wind_down_.draining(), options_.force ? began : deadline);
        deadline += now() - began;
      }
      Result<> ended = is_led.and_then([&](bool led) { return end_readouts(led); });
      if (ended) {
        return {};
      }
      if (options_.outlasts_dumps && !options_.force) {
        deadline = std::max(deadline, wind_down_.dumps_end() + limit);
      }
      if (now() >= deadline) {
        const std::optional<Error>& silence = wind_down_.silence();
        return failure("after {} s {}{}", seconds(limit), ended.error().message,
                       is_led && silence ? ": " + silence->message : "");
      }
    }
  }

  /// Fails, and ends nothing, if they keep samples.
  Result<> end_readouts(bool is_led) {
    Result<> unclaimed;
    wait_until([&] { return (unclaimed = check_claims()).has_value(); }, release_limit);
    PLUCK_TRY(unclaimed);
    if (is_led) {
      mark_end();
    }
    running_ = find_running(host_, options_.config_file);
    const FrozenReadouts frozen(running_);
    PLUCK_TRY(frozen.await());
    PLUCK_TRY(check_claims());
    PLUCK_TRY(wind_down_.check_exclusions());
    return end_once();
  }

  void mark_end() const {
    const auto warn = [](const Error& error) {
      spdlog::warn("this host could not mark the end as clean: {}", error.message);
    };
    // The supervisor may not have heard from the leader yet.
    mark_in_force(started_, options_.config_file).map_error(warn);
    mark_clean_end(started_, options_.limit).map_error(warn);
  }

  Result<> check_claims_of(const Config& config, uint32_t readout) const {
    std::vector<pid_t> users;
    for (const auto& [pids, role] : {std::pair(&running_.readouts, "readout"), {&running_.links, "link"}}) {
      if (const auto found = pids->find(fmt::format("{}-{}", role, readout)); found != pids->end()) {
        users.push_back(found->second);
      }
    }
    return check_unclaimed(config, readout, wind_down_.saved(), users);
  }

  Result<> check_claims() const {
    for (const Config& config : memories_) {
      for (const uint32_t readout : readouts_of(host_, config)) {
        PLUCK_TRY(check_claims_of(config, readout));
      }
    }
    return {};
  }

  bool has_dead_claimant() const {
    return std::ranges::any_of(readouts_of(host_, started_), [&](uint32_t readout) {
      return !running_.readouts.contains(fmt::format("readout-{}", readout)) &&
             !check_claims_of(started_, readout);
    });
  }

  Result<> end_once() const {
    PLUCK_TRY(end_all(running_, running_.supervisors));
    return end_all(running_, running_.all);
  }

  Result<> end_processes() {
    // A node that was being started may show itself late.
    for (int round = 0; round < 3; ++round) {
      running_ = find_running(host_, options_.config_file);
      PLUCK_TRY(end_once());
    }
    running_ = find_running(host_, options_.config_file);
    if (!running_.all.empty()) {
      return failure("something keeps starting this host's nodes again, such as process {}",
                     running_.all.front());
    }
    return {};
  }

  /// The last of this machine's hosts to go down does it.
  Result<> free_memory(const Config& config) const {
    for (const uint32_t readout : readouts_of(host_, config)) {
      drop_claims(config, readout);
    }
    if (is_in_use(config)) {
      return {};
    }
    for (const uint32_t readout : readouts_in_memory(config)) {
      if (const Result<> unclaimed = check_claims_of(config, readout); !unclaimed && !options_.force) {
        spdlog::warn("the shared memory stays for another host of this machine: {}",
                     unclaimed.error().message);
        return {};
      }
    }
    PLUCK_TRY(free_shared_memory(config));
    return end_copies(config.dir, !options_.stop_run);
  }

  const Host& host_;
  const DownOptions& options_;
  Running running_;
  Config started_;
  Host started_host_;
  WindDown wind_down_;
  std::optional<std::string> draining_;
  std::vector<Config> memories_;  ///< One for each cluster.dir whose shared memory this host may have used.
};

}  // namespace

Result<> bring_down(const Host& host, const DownOptions& options) {
  PLUCK_TRY(take_charge(host.config(), options.config_file));
  const Result<LaunchLock> lock = LaunchLock::take(host.config().dir, LaunchLock::Purpose::stop, kill_limit);
  PLUCK_TRY(lock);
  return Shutdown(host, options).run();
}

}  // namespace pluck
