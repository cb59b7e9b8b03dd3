#include "monitor/recording.h"

#include <fmt/ranges.h>

#include <cmath>
#include <numeric>

#include "monitor/trends.h"
#include "output/text.h"

namespace pluck {
namespace {

using enum Recording::State;

constexpr Duration start_allowance = 30s;
constexpr Duration start_allowance_per_node = 50ms;
constexpr double most_refused_share = 0.01;
constexpr Duration longest_unremarked_lull = 3s;

Recording of_running_run(const ClusterStatus& status, const Config& config) {
  if (status.trigger->busy) {
    return {nothing, "Not taking triggers: all modules are busy"};
  }
  if (are_all_excluded(*log_state(status), config)) {
    return {nothing, "Recording no samples: all links are excluded"};
  }
  const std::optional<double> lull = find_trend(status, config, unsaved_metric);
  if (!lull) {
    return {unknown, "The run is running, but only the monitor node could tell at what rate"};
  }
  const RecentRefusals refusals = RecentRefusals(status, config).while_running();
  const RunCounts& counts = log_state(status)->counts;
  // A lone trigger that came since the last poll is merely on its way.
  const bool do_some_wait =
      counts.accepted > counts.saved + (find_trend(status, config, unaccepted_metric) == 0 ? 1 : 0);
  const bool is_usual = counts.saved > 0 && !do_some_wait && !refusals.matter() &&
                        lull < find_trend(status, config, usual_lull_metric);
  const double saved_hz = find_trend(status, config, saved_rate_metric).value_or(0);
  if (!is_usual && (saved_hz == 0 || *lull >= seconds(longest_unremarked_lull))) {
    std::string why = "no decisions are coming";
    if (refusals.matter()) {
      why = refusals.in_words();
    } else if (do_some_wait) {
      why = "accepted triggers wait to be saved";
    }
    return {nothing,
            *lull < seconds(longest_unremarked_lull)
                ? "Waiting for the first records"
                : fmt::format("Nothing recorded for {}: {}", length_in_words(from_seconds(*lull)), why)};
  }
  if (refusals.matter()) {
    return {partly, "Recording only a part: " + refusals.in_words()};
  }
  if (const std::optional<std::string> fall = describe_fall(status, config)) {
    return {partly, "Recording little: " + *fall};
  }
  if (const double count = find_trend(status, config, incomplete_metric).value_or(0); count > 0) {
    return {partly, fmt::format("Recording with gaps: {:.0f} of the records of the last {:g} s lack samples",
                                count, seconds(recent_span))};
  }
  return {recording, "Recording"};
}

}  // namespace

std::optional<std::string> describe_fall(const ClusterStatus& status, const Config& config) {
  if (const std::optional<double> usual = find_trend(status, config, fallen_rate_metric)) {
    return fmt::format("decisions come at under a tenth of this run's usual {:.0f} Hz", *usual);
  }
  return std::nullopt;
}

bool are_all_excluded(const LogState& state, const Config& config) {
  RangeSet<LinkId> links;
  links.add({LinkId{0}, LinkId{config.detector.links()}});
  return (links - state.excluded).empty();
}

bool was_just_started(const ClusterStatus& status, const Config& config) {
  std::optional<double> oldest;
  for (const std::optional<Report>& report : status.reports) {
    oldest = report ? std::max(oldest, find_metric(*report, age_metric)) : oldest;
  }
  return oldest && *oldest < seconds(start_allowance + start_allowance_per_node * config.nodes.size());
}

bool is_starting(const ClusterStatus& status, const Config& config) {
  const LogState* const state = log_state(status);
  const bool is_at_work = status.leader && status.not_answering.empty() && status.not_ready.empty();
  // The monitor's word counts only if the other answers cannot be from before the start's end.
  const std::optional<double> since_end = find_trend(status, config, since_start_metric);
  const bool has_ended = find_trend(status, config, starting_metric) == 0 &&
                         (!since_end || *since_end >= seconds(status.during.size()));
  return was_just_started(status, config) && !is_at_work &&
         (state == nullptr || state->phase == RunPhase::stopped) &&
         !(status.trigger && status.trigger->unknown_end) && !has_ended;
}

RecentRefusals::RecentRefusals(const ClusterStatus& status, const Config& config)
    : accepted(find_trend(status, config, accepted_metric).value_or(0)) {
  for (size_t place = 0; status.leader && place < std::min(status.trigger->refusals.size(), refusal_reasons);
       ++place) {
    const auto reason = static_cast<RefusalReason>(place);
    if (const double count = find_trend(status, config, refused_metric_for(reason)).value_or(0); count > 0) {
      parts.push_back({reason, count, status.trigger->refusals[place].detail});
    }
  }
  std::ranges::stable_sort(parts, std::greater(), &Part::count);
}

RecentRefusals RecentRefusals::while_running() const {
  RecentRefusals left = *this;
  std::erase_if(left.parts, [](const Part& part) {
    return part.reason == RefusalReason::no_run || part.reason == RefusalReason::paused;
  });
  return left;
}

double RecentRefusals::count() const {
  return std::transform_reduce(parts.begin(), parts.end(), 0.0, std::plus(), std::mem_fn(&Part::count));
}

bool RecentRefusals::matter() const {
  return share() > most_refused_share;
}

std::string RecentRefusals::in_words() const {
  std::vector<std::string> counts;
  std::ranges::transform(parts, std::back_inserter(counts), [](const Part& part) {
    return fmt::format("{:.0f} {}", part.count, name_of(part.reason));
  });
  return fmt::format("{:.0f}% of the decisions of the last {:g} s were refused ({})",
                     std::floor(100 * share()), seconds(recent_span), fmt::join(counts, ", "));
}

std::string_view name_of(Recording::State state) {
  constexpr auto names = std::to_array<std::string_view>(
      {"recording", "partly", "nothing", "paused", "stopped", "starting", "unknown"});
  return names.at(static_cast<size_t>(state));
}

Recording find_recording(const ClusterStatus& status, const Config& config) {
  if (is_starting(status, config)) {
    return {starting,
            fmt::format("Not recording: the cluster is starting, and {} of its nodes are not ready yet",
                        status.not_answering.size() + status.not_ready.size())};
  }
  const LogState* const state = log_state(status);
  if (is_lead_unknown(status, config) || is_leader_unheard(status, config)) {
    return {unknown, "Whether anything is recorded is not known: no leader answers"};
  }
  if (!status.leader || state == nullptr) {
    return {nothing, "Not recording: no trigger node leads"};
  }
  if (state->phase == RunPhase::running) {
    return of_running_run(status, config);
  }
  return {
      state->phase == RunPhase::paused ? paused : stopped,
      fmt::format("Not recording: {}{}",
                  state->run == RunNumber{0} ? "no run has been started"
                                             : fmt::format("run {} is {}", state->run, name_of(state->phase)),
                  RecentRefusals(status, config).parts.empty() ? "" : ", and decisions are being refused")};
}

}  // namespace pluck
