#include "monitor/metrics.h"

#include <prometheus/text_serializer.h>

#include <limits>
#include <map>

#include "log/archive_places.h"
#include "monitor/alarms.h"
#include "monitor/archive_lag.h"
#include "monitor/trends.h"
#include "output/dump_report.h"
#include "output/text.h"

namespace pluck {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;
using prometheus::MetricType;

class Families {
 public:
  /// A counter if its name ends in `_total`, and otherwise a gauge.
  template <class Number>
  void add(const std::string& name, std::string_view help, Number value, Labels labels = {}) {
    const MetricType type = name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
    const auto number = static_cast<double>(value);
    family(name, help, type)
        .metric.push_back({.label = std::move(labels), .counter = {number}, .gauge = {number}});
  }

  prometheus::MetricFamily& family(const std::string& name, std::string_view help, MetricType type) {
    const auto [place, is_new] = places_.try_emplace(name, families_.size());
    if (is_new) {
      families_.push_back({"pluck_" + name, std::string(help), type});
    }
    return families_[place->second];
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string, size_t> places_;
};

void add_alarms(Families& out, const std::vector<Alarm>& alarms) {
  const std::vector<const Alarm*> all = with_related(alarms);
  for (const AlarmKind& kind : alarm_kinds()) {
    out.add("alarm", "1 while an alarm of this kind is raised.",
            std::ranges::count(all, &kind, &Alarm::kind) > 0,
            {{"kind", std::string(kind.name)}, {"severity", std::string(name_of(kind.severity))}});
    if (const auto cause = std::ranges::find(alarms, &kind, &Alarm::kind); cause != alarms.end()) {
      out.add("cause", "1 for each kind of alarm that follows from no other.", 1,
              {{"kind", std::string(kind.name)}, {"severity", std::string(name_of(cause->severity))}});
    }
  }
}

void add_run(Families& out, const LogState& state) {
  out.add("run", "The number of the latest run.", state.run.value);
  for (const RunPhase phase : {RunPhase::stopped, RunPhase::running, RunPhase::paused, RunPhase::stopping}) {
    out.add("run_phase", "1 for the phase of the latest run.", phase == state.phase,
            {{"phase", std::string(name_of(phase))}});
  }
  out.add("triggers_accepted_total", "Triggers accepted in the latest run.", state.counts.accepted);
  out.add("triggers_refused_total", "Decisions refused in the latest run.", state.counts.refused);
  out.add("records_saved_total", "Records saved in the latest run.", state.counts.saved);
  out.add("records_incomplete_total", "Records saved with gaps in the latest run.", state.counts.incomplete);
  out.add("records_archived_total", "Records of the latest run that are in both folders of an archive.",
          archived_records(state));
  out.add("fetched_bytes_total", "Sample bytes fetched for the latest run.", state.counts.bytes_fetched);
}

/// The leader keeps no sum of the waits, so each counts as the middle of its bucket.
void add_waits(Families& out, std::span<const uint64_t> waits) {
  prometheus::ClientMetric::Histogram histogram;
  for (size_t bucket = 0; bucket < waits.size(); ++bucket) {
    const double limit = wait_limit_seconds(bucket);
    histogram.sample_count += waits[bucket];
    histogram.sample_sum += 0.75 * limit * static_cast<double>(waits[bucket]);
    const bool is_last = bucket + 1 == waits.size();
    histogram.bucket.push_back(
        {histogram.sample_count, is_last ? std::numeric_limits<double>::infinity() : limit});
  }
  out.family("wait_seconds", "How long records waited to be saved, under this leader.", MetricType::Histogram)
      .metric.push_back({.histogram = std::move(histogram)});
}

/// With a bucket for each doubling from about 1 ms to 9 s.
void add_times(Families& out, const std::string& name, std::string_view help, const CoarseHistogram& times,
               Labels labels) {
  prometheus::ClientMetric::Histogram histogram{.sample_count = times.count(),
                                                .sample_sum = seconds(times.sum)};
  for (Duration limit{1 << 20}; limit < 10s; limit *= 2) {
    histogram.bucket.push_back({times.count_below(limit), seconds(limit)});
  }
  histogram.bucket.push_back({histogram.sample_count, std::numeric_limits<double>::infinity()});
  out.family(name, help, MetricType::Histogram)
      .metric.push_back({.label = std::move(labels), .histogram = std::move(histogram)});
}

void add_stages(Families& out, const StageTimes& times, std::span<const Node> builders) {
  for (const auto& stage : leader_stages) {
    add_times(out, "leader_stage_seconds", "How long the leader's own stage took.", times.*stage.times,
              {{"stage", std::string(stage.name)}});
  }
  for (size_t group = 0; group < times.groups.size(); ++group) {
    for (const auto& stage : group_stages) {
      add_times(out, "group_stage_seconds", "How long the group's batches spent in the stage.",
                times.groups[group].*stage.times,
                {{"group", fmt::to_string(group)}, {"stage", std::string(stage.name)}});
    }
  }
  for (size_t builder = 0; builder < std::min(times.builders.size(), builders.size()); ++builder) {
    const Node& node = builders[builder];
    for (const auto& stage : builder_stages) {
      add_times(out, "node_stage_seconds", "How long the builder's parts spent in the stage.",
                times.builders[builder].*stage.times,
                {{"node", node.name}, {"host", node.host}, {"stage", std::string(stage.name)}});
    }
  }
}

void add_network(Families& out, const Node& node, const NetworkCounts& counts) {
  const Labels labels{{"node", node.name}};
  out.add("node_messages_sent_total", "Messages that the node has sent.", counts.messages_sent, labels);
  out.add("node_messages_received_total", "Messages that it has received.", counts.messages_received, labels);
  out.add("node_remote_sent_bytes_total", "Bytes that it has sent to other hosts.", counts.remote_bytes_sent,
          labels);
  out.add("node_remote_received_bytes_total", "Bytes that it has received from other hosts.",
          counts.remote_bytes_received, labels);
  out.add("node_connections", "Its open connections.", counts.connections, labels);
}

/// A label must be UTF-8, and no type has a name with a space that is not in quotes.
void add_type(Families& out, const TypeCounts& counts) {
  const std::string type = !counts.type ? "all others" : counts.type->empty() ? "" : printable(*counts.type);
  for (const auto& [outcome, count] : {std::pair("accepted", counts.accepted),
                                       {"refused", counts.refused},
                                       {"prescaled", counts.prescaled}}) {
    out.add("decisions_total", "Decisions of this type with this outcome, under this leader.", count,
            {{"type", type}, {"outcome", outcome}});
  }
  out.add("prescale", "One in so many decisions of this type is taken.", counts.prescale, {{"type", type}});
  if (counts.kept_bytes) {
    out.add("share_kept_bytes", "The room that the disks still keep for this type.", *counts.kept_bytes,
            {{"type", type}});
  }
}

void add_leader(Families& out, const TriggerStatus& leader) {
  out.add("busy", "1 while triggers are refused on all modules.", leader.busy.has_value());
  out.add("backlog_bytes", "Sample bytes that wait to be saved.", leader.backlog_bytes);
  out.add("dead_seconds_total", "Time in which all modules were busy, under this leader.",
          seconds(leader.dead_time));
  add_waits(out, leader.waits);
  for (size_t reason = 0; reason < std::min(leader.refusals.size(), refusal_reasons); ++reason) {
    out.add("refusals_total", "Decisions refused for this reason, under this leader.",
            leader.refusals[reason].decisions,
            {{"reason", std::string(name_of(static_cast<RefusalReason>(reason)))}});
  }
  for (const TypeCounts& counts : leader.types) {
    add_type(out, counts);
  }
  for (size_t number = 0; number < leader.modules.size(); ++number) {
    const ModuleStatus& module = leader.modules[number];
    const Labels labels{{"module", fmt::to_string(number)}};
    out.add("module_triggers_total", "Triggers that read the module, under this leader.", module.triggers,
            labels);
    out.add("module_bytes_total", "Sample bytes in those triggers' windows.", module.bytes, labels);
    out.add("module_busy", "1 while triggers on the module are refused.", module.busy, labels);
    out.add("module_reachable", "1 while the leader hears its readout nodes.", module.reachable, labels);
    out.add("module_margin_seconds", "How long its oldest wanted samples stay in the buffer.",
            seconds(module.margin), labels);
    out.add("module_hold_used_ratio", "The part of its hold area that is spoken for.", module.hold_used,
            labels);
  }
}

void add_dumps(Families& out, const ClusterStatus& status) {
  const std::vector<DumpReport> dumps = report_dumps(status.trigger, status.during.end);
  out.add("dumps_unsaved", "Dumps that are being written or drained.", dumps.size());
  for (const DumpReport& dump : dumps) {
    const TriggerId trigger = dump.accepted.trigger;
    const Labels labels{{"run", fmt::to_string(run_of(trigger).value)},
                        {"trigger", fmt::to_string(number_of(trigger))}};
    out.add("dump_one_copy_seconds", "How long an unsaved dump has had one copy.", seconds(dump.one_copy_for),
            labels);
    if (const std::optional<DumpProgress>& progress = dump.progress) {
      out.add("dump_bytes", "Its samples, uncompressed.", progress->bytes, labels);
      out.add("dump_written_bytes", "Those that have a copy.", progress->written_bytes, labels);
      out.add("dump_copied_bytes", "Those that have two.", progress->copied_bytes, labels);
    }
  }
  if (const std::optional<DumpRoom>& room = status.trigger->dump_room) {
    out.add("dump_room_seconds", "The longest dump of the whole detector that would be accepted.",
            seconds(room->now));
    out.add("dump_reserved_bytes", "The room that ordinary triggers leave for a dump to come.",
            room->reserved_bytes);
  }
}

void add_archive(Families& out, const ArchiveLag& lag) {
  out.add("archive_lag_seconds", "The age of the oldest volume that is not archived.", seconds(lag.age));
  out.add("archive_waiting_bytes", "The size of the volumes that are not archived.", lag.bytes);
  out.add("archive_waiting_volumes", "Those of them that take no more triggers.", lag.all_volumes());
  out.add("archive_waiting_runs", "Earlier runs that are not archived.", lag.runs);
}

void add_node(Families& out, const Node& node, const std::optional<Report>& report) {
  const std::string_view role = name_of(node.role);
  const Labels labels{{"node", node.name}, {"role", std::string(role)}, {"host", node.host}};
  out.add("node_up", "1 if the node answers.", report.has_value(), labels);
  out.add("node_ready", "1 if the node is doing its job.", report && report->ready, labels);
  for (const Metric& metric : report ? report->metrics : std::span<const Metric>()) {
    out.add(fmt::format("{}_{}", role, metric.name), "Reported by each node of the role.", metric.value,
            {{"node", node.name}});
  }
}

void add_link(Families& out, const LinkReport& report) {
  const std::string link = fmt::to_string(report.link.value);
  for (size_t count = 0; count < std::min(report.counts.size(), link_count_names.size()); ++count) {
    out.add(fmt::format("link_{}_total", link_count_names[count]), "Counted for each real link.",
            report.counts[count], {{"link", link}});
  }
  if (report.sender != PacketSource{}) {
    out.add("link_sender", "1 for the sender whose packets the link takes.", 1,
            {{"link", link}, {"sender", name_of(report.sender)}});
  }
}

}  // namespace

std::string prometheus_text(const ClusterStatus& status, const Config& config) {
  Families out;
  add_alarms(out, find_alarms(status, config));
  out.add("has_leader", "1 while a trigger node leads.", status.leader.has_value());
  // A standby's counts can be lower than the last leader's, which would look like a reset.
  if (status.leader && log_state(status) != nullptr) {
    add_run(out, *log_state(status));
    add_leader(out, *status.trigger);
    add_dumps(out, status);
  }
  if (const std::optional<ArchiveLag> lag = archive_lag(status, config)) {
    add_archive(out, *lag);
  }
  if (status.stages) {
    add_stages(out, *status.stages, config.nodes_of(Role::builder));
  }
  if (status.single_copy_blobs) {
    out.add("single_copy_blobs", "Pages and packs that are on one disk only.", *status.single_copy_blobs);
  }
  for (const Node& node : config.nodes) {
    if (node.role != Role::link && !status.is_retired(node.id)) {
      add_node(out, node, status.reports.at(node.id.value));
    }
    if (node.id.value < status.network.size() && status.network[node.id.value]) {
      add_network(out, node, *status.network[node.id.value]);
    }
  }
  for (const LinkReport& link : status.links) {
    add_link(out, link);
  }
  return out.text();
}

}  // namespace pluck
