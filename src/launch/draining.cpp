#include "launch/draining.h"

#include <algorithm>
#include <condition_variable>

#include "client/client.h"
#include "launch/host.h"

namespace pluck {
namespace {

/// Also the time that the storage nodes get to hear of a retirement before their counts are believed.
constexpr Duration poll_interval = 1s;

}  // namespace

void note_drained_nodes(const Config& config, const ClusterStatus& status) {
  for (const Node& node : config.nodes_of(Role::storage)) {
    const std::optional<Report>& report = status.reports.at(node.id.value);
    if (status.leader && status.single_copy_blobs == 0 && report && find_metric(*report, "repairing") == 0) {
      mark_drained(config, node);
    }
  }
}

void watch_draining_nodes(const Config& config, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!stop.stop_requested()) {
    const bool is_needed =
        std::ranges::any_of(config.nodes_of(Role::storage), std::bind_front(is_draining, std::cref(config)));
    stopped.wait_for(lock, stop, poll_interval, [] { return false; });
    if (!is_needed || stop.stop_requested()) {
      continue;
    }
    const Result<ClusterStatus> status = Client::connect(config).and_then(
        [](const std::unique_ptr<Client>& client) { return client->status(); });
    if (status) {
      note_drained_nodes(config, *status);
    }
  }
}

}  // namespace pluck
