#include "launch/running.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "config/host_copy.h"
#include "launch/badge.h"
#include "launch/process.h"
#include "launch/process_lock.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr Duration polite_limit = 3s;
/// A frozen node moves no claimed samples aside.
constexpr Duration freeze_limit = 250ms;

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

}  // namespace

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
    if (badge.name.starts_with("readout-")) {
      running.readouts[badge.name] = pid;
    } else if (badge.name.starts_with("link-")) {
      running.links[badge.name] = pid;
    } else if (badge.name.starts_with("supervisor")) {
      running.supervisors.push_back(pid);
    } else if (const auto id = config.find_node(badge.name); id && config.node(*id).role == Role::etcd) {
      running.all.push_back(pid_of(config, config.node(*id)).value_or(pid));
    }
  }
  for (const pid_t pid : running.all) {
    running.births[pid] = birth_of(pid);
  }
  return running;
}

std::vector<pid_t> Running::left_of(std::vector<pid_t> pids) const {
  std::erase_if(pids, [this](pid_t pid) { return has_ended(pid) || birth_of(pid) != births.at(pid); });
  return pids;
}

bool is_in_use(const Config& config) {
  const auto is_held = [](const fs::path& lock) { return lock_holder(lock).has_value(); };
  const auto uses_it = [&](const auto& entry) { return entry.second.dir == config.dir; };
  return std::ranges::any_of(all_locks(config), is_held) || std::ranges::any_of(read_badges(), uses_it);
}

void signal_all(const std::vector<pid_t>& pids, int signal) {
  for (const pid_t pid : pids) {
    kill(pid, signal);
  }
}

Result<> end_all(const Running& running, std::vector<pid_t> pids) {
  const auto all_ended = [&] {
    pids = running.left_of(std::move(pids));
    return pids.empty();
  };
  if (all_ended()) {
    return {};
  }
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

FrozenReadouts::FrozenReadouts(const Running& running) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, &blocked_before_);
  for (const auto& [name, pid] : running.readouts) {
    pids_.push_back(pid);
  }
  start_thawer();
  signal_all(pids_, SIGSTOP);
}

void FrozenReadouts::start_thawer() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    return;
  }
  lifeline_ = ends[1];
  thawer_ = fork();
  if (thawer_ == 0) {
    close(lifeline_);
    char nothing = 0;
    std::ignore = read(ends[0], &nothing, 1);
    signal_all(pids_, SIGCONT);
    _exit(0);
  }
  close(ends[0]);
  if (thawer_ > 0) {
    // So that a signal to the whole group does not end it too.
    setpgid(thawer_, thawer_);
  }
}

FrozenReadouts::~FrozenReadouts() {
  signal_all(pids_, SIGCONT);
  if (lifeline_ >= 0) {
    close(lifeline_);
  }
  if (thawer_ > 0) {
    waitpid(thawer_, nullptr, 0);
  }
  pthread_sigmask(SIG_SETMASK, &blocked_before_, nullptr);
}

Result<> FrozenReadouts::await() const {
  const Instant deadline = std::chrono::steady_clock::now() + freeze_limit;
  for (const pid_t pid : pids_) {
    const auto has_halted = [&] { return is_frozen(pid) || has_ended(pid); };
    if (!wait_until(has_halted, deadline - std::chrono::steady_clock::now())) {
      return failure("process {} cannot be halted, and may go on accepting triggers", pid);
    }
  }
  return {};
}

}  // namespace pluck
