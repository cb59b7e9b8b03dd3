#include "monitor/archive_lag.h"

#include "core/wording.h"
#include "log/unfinished.h"
#include "log/volumes.h"
#include "monitor/trends.h"

namespace pluck {

std::string ArchiveLag::in_words() const {
  std::string text = bytes == 0 && runs == 0 && all_volumes() == 0
                         ? "nothing waits"
                         : fmt::format("{:.1f} MB of the last {:.0f} s wait", megabytes(bytes), seconds(age));
  if (runs > 0) {
    text += fmt::format(", with {}", counted(runs, "earlier run"));
  }
  return room ? fmt::format("{}; the folders have room for {:.1f} GB", text, *room / 1e9) : text;
}

nlohmann::ordered_json ArchiveLag::json() const {
  return {{"lag_s", seconds(age)},
          {"waiting_bytes", bytes},
          {"waiting_volumes", all_volumes()},
          {"waiting_runs", runs},
          {"free_bytes", room}};
}

std::optional<ArchiveLag> archive_lag(const ClusterStatus& status, const Config& config) {
  const LogState* const state = log_state(status);
  if (!config.archive.is_on() || state == nullptr) {
    return std::nullopt;
  }
  ArchiveLag lag{.runs = length_of(uncut_runs(*state))};
  if (lag.runs > 0) {
    lag.bytes = static_cast<uint64_t>(find_trend(status, config, waiting_runs_bytes_metric).value_or(0));
    lag.age = from_seconds(find_trend(status, config, waiting_runs_age_metric).value_or(0));
  }
  for (const Unfinished unfinished(*state); const LoggedVolume& volume : unfinished.volumes) {
    (is_dump_volume(number_of(volume.id)) ? lag.dump_volumes : lag.volumes) += volume.is_cut() ? 1 : 0;
    lag.bytes += volume.bytes;
    lag.age = std::max<Duration>(lag.age, status.during.end + state->run_clock_lead - volume.opened_at);
  }
  for (const Node& node : config.nodes_of(Role::archiver)) {
    const Report report = status.reports.at(node.id.value).value_or(Report{});
    lag.fit += find_metric(report, "fit") == 1 ? 1 : 0;
    if (const std::optional<double> room = find_metric(report, "free_bytes")) {
      lag.room = std::min(*room, lag.room.value_or(*room));
    }
  }
  return lag;
}

std::optional<double> seconds_until_full(const ClusterStatus& status, const Config& config) {
  return find_trend(status, config, until_full_metric);
}

}  // namespace pluck
