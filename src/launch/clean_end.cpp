#include "launch/clean_end.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "client/client.h"
#include "launch/draining.h"
#include "launch/errand.h"

namespace pluck {
namespace {

/// A refill after a lost disk can take days, and goes on after the next start.
constexpr Duration longest_wait = 10s;
constexpr Duration leader_limit = 5s;
constexpr Duration bookmark_limit = 2s;
constexpr Duration poll_interval = 50ms;

bool is_repairing(const Config& config, const ClusterStatus& status) {
  return std::ranges::any_of(config.nodes_of(Role::storage), [&](const Node& node) {
    const std::optional<Report>& report = status.reports.at(node.id.value);
    return report && report->ready && find_metric(*report, "repairing") == 1;
  });
}

/// Without such a bookmark, folders that are then emptied or restored would pass for lost ones.
Result<> await_bookmark(const Config& config) {
  const auto one_has_it = [](const std::map<uint32_t, Report>& reports) {
    return std::ranges::any_of(
        reports, [](const auto& entry) { return find_metric(entry.second, "end_bookmarked") == 1; });
  };
  PLUCK_TRY((Errand<AskReport, Report>::run(config, Role::storage, {}, bookmark_limit, one_has_it)));
  return {};
}

}  // namespace

Result<> mark_clean_end(const Config& config, Duration limit) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config, leader_limit);
  PLUCK_TRY(client);
  const Instant deadline = std::chrono::steady_clock::now() + std::min(limit, longest_wait);
  for (;; std::this_thread::sleep_for(poll_interval)) {
    const Result<ClusterStatus> status = (*client)->status();
    PLUCK_TRY(status);
    if (!status->leader) {
      return {};
    }
    if (!is_repairing(config, *status)) {
      note_drained_nodes(config, *status);
      break;
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      spdlog::warn("some saved data still lacks a copy; repair goes on after the next `pluck up`");
      break;
    }
  }
  PLUCK_TRY((*client)->command(MarkCleanEnd{}));
  PLUCK_TRY((*client)->command(MarkCleanEnd{}));
  return await_bookmark(config);
}

}  // namespace pluck
