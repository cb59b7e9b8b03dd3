// Where a load's time and bytes went, from the nodes' own counts before and after it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/status.h"

namespace pluck {

struct NetworkUse {
  uint32_t nodes = 0;
  double messages_sent_hz = 0;
  double messages_received_hz = 0;
  uint64_t remote_bytes_sent = 0;
  uint64_t remote_bytes_received = 0;
  uint64_t connections = 0;  ///< At the end.

  void add(const NetworkUse& other);
};

/// Threads of one name, in one node or several.
struct ThreadUse {
  uint32_t threads = 0;
  Duration running{};
  double cores = 0;
  double busiest_cores = 0;  ///< Of one thread.
  double waiting_cores = 0;  ///< The time for which they were ready to run and had no core, over the length.
};
using ThreadsByName = std::map<std::string, ThreadUse>;

struct HostStages {
  std::string host;
  BuilderStages stages;  ///< Of all its builders.

  Duration part_time() const { return stages.fetch.mean() + stages.store.mean(); }
};

struct Breakdown {
  /// Nothing if no leader answered at the end. After a takeover it has only the new leader's time.
  std::optional<StageTimes> times;
  std::vector<std::string> builder_names;
  std::vector<HostStages> hosts;  ///< Those that made parts, the slowest first.

  std::map<std::string, NetworkUse> roles;
  std::optional<NetworkUse> leader;
  std::vector<std::string> uncounted;  ///< Nodes that did not answer both times, or started again between.
  /// By role, with "leader" and "standby" for the trigger nodes as they were at the end.
  std::map<std::string, ThreadsByName> threads;

  /// Each stage with all groups together, in the order of a wait.
  std::vector<std::pair<std::string_view, CoarseHistogram>> stages() const;
  uint64_t bytes_between_hosts() const;
};

/// Both statuses must have their counts.
Breakdown break_down(const Config& config, const ClusterStatus& before, const ClusterStatus& after);

}  // namespace pluck
