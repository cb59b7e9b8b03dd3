#include "bench/figures.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace pluck {
namespace {

constexpr Duration max_send_lag = 10ms;
constexpr Duration max_backlog_growth = 50ms;
/// At low rates, chance alone moves the backlog by a few decisions.
constexpr double chance_backlog_growth = 10;

double median(std::span<uint64_t> values) {
  std::ranges::sort(values);
  return static_cast<double>(values[values.size() / 2]);
}

}  // namespace

double Figures::per_second(uint64_t amount) const {
  return static_cast<double>(amount) / seconds(std::max(traffic.length, tally.last_saved - tally.origin));
}

uint64_t Figures::unanswered() const {
  return tally.total(&Second::offered) - tally.total(&Second::saved) - tally.total(&Second::refused);
}

double Figures::microseconds_per_decision(Duration time) const {
  return seconds(time) * 1e6 / static_cast<double>(std::max<uint64_t>(tally.total(&Second::offered), 1));
}

bool Figures::generator_limited() const {
  return tally.send_lag.quantile(0.99) > max_send_lag;
}

bool Figures::backlog_is_flat() const {
  std::vector<uint64_t> backlog = tally.backlog();
  backlog.resize(traffic.length / 1s);
  const size_t third = (backlog.size() + 1) / 3;
  if (third == 0) {
    return true;
  }
  const double growth = median(std::span(backlog).last(third)) - median(std::span(backlog).first(third));
  return growth <= std::max(chance_backlog_growth, traffic.rate_hz * seconds(max_backlog_growth));
}

double Figures::peak_saved_rate() const {
  const Range<Duration> peak = traffic.overload_peak();
  const int64_t first = std::chrono::ceil<std::chrono::seconds>(peak.begin).count();
  const int64_t end = std::max(peak.end / 1s, first + 1);
  uint64_t saved = 0;
  for (int64_t second = first; second < std::min(end, std::ssize(tally.series)); ++second) {
    saved += tally.series[second].saved;
  }
  return static_cast<double>(saved) / static_cast<double>(end - first);
}

std::optional<Duration> Figures::recovery_time() const {
  const auto troubled = std::find_if(tally.series.rbegin(), tally.series.rend(), [](const Second& second) {
    return second.refused > 0 || second.waits.quantile(0.99) > sustained_wait;
  });
  const Duration normal_from = 1s * (tally.series.rend() - troubled);
  // A decision without an answer has no wait, so the seconds of a cluster that has died look calm.
  if (normal_from >= traffic.length || unanswered() > 0) {
    return std::nullopt;
  }
  return std::max(normal_from - traffic.overload_peak().end, 0ns);
}

Duration Figures::drain_time() const {
  return std::max(tally.peak_saved - tally.origin - traffic.overload_peak().end, 0ns);
}

std::vector<std::string> Figures::failed_checks() const {
  std::vector<std::string> failed;
  if (unanswered() > 0) {
    failed.push_back(fmt::format("{} decisions had no final answer", unanswered()));
  }
  if (!has_stopped) {
    failed.push_back(fmt::format("run {} has not stopped, and `pluck status` says what it waits for", run));
  }
  if (tally.incomplete > logged.excused) {
    failed.push_back(fmt::format("{} records are incomplete", tally.incomplete - logged.excused));
  }
  if (tally.doubled > 0) {
    failed.push_back(fmt::format("{} decisions that were sent twice became two triggers", tally.doubled));
  }
  if (const uint64_t saved = tally.records(); saved != logged.records) {
    failed.push_back(
        fmt::format("the clients were told of {} records, and the log has {}", saved, logged.records));
  }
  for (const auto& [reason, count] : tally.refusals) {
    if (reason != RefusalReason::busy && reason != RefusalReason::too_late) {
      failed.push_back(fmt::format("{} decisions were refused as {}", count, name_of(reason)));
    }
  }
  if (own_cluster && !outage && !usage.died.empty()) {
    failed.push_back(fmt::format("nodes died: {}", fmt::join(usage.died, ", ")));
  }
  if (verified && !verified->ok()) {
    failed.push_back(fmt::format("verify found {} faults, first: {}", verified->faults.count,
                                 verified->faults.described.front()));
  }
  return failed;
}

std::vector<std::string> Figures::shortfalls() const {
  std::vector<std::string> found = failed_checks();
  if (const uint64_t refused = tally.total(&Second::refused); refused > 0) {
    found.push_back(fmt::format("{} refused ({})", refused, tally.first_refusal));
  }
  for (size_t kind = 0; kind < tally.waits.size(); ++kind) {
    if (judged_waits()[kind].quantile(0.99) > sustained_wait) {
      found.push_back(
          fmt::format("the p99 of {} is over {} ms", trigger_kind_names[kind], sustained_wait / 1ms));
    }
  }
  if (!outage && !backlog_is_flat()) {
    found.emplace_back("the backlog grew");
  }
  return found;
}

}  // namespace pluck
