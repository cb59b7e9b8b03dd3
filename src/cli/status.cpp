// pluck status
#include <fmt/ranges.h>

#include <cmath>
#include <set>

#include "blob/storage_racks.h"
#include "cli/command_line.h"
#include "client/client.h"
#include "client/single_copies.h"
#include "config/in_force.h"
#include "core/wording.h"
#include "launch/census.h"
#include "log/archive_places.h"
#include "monitor/alarms.h"
#include "monitor/archive_lag.h"
#include "monitor/overview.h"
#include "monitor/recording.h"
#include "monitor/self_trigger_state.h"
#include "output/dump_report.h"
#include "output/idle_nodes.h"
#include "output/json.h"
#include "output/text.h"
#include "output/type_report.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;
/// How the file differs from the configuration in force.
using Edits = std::optional<std::string>;

std::vector<std::string> names_of(const std::vector<NodeId>& nodes, const Config& config) {
  std::vector<std::string> names;
  std::ranges::transform(nodes, std::back_inserter(names),
                         [&](NodeId node) { return config.node(node).name; });
  return names;
}

/// The nodes that the cluster does without: the spares and those of no installed module, or else the rest.
std::vector<std::string> names_of_idle(const ClusterStatus& status, const Config& config, bool are_spare) {
  std::vector<NodeId> nodes = status.retired;
  std::erase_if(nodes, [&](NodeId id) { return is_called_spare(config.node(id)) != are_spare; });
  return names_of(nodes, config);
}

/// The longest of the storage nodes' forecasts, in seconds. Nothing if one that works has none.
std::optional<double> time_left(const ClusterStatus& status, const Config& config, std::string_view metric) {
  std::optional<double> longest;
  for (const Node& node : config.nodes_of(Role::storage)) {
    const std::optional<Report>& report = status.reports.at(node.id.value);
    if (report && report->ready && !status.is_retired(node.id)) {
      const std::optional<double> left = find_metric(*report, metric);
      if (!left) {
        return std::nullopt;
      }
      longest = std::max(longest, left);
    }
  }
  return longest;
}

std::string roughly(double time_s) {
  if (time_s < 120) {
    return fmt::format("about {:.0f} s", std::ceil(time_s));
  }
  return time_s < 7200 ? fmt::format("about {:.0f} min", time_s / 60)
                       : fmt::format("about {:.0f} h", time_s / 3600);
}

/// What is not known is null.
void print_json(const ClusterStatus& status, const Config& config, const Edits& edits,
                const Residents& residents) {
  Json json;
  const LogState* const state = log_state(status);
  json["run"] = state != nullptr && state->run != RunNumber{0} ? Json(state->run.value) : Json();
  json["phase"] = state != nullptr ? Json(name_of(state->phase)) : Json();
  for (const auto& [name, count] : {std::pair("accepted", &RunCounts::accepted),
                                    {"saved", &RunCounts::saved},
                                    {"incomplete", &RunCounts::incomplete},
                                    {"refused", &RunCounts::refused},
                                    {"bytes_fetched", &RunCounts::bytes_fetched}}) {
    json[name] = state != nullptr ? Json(state->counts.*count) : Json();
  }
  json["recording"] = name_of(find_recording(status, config).state);
  json["recent_refusals"] = refusals_json(status, config);
  json["types"] = status.leader ? types_json(status.trigger->types) : Json();
  json["archived"] = state != nullptr ? Json(archived_records(*state)) : Json();
  const std::optional<ArchiveLag> lag = archive_lag(status, config);
  json["archive"] = lag ? lag->json() : Json();
  json["until_full_s"] = seconds_until_full(status, config);
  json["single_copy_blobs"] = status.single_copy_blobs;
  const std::optional<SelfTriggerState> self_trigger = self_trigger_state(status, config);
  json["dumps"] = dumps_json(status.trigger, status.during.end);
  json["dump_room"] = dump_room_json(status.trigger);
  json["self_trigger"] = self_trigger ? self_trigger->json() : Json();
  json["single_rack_blobs"] = count_single_rack_blobs(config, status);
  json["repair_left_s"] = time_left(status, config, "repair_left_seconds");
  json["scrub_left_s"] = time_left(status, config, "scrub_left_seconds");
  json["leader"] = status.leader ? Json(config.node(*status.leader).name) : Json();
  json["epoch"] = status.trigger ? Json(status.trigger->epoch.value) : Json();
  json["activity"] = status.trigger ? Json(status.trigger->activity) : Json();
  json["busy"] = status.leader && status.trigger->busy ? Json(name_of(*status.trigger->busy)) : Json();
  json["backlog_bytes"] = status.leader ? Json(status.trigger->backlog_bytes) : Json();
  json["slowest_hosts"] = Json::array();
  for (const HostPace& pace : status.leader ? status.trigger->slowest.hosts : std::span<const HostPace>()) {
    json["slowest_hosts"].push_back({{"host", pace.host},
                                     {"part_s", seconds(pace.part_time)},
                                     {"typical_part_s", seconds(status.trigger->slowest.typical_part_time)},
                                     {"slow_for_s", seconds(pace.slow_for)}});
  }
  json["not_answering"] = names_of(status.not_answering, config);
  json["not_ready"] = names_of(status.not_ready, config);
  json["retired"] = names_of_idle(status, config, false);
  json["spare"] = names_of_idle(status, config, true);
  json["installed"] =
      state != nullptr ? Json(list_ranges(config.detector.modules_but(state->uninstalled))) : Json();
  json["format"] = state != nullptr ? Json(state->version) : Json();
  json["versions"] = count_versions(residents);
  json["stale"] = names_of_stale(config, residents);
  json["file_differs"] = edits ? Json(*edits) : Json();
  json["alarms"] = Json::array();
  const std::vector<Alarm> alarms = find_alarms(status, config);
  std::ranges::transform(alarms, std::back_inserter(json["alarms"]), &Alarm::text);
  json["alarm_details"] = alarms_json(alarms);
  std::set<std::string_view> kinds;
  for (const Alarm* alarm : with_related(alarms)) {
    kinds.insert(alarm->kind->name);
  }
  json["alarm_kinds"] = kinds;
  fmt::print("{}\n", json_text(json));
}

void print_row(std::string_view label, std::string_view text) {
  fmt::print("{:<15}{}\n", label, text);
}

void print_run(const LogState* state) {
  if (state == nullptr || state->run == RunNumber{0}) {
    print_row("Run", state == nullptr ? "not known" : "none has been started");
    return;
  }
  const RunCounts& counts = state->counts;
  print_row("Run", fmt::format("{}, {}", state->run, name_of(state->phase)));
  print_row("Triggers", fmt::format("{} accepted, {} saved ({} incomplete), {} refused", counts.accepted,
                                    counts.saved, counts.incomplete, counts.refused));
  print_row("Fetched", fmt::format("{:.1f} MB", megabytes(counts.bytes_fetched)));
}

void print_nodes(const ClusterStatus& status, const Config& config) {
  std::vector<std::string> counts;
  for (const Role role : {Role::readout, Role::trigger, Role::etcd, Role::builder, Role::storage,
                          Role::monitor, Role::archiver, Role::finder, Role::self_trigger}) {
    const std::span<const Node> nodes = config.nodes_of(role);
    const auto ready = std::ranges::count_if(nodes, [&](const Node& node) {
      const std::optional<Report>& report = status.reports.at(node.id.value);
      return report && report->ready;
    });
    if (!nodes.empty()) {
      counts.push_back(fmt::format("{} {}/{}", name_of(role), ready, nodes.size()));
    }
  }
  print_row("Nodes ready", fmt::to_string(fmt::join(counts, ", ")));
}

void print_slowest(const SlowestHosts& slowest) {
  std::vector<std::string> hosts;
  std::ranges::transform(slowest.hosts, std::back_inserter(hosts), [](const HostPace& pace) {
    return fmt::format("{} {}", pace.host, pace.part_time / 1ms);
  });
  if (!hosts.empty()) {
    print_row("Slowest hosts", fmt::format("{} ms to fetch and store; typical {} ms", fmt::join(hosts, ", "),
                                           slowest.typical_part_time / 1ms));
  }
}

/// One type says no more than the run's counts.
void print_types(std::span<const TypeCounts> types) {
  if (types.size() > 1 ||
      (types.size() == 1 && (types[0].prescale > 1 || types[0].prescaled > 0 || types[0].kept_bytes))) {
    print_row("Types", "since this leader took over");
    for (const TypeCounts& counts : types) {
      print_row("", in_words(counts));
    }
  }
}

/// Neighbours with the same advice share it.
void print_alarms(std::span<const Alarm> alarms) {
  print_row("Alarms", alarms.empty() ? "none" : fmt::to_string(alarms.size()));
  for (size_t i = 0; i < alarms.size(); ++i) {
    const Alarm& alarm = alarms[i];
    print_row(fmt::format("  {}", name_of(alarm.severity)),
              fmt::format("{} [{}]", alarm.text, alarm.kind->name));
    for (const Alarm& related : alarm.related) {
      print_row("", fmt::format("  also: {} [{}]", related.text, related.kind->name));
    }
    if (i + 1 == alarms.size() || alarms[i + 1].advice != alarm.advice) {
      print_row("", alarm.advice);
    }
  }
}

void print_readable(const ClusterStatus& status, const Config& config, const Edits& edits,
                    const Residents& residents) {
  print_run(log_state(status));
  print_row("Data taking", find_recording(status, config).text);
  if (status.leader) {
    const TriggerStatus& leader = *status.trigger;
    print_row("Leader", fmt::format("{}, epoch {}", config.node(*status.leader).name, leader.epoch));
    print_row("Backlog", fmt::format("{:.1f} MB{}", megabytes(leader.backlog_bytes),
                                     leader.busy ? fmt::format(", busy ({})", name_of(*leader.busy)) : ""));
    print_slowest(leader.slowest);
    print_types(leader.types);
  } else {
    print_row("Leader", status.trigger ? "none: " + status.trigger->activity : "none");
  }
  if (const std::optional<SelfTriggerState> self_trigger = self_trigger_state(status, config)) {
    print_row("Self-trigger", self_trigger->in_words());
  }
  if (const std::optional<ArchiveLag> lag = archive_lag(status, config)) {
    print_row("Archive",
              fmt::format("{} of this run; {}", counted(archived_records(*log_state(status)), "record"),
                          lag->in_words()));
  }
  if (const std::optional<double> left = seconds_until_full(status, config)) {
    print_row("Disks", fmt::format("the first is full in {}, unless something is freed", roughly(*left)));
  }
  for (const DumpReport& dump : report_dumps(status.trigger, status.during.end)) {
    print_row("Unsaved", fmt::format("{}: {}", dump.name(), dump.in_words()));
  }
  if (status.trigger && status.trigger->dump_room) {
    print_row("Next dump", in_words(*status.trigger->dump_room));
  }
  print_row("Single copies",
            status.single_copy_blobs ? fmt::to_string(*status.single_copy_blobs) : "not known");
  if (StorageRacks(config).matter()) {
    const std::optional<uint64_t> count = count_single_rack_blobs(config, status);
    print_row("In one rack", count ? fmt::to_string(*count) : "not known");
  }
  if (status.single_copy_blobs.value_or(0) > 0) {
    const std::optional<double> left = time_left(status, config, "repair_left_seconds");
    print_row("Repair", left ? "ends in " + roughly(*left) : "no copy is being made at present");
  }
  if (const std::optional<double> left = time_left(status, config, "scrub_left_seconds")) {
    print_row("Scrub", "this round ends in " + roughly(*left));
  }
  print_nodes(status, config);
  if (const std::vector<std::string> names = names_of_idle(status, config, false); !names.empty()) {
    print_row("Retired", fmt::to_string(fmt::join(names, ", ")));
  }
  if (const std::vector<std::string> names = names_of_idle(status, config, true); !names.empty()) {
    constexpr size_t max_named = 12;
    print_row("Spare", some_of(names, max_named));
  }
  if (const LogState* state = log_state(status); state != nullptr && !state->uninstalled.empty()) {
    print_row("Installed", "modules " + list_ranges(config.detector.modules_but(state->uninstalled)));
  }
  if (const LogState* state = log_state(status); !residents.empty()) {
    print_row("Version", describe_versions(residents) +
                             (state != nullptr ? fmt::format("; format {}", state->version) : ""));
  }
  if (const std::optional<std::string> stale = describe_stale(config, residents)) {
    print_row("Stale", *stale);
  }
  if (edits) {
    print_row("Configuration", *edits);
  }
  print_alarms(find_alarms(status, config));
}

Result<> show_status(const Config& config, const std::filesystem::path& file, bool json) {
  const Result<ClusterStatus> status = Client::connect(config).and_then(&Client::status);
  PLUCK_TRY(status);
  (json ? print_json : print_readable)(*status, config,
                                       describe_edits(config, file, status->leader.has_value()),
                                       residents_of(config, *status, file));
  if (std::ranges::none_of(status->reports, &std::optional<Report>::has_value)) {
    return status->refusal ? tl::unexpected(*status->refusal)
                           : failure("no node answers; is the cluster up? `pluck up` starts it");
  }
  if (status->refusal) {
    fmt::print(stderr, "pluck: {}\n", status->refusal->message);
  }
  return {};
}

void describe(CommandLine& line) {
  auto json = std::make_shared<bool>();
  line.add("status", "Show the run, the leader, silent nodes and alarms",
           [json, &line](const Config& config) { return show_status(config, line.config_file(), *json); })
      .add_flag("--json", *json, "Print one JSON object");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
