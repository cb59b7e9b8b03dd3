#include "monitor/alarms.h"

#include <fmt/ranges.h>

#include <array>
#include <map>
#include <ranges>
#include <set>

#include "client/single_copies.h"
#include "client/spare_storage.h"
#include "core/wording.h"
#include "format/link_trouble.h"
#include "monitor/archive_lag.h"
#include "monitor/trends.h"
#include "output/text.h"

namespace pluck {
namespace {

constexpr size_t max_named = 8;
constexpr size_t max_alarms_of_kind = 12;
constexpr double most_dead_ratio = 0.01;
/// The edge of the bucket of waits that lies just above the promised 250 ms.
constexpr Duration longest_wait = 262144us;
constexpr Duration least_time_until_full = 30min;
constexpr uint64_t most_waiting_volumes = 3;
constexpr Duration longest_slow_spell = 10s;
constexpr Duration longest_lull = 60s;
constexpr Duration clock_tolerance = 500ms;

using enum Severity;
constexpr std::array kinds = std::to_array<AlarmKind>({
    {"log_end_unknown", critical,
     "Put the right storage folders back, or see what `pluck salvage` would give up."},
    {"other_history", critical, "Empty nothing. See what `pluck salvage` would give up, and call an expert."},
    {"data_lost", critical, "Bring back any lost storage disk. `pluck verify` names the records."},
    {"no_leader", critical, "Wait 10 s for a takeover. Then check the trigger, etcd and storage nodes."},
    {"cannot_save", critical, "Restart or replace a storage node that it names. Accepted triggers are kept."},
    {"busy", critical, "Lower the trigger rate, or clear the alarms of storage nodes and builders."},
    {"rack_silent", critical, "Check the rack's power and its switch. Stop no other node until it is back."},
    {"readout_silent", critical, "Restart the readout node before its buffer runs out."},
    {"readout_cut_off", critical, "Repair the path from the builders, or `pluck exclude` the node's links."},
    {"readout_trouble", critical,
     "Do what it says. Otherwise check the link and its process, or lower the rate on its module."},
    {"storage_trouble", critical,
     "Do what it says, or check the disk. Others take the copies, unless cannot_save shows."},
    {"nothing_recorded", warning, "Look at the trigger source, and at the answers that it gets."},
    {"records_incomplete", warning, "Open an incomplete record to see what is missing and why."},
    {"node_silent", warning, "Restart the node. Others do its work, unless a critical alarm says not."},
    {"node_not_ready", warning, "Give it a minute, then read its log."},
    {"node_trouble", warning, "Give the node what it says that it lacks."},
    {"single_copies", warning, "Stop no storage node that answers until this clears."},
    {"single_rack", warning, "Bring back the other racks' storage nodes, or make room on them."},
    {"modules_busy", warning, "Lower the rate or shorten the windows on these modules."},
    {"buffer_margin", warning, "Find what holds up saving, and do not restart these readout hosts."},
    {"slow_records", warning, "Look for a hot module, a silent node or a slow disk."},
    {"slow_host", warning, "Look at the host's processors, disk and network, and at what else runs there."},
    {"archive_trouble", warning,
     "Mend the folder or host that it names. Nothing is freed until it is archived."},
    {"archive_behind", warning, "Clear the archive's other alarms, or find what slows its folders."},
    {"disk_filling", warning, "Archive a run, or find what holds up the archive."},
    {"clock_skew", warning, "Fix time synchronisation on these hosts."},
    {"links_fragmented", warning, "Have the boards send packets that fit the MTU, or raise the MTU."},
    {"links_excluded", warning, "Include the links again once they are repaired."},
});

class AlarmFinder {
 public:
  AlarmFinder(const ClusterStatus& status, const Config& config) : status_(status), config_(config) {}

  std::vector<Alarm> find() && {
    check_leader();
    check_witnesses();
    check_nodes();
    check_reports();
    check_paths();
    check_modules();
    check_paces();
    check_copies();
    check_fragments();
    check_exclusions();
    check_clocks();
    check_archive();
    check_trends();
    std::ranges::stable_sort(alarms_, {}, &Alarm::kind);
    return std::move(alarms_);
  }

 private:
  void raise(std::string_view kind, std::string text) {
    const auto* found = std::ranges::find(kinds, kind, &AlarmKind::name);
    PLUCK_CHECK(found != kinds.end());
    alarms_.push_back({found, std::move(text)});
  }

  /// One alarm for all of `items`, which take the place of the {} in `sentence`.
  template <class Items>
  void raise_for(const Items& items, std::string_view kind, fmt::format_string<std::string> sentence) {
    if (!items.empty()) {
      raise(kind, fmt::format(sentence, some_of(items, max_named)));
    }
  }

  template <class Predicate>
  std::vector<std::string> nodes_where(Predicate wanted) const {
    std::vector<std::string> names;
    for (const Node& node : config_.nodes) {
      if (node.role != Role::link && !status_.is_retired(node.id) &&
          wanted(node, status_.reports.at(node.id.value))) {
        names.push_back(node.name);
      }
    }
    return names;
  }

  template <class Predicate>
  std::vector<uint32_t> modules_where(Predicate wanted) const {
    std::vector<uint32_t> modules;
    for (uint32_t module = 0; status_.leader && module < status_.trigger->modules.size(); ++module) {
      if (wanted(status_.trigger->modules[module])) {
        modules.push_back(module);
      }
    }
    return modules;
  }

  std::optional<double> trend(std::string_view name) const {
    const std::span<const Node> monitors = config_.nodes_of(Role::monitor);
    if (monitors.empty() || !status_.reports.at(monitors.front().id.value)) {
      return std::nullopt;
    }
    return find_metric(*status_.reports[monitors.front().id.value], name);
  }

  void check_leader() {
    if (!status_.leader && status_.trigger && status_.trigger->unknown_end) {
      raise(
          "log_end_unknown",
          fmt::format("the newest records may be lost, and no trigger is accepted until `pluck salvage`: the "
                      "end of the log is unknown ({})",
                      status_.trigger->unknown_end->cause));
    } else if (is_leader_unheard(status_, config_)) {
      return;  // It has the alarm of a silent node. If it is dead, a standby takes over.
    } else if (!status_.leader) {
      raise("no_leader", fmt::format("no trigger node leads, so no trigger is accepted ({})",
                                     status_.trigger ? status_.trigger->activity : "none answers"));
    } else if (const std::optional<DeadCause> cause = status_.trigger->busy) {
      raise("busy", fmt::format("triggers are refused on all modules: {}",
                                cause == DeadCause::storage ? "storage is full" : "the backlog is too long"));
    } else if (const double dead = trend(dead_ratio_metric).value_or(0); dead > most_dead_ratio) {
      raise("busy", fmt::format("no trigger could be accepted for {:.0f}% of the last {:g} s", 100 * dead,
                                seconds(recent_span)));
    } else {
      check_lull();
    }
  }

  void check_witnesses() {
    if (status_.leader) {
      raise_for(
          status_.trigger->unexplained, "other_history",
          "the log lacks commits that are told of by {}, and the next start will wait for `pluck salvage`");
    }
  }

  void check_lull() {
    const LogState* const state = log_state(status_);
    const double lull = trend(unaccepted_metric).value_or(0);
    const bool has_refused = trend(refused_metric) > 0;
    if (state != nullptr && state->phase == RunPhase::running &&
        lull >= seconds(has_refused ? recent_span : longest_lull)) {
      raise("nothing_recorded",
            fmt::format("the run is open, but no trigger has been accepted for {:.0f} s: {}", lull,
                        has_refused ? "all decisions are refused" : "no valid decision has come"));
    }
  }

  /// Those in which no node answers, unless none does anywhere: then the cluster is down, or this host cut
  /// off.
  std::vector<std::string_view> silent_racks() const {
    std::set<std::string_view> silent;
    std::set<std::string_view> heard;
    for (const Node& node : config_.nodes) {
      if (status_.reports.at(node.id.value)) {
        heard.insert(node.rack);
      } else if (!node.rack.empty() && !status_.is_retired(node.id)) {
        silent.insert(node.rack);
      }
    }
    std::erase_if(silent, [&](std::string_view rack) { return heard.empty() || heard.contains(rack); });
    return {silent.begin(), silent.end()};
  }

  void check_nodes() {
    const std::vector<std::string_view> racks = silent_racks();
    raise_for(racks, "rack_silent",
              "no answer from any node in rack {}, so records that need its links wait or have gaps");
    const auto is_in_silent_rack = [&](const Node& node) {
      return std::ranges::binary_search(racks, node.rack);
    };
    using Answer = std::optional<Report>;
    const bool awaits_salvage = status_.trigger && status_.trigger->unknown_end;
    raise_for(nodes_where([&](const Node& node, const Answer& answer) {
                return !answer && node.role == Role::readout && !is_in_silent_rack(node);
              }),
              "readout_silent", "no answer from {}, so records that need those links wait or have gaps");
    raise_for(nodes_where([&](const Node& node, const Answer& answer) {
                return !answer && node.role != Role::readout && !is_in_silent_rack(node);
              }),
              "node_silent", "no answer from {}: dead, frozen or cut off");
    raise_for(nodes_where([&](const Node& /*node*/, const Answer& answer) {
                return answer && !answer->ready && answer->alarms.empty() && !awaits_salvage;
              }),
              "node_not_ready", "running, but not at work yet: {}");
    if (status_.refusal) {
      raise("node_trouble", status_.refusal->message);
    }
  }

  /// What nodes say of themselves.
  void check_reports() {
    for (const auto& [role, kind] : {std::pair(Role::readout, "readout_trouble"),
                                     {Role::storage, "storage_trouble"},
                                     {Role::trigger, "node_trouble"},
                                     {Role::etcd, "node_trouble"},
                                     {Role::builder, "node_trouble"},
                                     {Role::archiver, "archive_trouble"}}) {
      size_t count = 0;
      for (const Node& node : config_.nodes_of(role)) {
        const std::optional<Report>& report = status_.reports.at(node.id.value);
        if (!report || status_.is_retired(node.id)) {
          continue;
        }
        for (const std::string& text : report->alarms) {
          if (++count <= max_alarms_of_kind) {
            raise(kind, fmt::format("{}: {}", node.name, text));
          }
        }
      }
      if (count > max_alarms_of_kind) {
        raise(kind, fmt::format("and {} more from {} nodes", count - max_alarms_of_kind, name_of(role)));
      }
    }
  }

  /// No builder reaches a readout node that is down, and that node has its own alarm.
  void check_paths() {
    raise_for(nodes_where([this](const Node& node, const std::optional<Report>& /*report*/) {
                return node.role == Role::readout && status_.leader &&
                       std::ranges::binary_search(status_.trigger->cut_off_readouts, node.index);
              }),
              "readout_cut_off",
              "no builder reaches {}, though the leader does, so triggers on those links wait and keep their "
              "samples");
    const auto silent = std::ranges::count_if(config_.nodes_of(Role::readout), [this](const Node& node) {
      return !status_.reports.at(node.id.value);
    });
    raise_for(nodes_where([&](const Node& /*node*/, const std::optional<Report>& report) {
                return report && find_metric(*report, "unreached_readouts") > static_cast<double>(silent);
              }),
              "node_trouble", "some readout nodes that are running cannot be reached from {}");
  }

  void check_modules() {
    raise_for(modules_where([](const ModuleStatus& module) { return module.busy; }), "modules_busy",
              "triggers are refused on module {}");
    raise_for(modules_where([](const ModuleStatus& module) { return module.margin < 0ns; }), "buffer_margin",
              "unsaved triggers need samples older than the buffer on module {}");
  }

  void check_paces() {
    for (const HostPace& pace :
         status_.leader ? status_.trigger->slowest.hosts : std::span<const HostPace>()) {
      if (pace.slow_for >= longest_slow_spell) {
        raise(
            "slow_host",
            fmt::format("host {} has been slow for {} s: it takes {} ms to fetch and store, and others {} ms",
                        pace.host, pace.slow_for / 1s, pace.part_time / 1ms,
                        status_.trigger->slowest.typical_part_time / 1ms));
      }
    }
  }

  void check_copies() {
    if (const Result<> can_save = check_can_save(config_, status_, status_.retired); !can_save) {
      raise("cannot_save", "nothing can be saved: " + can_save.error().message);
    }
    for (const Node& monitor : config_.nodes_of(Role::monitor)) {
      for (const std::string& text : status_.reports.at(monitor.id.value).value_or(Report{}).alarms) {
        raise("data_lost", text);
      }
    }
    if (status_.single_copy_blobs.value_or(0) > 0) {
      raise("single_copies",
            fmt::format("some saved data lacks a copy, and may be on one disk only ({} blobs)",
                        *status_.single_copy_blobs));
    }
    if (const std::optional<uint64_t> count = count_single_rack_blobs(config_, status_); count > 0) {
      raise("single_rack",
            fmt::format("some saved data lies in one rack only, and would be lost with it ({} copies)",
                        *count));
    }
  }

  void check_fragments() {
    RangeSet<LinkId> links;
    for (const LinkReport& report : status_.links) {
      if (report.is_fragmented) {
        links.add({report.link, report.link + 1});
      }
    }
    raise_for(range_names(links), "links_fragmented",
              "packets of link {} come in IP fragments, and are lost with any one of them");
  }

  void check_exclusions() {
    const LogState* const state = log_state(status_);
    if (state != nullptr) {
      raise_for(range_names(state->excluded), "links_excluded",
                "an operator has excluded link {} from new records");
    }
  }

  /// A node read its clock at some moment of the poll, so only a reading outside it proves anything.
  void check_clocks() {
    const TimeRange plausible{status_.during.begin - clock_tolerance, status_.during.end + clock_tolerance};
    std::multimap<Duration, const Node*> by_offset;
    for (const Node& node : config_.nodes) {
      if (const std::optional<Report>& report = status_.reports.at(node.id.value);
          report && !status_.is_retired(node.id) && !plausible.contains(report->clock)) {
        by_offset.emplace(std::clamp(report->clock, DetectorTime{}, end_of_time) - status_.during.begin,
                          &node);
      }
    }
    auto next = by_offset.begin();
    for (size_t count = 0; next != by_offset.end() && count < max_alarms_of_kind; ++count) {
      const Duration offset = next->first;
      std::vector<std::string> names;
      std::set<std::string> hosts;
      for (; next != by_offset.end() && next->first <= offset + clock_tolerance; ++next) {
        names.push_back(next->second->name);
        hosts.insert(next->second->host);
      }
      std::ranges::sort(names);
      raise(
          "clock_skew",
          fmt::format("the clock of {} on host {} is {} this host's", some_of(names, max_named),
                      some_of(std::vector(hosts.begin(), hosts.end()), max_named), offset_in_words(offset)));
    }
  }

  void check_archive() {
    if (!lag_) {
      return;
    }
    if (lag_->volumes > most_waiting_volumes) {
      raise("archive_behind",
            fmt::format("the archive is {} volumes behind: {}", lag_->volumes, lag_->in_words()));
    }
    if (lag_->awaits_third_node) {
      raise("archive_behind",
            "archived volumes are not freed until a third storage node has the log's word on them");
    }
    RangeSet<RunNumber> runs;
    for (const Range<VolumeId> volumes : log_state(status_)->volumes.lacking().ranges) {
      runs.add({run_of(volumes.begin), run_of(volumes.end - 1) + 1});
    }
    raise_for(range_names(runs), "archive_trouble",
              "run {} is archived without some lost data; bring its disk back, or see `pluck archive "
              "--accept-losses`");
  }

  /// Then the disks grow only from one volume to the next.
  bool does_archive_keep_up() const {
    return lag_ && lag_->fit > 0 && lag_->volumes < most_waiting_volumes && !lag_->awaits_third_node;
  }

  void check_trends() {
    const double span = seconds(recent_span);
    if (const double count = trend(incomplete_metric).value_or(0); count > 0) {
      raise("records_incomplete",
            fmt::format("records saved with gaps in the last {:g} s: {:.0f}", span, count));
    }
    if (trend(wait_p99_metric).value_or(0) > seconds(longest_wait)) {
      raise("slow_records",
            fmt::format("over 1% of the records of the last {:g} s waited longer than 250 ms", span));
    }
    if (const std::optional<double> left = trend(until_full_metric);
        left && *left > 0 && *left < seconds(least_time_until_full) && !does_archive_keep_up()) {
      raise("disk_filling",
            fmt::format("at this rate a storage disk is full within {:.0f} min", std::ceil(*left / 60)));
    }
  }

  const ClusterStatus& status_;
  const Config& config_;
  std::optional<ArchiveLag> lag_ = archive_lag(status_, config_);
  std::vector<Alarm> alarms_;
};

}  // namespace

std::string_view name_of(Severity severity) {
  return severity == Severity::critical ? "critical" : "warning";
}

std::span<const AlarmKind> alarm_kinds() {
  return kinds;
}

std::vector<Alarm> find_alarms(const ClusterStatus& status, const Config& config) {
  return AlarmFinder(status, config).find();
}

}  // namespace pluck
