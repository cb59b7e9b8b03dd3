#include "launch/down.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "config/host_copy.h"
#include "launch/badge.h"
#include "launch/clean_end.h"
#include "launch/copy_keeping.h"
#include "launch/launch_lock.h"
#include "launch/process.h"
#include "launch/process_lock.h"
#include "launch/wind_down.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr Duration polite_limit = 3s;
constexpr Duration kill_limit = 60s;

/// Every lock in the cluster's folder, so also those of nodes that have left the configuration.
std::vector<fs::path> all_locks(const Config& config) {
  std::error_code absent;
  return {fs::directory_iterator(lock_dir(config), absent), fs::directory_iterator()};
}

/// Several hosts may share a machine and a folder, as in tests, and each leaves the others' nodes alone.
bool belongs_to(const Host& host, const std::string& process) {
  if (const std::optional<NodeId> id = host.config().find_node(process)) {
    return host.config().node(*id).host == host.name();
  }
  return !process.starts_with("supervisor") || process == host.supervisor() || host.is_whole_cluster();
}

struct Running {
  std::vector<pid_t> supervisors;
  std::vector<pid_t> all;
  std::set<fs::path> dirs;  ///< What cluster.dir was when they started.
};

/// The host's processes that hold a lock in the cluster's folder, or were started for that folder or from the
/// same configuration file.
Running find_running(const Host& host, const fs::path& config_file) {
  const Config& config = host.config();
  std::map<pid_t, Badge> found;
  for (const fs::path& lock : all_locks(config)) {
    if (const std::optional<pid_t> holder = lock_holder(lock)) {
      found[*holder] = {.name = lock.stem(), .dir = config.dir};
    }
  }
  const std::string full_path = full_path_of(config_file);
  for (auto& [pid, badge] : read_badges()) {
    if (found.contains(pid) || badge.dir == config.dir || badge.config_file == full_path) {
      found[pid] = std::move(badge);
    }
  }

  Running running;
  for (const auto& [pid, badge] : found) {
    if (!belongs_to(host, badge.name)) {
      continue;
    }
    running.all.push_back(pid);
    running.dirs.insert(badge.dir);
    if (badge.name.starts_with("supervisor")) {
      running.supervisors.push_back(pid);
    } else if (const auto id = config.find_node(badge.name); id && config.node(*id).role == Role::etcd) {
      running.all.push_back(pid_of(config, config.node(*id)).value_or(pid));
    }
  }
  return running;
}

Config with_dir(Config config, const fs::path& dir) {
  config.dir = dir;
  return config;
}

void signal_all(const std::vector<pid_t>& pids, int signal) {
  for (const pid_t pid : pids) {
    kill(pid, signal);
  }
}

Result<> end_all(std::vector<pid_t> pids) {
  const auto all_ended = [&] {
    std::erase_if(pids, has_ended);
    return pids.empty();
  };
  signal_all(pids, SIGTERM);
  signal_all(pids, SIGCONT);
  if (wait_until(all_ended, polite_limit)) {
    return {};
  }
  for (const pid_t pid : pids) {
    if (kill(pid, SIGKILL) != 0 && errno == EPERM) {
      return failure("process {} belongs to another user", pid);
    }
  }
  return wait_until(all_ended, kill_limit) ? Result<>() : failure("process {} does not end", pids.front());
}

/// The credentials are where they were if only the configuration has changed.
Config as_started(const Config& config, const Running& running) {
  std::error_code ignored;
  const bool is_there = !running.dirs.empty() && fs::exists(*running.dirs.begin(), ignored);
  return with_dir(config, is_there ? *running.dirs.begin() : config.dir);
}

bool may_have_triggers(const Host& host, const Running& running) {
  const auto is_running = [&](const Node* node) {
    return (node->role == Role::trigger || node->role == Role::readout) && pid_of(host.config(), *node);
  };
  return !running.all.empty() && (!host.is_whole_cluster() || !running.supervisors.empty() ||
                                  std::ranges::any_of(host.nodes(), is_running));
}

Result<> finish_work(const Host& host, WindDown& wind_down, const DownOptions& options) {
  const Result<bool> is_led = wind_down.await(options.limit);
  if (!is_led && !options.force) {
    return failure(
        "{}. The nodes are left running, and keep those samples; `pluck status` says what they wait "
        "for. Repeat `pluck down` later, or give --force to lose them.",
        is_led.error().message);
  }
  if (!is_led) {
    spdlog::warn("{}; their records will list samples as missing", is_led.error().message);
  } else if (*is_led) {
    const auto warn = [](const Error& error) {
      spdlog::warn("this host could not mark the end as clean: {}", error.message);
    };
    // The supervisor may not have heard from the leader yet.
    mark_in_force(host.config(), options.config_file).map_error(warn);
    mark_clean_end(host.config(), options.limit).map_error(warn);
  }
  return {};
}

bool is_in_use(const Config& config) {
  const auto is_held = [](const fs::path& lock) { return lock_holder(lock).has_value(); };
  const auto uses_it = [&](const auto& entry) { return entry.second.dir == config.dir; };
  return std::ranges::any_of(all_locks(config), is_held) || std::ranges::any_of(read_badges(), uses_it);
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

}  // namespace

Result<> bring_down(const Host& host, const DownOptions& options) {
  const Result<LaunchLock> lock = LaunchLock::take(host.config().dir, LaunchLock::Purpose::stop, kill_limit);
  PLUCK_TRY(lock);
  Running running = find_running(host, options.config_file);
  std::set<fs::path> dirs = running.dirs;
  dirs.insert(host.config().dir);
  const Config started = as_started(host.config(), running);
  const Host started_host = Host::find(started, host.name()).value();
  WindDown wind_down(started_host, options.stop_run);
  if (may_have_triggers(started_host, running)) {
    // Frozen nodes may hold the samples that the run still needs.
    signal_all(running.all, SIGCONT);
    PLUCK_TRY(finish_work(started_host, wind_down, options));
    running = find_running(host, options.config_file);
  }
  // A node that was being started may show itself late.
  for (int round = 0; round < 3; ++round) {
    PLUCK_TRY(end_all(running.supervisors));
    PLUCK_TRY(end_all(running.all));
    running = find_running(host, options.config_file);
  }
  if (!running.all.empty()) {
    return failure("something keeps starting this host's nodes again, such as process {}",
                   running.all.front());
  }
  for (const fs::path& dir : dirs) {
    // The last of this machine's hosts to go down does it.
    if (const Config config = with_dir(host.config(), dir); !is_in_use(config)) {
      PLUCK_TRY(free_shared_memory(config));
      PLUCK_TRY(end_copies(dir));
    }
  }
  return {};
}

}  // namespace pluck
