#include "monitor/overview.h"

#include <cmath>

#include "log/reserve.h"
#include "log/volumes.h"
#include "monitor/alarms.h"
#include "monitor/archive_lag.h"
#include "monitor/recording.h"
#include "monitor/self_trigger_state.h"
#include "output/dump_report.h"
#include "output/idle_nodes.h"
#include "output/json.h"
#include "output/type_report.h"

namespace pluck {
namespace {

using Json = nlohmann::json;

/// Shortens the text of long lists.
double rounded(double value) {
  return std::round(value * 1000) / 1000;
}

Json run_json(const LogState* state) {
  if (state == nullptr) {
    return nullptr;
  }
  const RunCounts& counts = state->counts;
  Json offsets = Json::array();
  for (const RunsOffset& each : state->clock_offsets) {
    offsets.push_back({{"first_run", each.first_run.value}, {"ns", each.offset.count()}});
  }
  const uint64_t moves = uint64_t{length_of(whole_runs_in(state->volumes.archived))} +
                         length_of(state->released) + length_of(state->archived);
  return {
      {"number", state->run.value},     {"phase", name_of(state->phase)},      {"accepted", counts.accepted},
      {"saved", counts.saved},          {"incomplete", counts.incomplete},     {"refused", counts.refused},
      {"next", next_run(*state).value}, {"clock_offsets", std::move(offsets)}, {"moves", moves}};
}

Json leader_json(const ClusterStatus& status, const Config& config) {
  if (!status.leader) {
    return nullptr;
  }
  return {{"name", config.node(*status.leader).name},
          {"backlog_bytes", status.trigger->backlog_bytes},
          {"dead_s", seconds(status.trigger->dead_time)}};
}

/// Of a time in which no leader was heard, a rate is known only if a standby has counted something.
Json activity_json(const Activity& activity) {
  const std::optional<double> dead = activity.dead_ratio();
  const auto rate = [&](uint64_t count) {
    return dead || count > 0 ? Json(rounded(activity.rate(count))) : Json();
  };
  return {{"accepted_hz", rate(activity.counts.accepted)},
          {"saved_hz", rate(activity.counts.saved)},
          {"refused_hz", rate(activity.counts.refused)},
          {"dead_ratio", dead ? Json(rounded(*dead)) : Json()}};
}

Json recent_json(const Activity& recent) {
  Json json = activity_json(recent);
  json["length_s"] = seconds(recent.length);
  json["bytes_per_s"] = recent.rate(recent.counts.bytes_fetched);
  json["wait_p50_s"] = recent.wait_quantile(0.5);
  json["wait_p99_s"] = recent.wait_quantile(0.99);
  json["waits"] = Json::array();
  for (size_t bucket = 0; bucket < recent.waits.size(); ++bucket) {
    json["waits"].push_back({{"limit_s", wait_limit_seconds(bucket)}, {"count", recent.waits[bucket]}});
  }
  return json;
}

Json history_json(const std::deque<HistoryPoint>& history) {
  Json points = Json::array();
  for (const HistoryPoint& point : history) {
    points.push_back(activity_json(point.activity));
    points.back()["age_s"] = rounded(seconds(history.back().at - point.at));
  }
  return points;
}

uint64_t excluded_links(const ClusterStatus& status, LinkRange links) {
  const LogState* const state = log_state(status);
  return state != nullptr ? length_of(state->excluded & RangeSet<LinkId>{{links}}) : 0;
}

std::string_view module_state(const ClusterStatus& status, ModuleId id, const Geometry& detector) {
  const ModuleStatus& module = status.trigger->modules[id.value];
  if (excluded_links(status, detector.links_of(id)) == detector.links_per_module) {
    return "excluded";
  }
  if (!module.reachable) {
    return "unreachable";
  }
  if (module.busy || status.trigger->busy) {
    return "busy";
  }
  return module.stalled ? "stalled" : "live";
}

Json modules_json(const ClusterStatus& status, const Activity& recent, const Geometry& detector) {
  Json modules = Json::array();
  for (ModuleId id; status.leader && id.value < status.trigger->modules.size(); ++id) {
    const ModuleStatus& module = status.trigger->modules[id.value];
    const auto rate = [&](const std::vector<uint64_t>& counts) {
      return rounded(recent.rate(id.value < counts.size() ? counts[id.value] : 0));
    };
    modules.push_back({{"state", module_state(status, id, detector)},
                       {"excluded_links", excluded_links(status, detector.links_of(id))},
                       {"triggers_hz", rate(recent.module_triggers)},
                       {"bytes_per_s", rate(recent.module_bytes)},
                       {"margin_s", rounded(seconds(module.margin))},
                       {"hold_used", rounded(module.hold_used)}});
  }
  return modules;
}

std::string_view node_state(const ClusterStatus& status, const Node& node) {
  const std::optional<Report>& report = status.reports.at(node.id.value);
  if (status.is_retired(node.id)) {
    return is_called_spare(node) ? "spare" : "retired";
  }
  if (!report) {
    return "silent";
  }
  if (!report->ready) {
    return "unready";
  }
  if (!report->alarms.empty()) {
    return "alarm";
  }
  return node.id == status.leader ? "leader" : "ready";
}

Json roles_json(const ClusterStatus& status, const Config& config) {
  Json roles = Json::array();
  for (const Role role : {Role::trigger, Role::etcd, Role::builder, Role::storage, Role::archiver,
                          Role::readout, Role::finder, Role::self_trigger}) {
    Json states = Json::array();
    for (const Node& node : config.nodes_of(role)) {
      states.push_back(node_state(status, node));
    }
    if (!states.empty()) {
      roles.push_back({{"name", name_of(role)}, {"states", std::move(states)}});
    }
  }
  return roles;
}

Json disks_json(const ClusterStatus& status, const Trends& trends, const Config& config) {
  Json disks = Json::array();
  for (const Node& node : config.nodes_of(Role::storage)) {
    const Report report = status.reports.at(node.id.value).value_or(Report{});
    disks.push_back({{"name", node.name},
                     {"stored_bytes", find_metric(report, "stored_bytes")},
                     {"free_bytes", find_metric(report, "free_bytes")},
                     {"until_full_s", trends.seconds_until_full(StorageId{node.index})}});
  }
  return disks;
}

}  // namespace

Json alarms_json(std::span<const Alarm> alarms) {
  Json list = Json::array();
  for (const Alarm& alarm : alarms) {
    Json related = Json::array();
    for (const Alarm& other : alarm.related) {
      related.push_back({{"kind", other.kind->name}, {"text", other.text}});
    }
    list.push_back({{"kind", alarm.kind->name},
                    {"severity", name_of(alarm.severity)},
                    {"text", alarm.text},
                    {"advice", alarm.advice},
                    {"related", std::move(related)}});
  }
  return list;
}

Json refusals_json(const ClusterStatus& status, const Config& config) {
  Json list = Json::array();
  for (const auto& [reason, count, detail] : RecentRefusals(status, config).parts) {
    list.push_back({{"reason", name_of(reason)}, {"count", std::llround(count)}, {"detail", detail}});
  }
  return list;
}

Json overview_json(const ClusterStatus& status, const Trends& trends, const Config& config) {
  const Activity recent = trends.recent();
  const std::optional<SelfTriggerState> self_trigger = self_trigger_state(status, config);
  const std::optional<ArchiveLag> lag = archive_lag(status, config);
  const Recording recording = find_recording(status, config);
  return {{"recording", {{"state", name_of(recording.state)}, {"text", recording.text}}},
          {"refusals", refusals_json(status, config)},
          {"types", types_json(status.leader ? status.trigger->types : std::span<const TypeCounts>())},
          {"buffer_s", seconds(config.buffer)},
          {"clock_offset_ns", config.links.clock_offset.count()},
          {"links_per_module", config.detector.links_per_module},
          {"run", run_json(log_state(status))},
          {"leader", leader_json(status, config)},
          {"is_leader_unheard", is_leader_unheard(status, config)},
          {"alarms", alarms_json(find_alarms(status, config))},
          {"recent", recent_json(recent)},
          {"history", history_json(trends.history())},
          {"modules", modules_json(status, recent, config.detector)},
          {"roles", roles_json(status, config)},
          {"disks", disks_json(status, trends, config)},
          {"self_trigger", self_trigger ? Json(self_trigger->json()) : Json()},
          {"archive", lag ? Json(lag->json()) : Json()},
          {"dumps", dumps_json(status.trigger, status.during.end)},
          {"dump_room", dump_room_json(status.trigger)},
          {"single_copy_blobs", status.single_copy_blobs}};
}

}  // namespace pluck
