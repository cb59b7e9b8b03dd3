#include "monitor/waiting_runs.h"

#include "client/client.h"
#include "client/run_list.h"
#include "log/volumes.h"
#include "monitor/archive_lag.h"

namespace pluck {
namespace {

constexpr Duration patience = 5s;
constexpr uint32_t runs_at_once = 256;

struct Abandoned {};

}  // namespace

WaitingRuns::WaitingRuns(const Config& config) : config_(config) {
  if (config.archive.is_on()) {
    thread_ = std::jthread([this](const std::stop_token& stop) { look_up(stop); });
  }
}

void WaitingRuns::add(const ClusterStatus& status) {
  const LogState* const state = log_state(status);
  if (!config_.archive.is_on() || state == nullptr || state->lineage.eras.empty()) {
    return;
  }
  const RangeSet<RunNumber> waiting = uncut_runs(*state);
  const std::lock_guard lock(mutex_);
  const bool is_same_era = std::exchange(era_, state->lineage.beginning()) == state->lineage.beginning();
  std::erase_if(known_, [&](const auto& run) { return !is_same_era || !waiting.contains(run.first); });
  RangeSet<RunNumber> known;
  for (const auto& [number, run] : known_) {
    known.add({number, number + 1});
  }
  unknown_ = waiting - known;
  changed_.notify_all();
}

/// What fails is tried again after the next poll.
void WaitingRuns::look_up(const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_); changed_.wait(lock, stop, [this] { return !unknown_.empty(); });) {
    const RunNumber first = unknown_.ranges.front().begin;
    const Range<RunNumber> runs = unknown_.ranges.front() & Range<RunNumber>{first, first + runs_at_once};
    const LogPosition era = era_;
    lock.unlock();
    std::vector<RunSummary> found;
    try {
      if (const Result<std::unique_ptr<Client>> client = Client::connect(config_, patience)) {
        (*client)->while_waiting([&] { stop.stop_requested() ? throw Abandoned{} : void(); });
        found = list_runs(**client, runs).value_or(found);
      }
    } catch (const Abandoned&) {
      return;
    }
    lock.lock();
    unknown_.remove(runs);
    for (const RunSummary& run : era == era_ ? found : std::span<const RunSummary>()) {
      known_[run.run] = {run.started_at, run.samples == RunSummary::Samples::stored ? run.bytes : 0};
    }
  }
}

std::vector<Metric> WaitingRuns::metrics(DetectorTime now) const {
  const std::lock_guard lock(mutex_);
  if (known_.empty()) {
    return {};
  }
  DetectorTime oldest = now;
  uint64_t bytes = 0;
  for (const auto& [number, run] : known_) {
    oldest = std::min(oldest, run.started_at.value_or(oldest));
    bytes += run.bytes;
  }
  return {{std::string(waiting_runs_age_metric), seconds(now - oldest)},
          {std::string(waiting_runs_bytes_metric), static_cast<double>(bytes)}};
}

}  // namespace pluck
