#include "monitor/self_trigger_state.h"

#include "core/wording.h"

namespace pluck {

std::optional<SelfTriggerState> self_trigger_state(const ClusterStatus& status, const Config& config) {
  if (!config.self_trigger.is_on()) {
    return std::nullopt;
  }
  const LogState* const log = log_state(status);
  SelfTriggerState state{.has_run = log != nullptr && log->phase == RunPhase::running,
                         .dump_clusters = config.self_trigger.dump_clusters};
  for (const Node& node : config.nodes_of(Role::self_trigger)) {
    const std::optional<Report>& report = status.reports.at(node.id.value);
    const auto metric = [&](std::string_view name) { return find_metric(*report, name).value_or(0); };
    if (report && (state.answering++ == 0 || metric("lag_seconds") < state.lag_s)) {
      state.lag_s = metric("lag_seconds");
      state.skipped_finders = static_cast<uint64_t>(metric("skipped_finders"));
      state.muted_channels = static_cast<uint64_t>(metric("muted_channels"));
      state.burst_clusters = static_cast<uint64_t>(metric("burst_clusters"));
    }
  }
  return state;
}

std::string SelfTriggerState::in_words() const {
  if (answering == 0) {
    return "neither node answers, so no activity is recorded";
  }
  if (!has_run) {
    return "waits for a run that takes triggers";
  }
  std::string text = fmt::format("searching, {:.0f} ms behind", lag_s * 1e3);
  if (skipped_finders > 0) {
    text += fmt::format(", without {}", counted(skipped_finders, "finder"));
  }
  if (muted_channels > 0) {
    text += fmt::format("; {} muted", counted(muted_channels, "channel"));
  }
  if (dump_clusters > 0) {
    text += fmt::format("; {} of a burst's {} clusters", burst_clusters, dump_clusters);
  }
  return text;
}

nlohmann::ordered_json SelfTriggerState::json() const {
  return {{"answering", answering},
          {"lag_s", lag_s},
          {"skipped_finders", skipped_finders},
          {"muted_channels", muted_channels},
          {"burst_clusters", burst_clusters},
          {"text", in_words()}};
}

}  // namespace pluck
