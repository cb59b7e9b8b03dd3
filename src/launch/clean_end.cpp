#include "launch/clean_end.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "client/client.h"
#include "client/single_copies.h"
#include "launch/errand.h"

namespace pluck {
namespace {

/// A refill after a lost disk can take days, and goes on after the next start.
constexpr Duration longest_wait = 10s;
constexpr Duration leader_limit = 5s;
constexpr Duration notes_limit = 2s;
constexpr Duration poll_interval = 50ms;

bool is_repairing(const Config& config, const ClusterStatus& status) {
  return std::ranges::any_of(config.nodes_of(Role::storage), [&](const Node& node) {
    const std::optional<Report>& report = status.reports.at(node.id.value);
    return report && report->ready && find_metric(*report, "repairing") == 1;
  });
}

/// The next `up` reads in its host's note whether a run is open, and a cold start how the log ended.
Result<> await_notes(const Config& config) {
  const auto all_have_it = [](const std::map<uint32_t, Report>& reports) {
    return std::ranges::any_of(
        reports, [](const auto& entry) { return find_metric(entry.second, "notes_behind") == 0; });
  };
  PLUCK_TRY((Errand<AskReport, Report>::run(config, Role::trigger, {}, notes_limit, all_have_it)));
  return {};
}

}  // namespace

Result<> mark_clean_end(const Config& config, Duration limit) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config, leader_limit);
  PLUCK_TRY(client);
  const Instant deadline = std::chrono::steady_clock::now() + std::min(limit, longest_wait);
  // Every host may be doing this at once.
  const Duration pause = std::max<Duration>(poll_interval, 5ms * config.nodes_of(Role::storage).size());
  for (;; std::this_thread::sleep_for(pause)) {
    const Result<ClusterStatus> status = (*client)->poll(StatusDetail::brief, [](const Node& node) {
      return node.role == Role::trigger || node.role == Role::storage;
    });
    PLUCK_TRY(status);
    if (!status->leader) {
      return {};
    }
    // The leader is about to log a node that has just been drained, and the next start can then do without
    // it.
    const LogState* state = log_state(*status);
    if (!is_repairing(config, *status) &&
        (state == nullptr || newly_drained(config, *status, *state).empty())) {
      break;
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      spdlog::warn("some saved data still lacks a copy; repair goes on after the next `pluck up`");
      break;
    }
  }
  PLUCK_TRY((*client)->command(MarkCleanEnd{}));
  PLUCK_TRY((*client)->command(MarkCleanEnd{}));
  return await_notes(config);
}

}  // namespace pluck
