// Finding, freezing and ending the processes of one host, whoever started them.
#pragma once

#include <csignal>
#include <map>
#include <set>

#include "launch/host.h"

namespace pluck {

/// How long a process may take to end.
inline constexpr Duration kill_limit = 60s;

struct Running {
  std::vector<pid_t> supervisors;
  std::map<std::string, pid_t> readouts;  ///< By name.
  std::map<std::string, pid_t> links;     ///< By name.
  std::vector<pid_t> all;
  std::set<std::filesystem::path> dirs;             ///< What cluster.dir was when they started.
  std::map<pid_t, std::optional<uint64_t>> births;  ///< Of `all`.

  /// Those that have not ended. The id of one that has may be any program's by now.
  std::vector<pid_t> left_of(std::vector<pid_t> pids) const;
};

/// The host's processes that hold a lock in the cluster's folder, or were started for that folder or from the
/// same configuration file.
Running find_running(const Host& host, const std::filesystem::path& config_file);
/// Whether any host has a process that uses the cluster's folder.
bool is_in_use(const Config& config);

void signal_all(const std::vector<pid_t>& pids, int signal);
/// A frozen process ends without doing anything more.
Result<> end_all(const Running& running, std::vector<pid_t> pids);

/// Keeps the readout nodes frozen while it lives. Ctrl-C waits meanwhile, and if this process is killed,
/// a child thaws them.
class FrozenReadouts {
 public:
  explicit FrozenReadouts(const Running& running);
  FrozenReadouts(const FrozenReadouts&) = delete;
  FrozenReadouts& operator=(const FrozenReadouts&) = delete;
  ~FrozenReadouts();

  /// Fails unless all have come to a halt in a moment.
  Result<> await() const;

 private:
  void start_thawer();

  std::vector<pid_t> pids_;
  pid_t thawer_ = -1;
  int lifeline_ = -1;  ///< The thawer acts once this is closed.
  sigset_t blocked_before_{};
};

}  // namespace pluck
