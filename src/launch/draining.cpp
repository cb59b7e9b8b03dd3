#include "launch/draining.h"

#include <algorithm>
#include <condition_variable>

#include "client/client.h"
#include "launch/host.h"

namespace pluck {
namespace {

/// Also the time that the storage nodes get to hear of a retirement before their counts are believed.
constexpr Duration poll_interval = 1s;

Result<ClusterStatus> status_of(const Config& config) {
  return Client::connect(config).and_then(
      [](const std::unique_ptr<Client>& client) { return client->status(); });
}

}  // namespace

Result<> note_if_sick(const Config& config, const Node& node) {
  if (!is_draining(config, node)) {
    return {};
  }
  return status_of(config).and_then([&](const ClusterStatus& status) {
    return is_absent(status, node) ? mark_draining(config, node, true) : Result<>();
  });
}

void note_drained_nodes(const Config& config, const ClusterStatus& status) {
  if (!status.leader || status.single_copy_blobs != 0) {
    return;
  }
  // An absent node's partners count its blobs, unless they have lost theirs or are absent too. So only a node
  // that an operator has given up in that state is left without its own word.
  const bool one_is_absent = std::ranges::count_if(config.nodes_of(Role::storage),
                                                   std::bind_front(is_absent, std::cref(status))) == 1;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (!status.is_retired(node.id)) {
      continue;
    }
    if (is_absent(status, node) ? one_is_absent && was_retired_sick(config, node)
                                : find_metric(*status.reports[node.id.value], "repairing") == 0) {
      mark_drained(config, node);
    }
  }
}

void settle_draining(const Config& config, ClusterStatus& status) {
  note_drained_nodes(config, status);
  const auto still_drains = [&](const Node& node) {
    return status.is_retired(node.id) && !is_absent(status, node) && is_draining(config, node);
  };
  if (status.single_copy_blobs == 0 && std::ranges::any_of(config.nodes_of(Role::storage), still_drains)) {
    status.single_copy_blobs.reset();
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
    const Result<ClusterStatus> status = status_of(config);
    if (status) {
      note_drained_nodes(config, *status);
    }
  }
}

}  // namespace pluck
