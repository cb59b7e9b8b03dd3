#include "monitor/alarms.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "client/known_losses.h"
#include "client/single_copies.h"
#include "client/spare_storage.h"
#include "core/wording.h"
#include "format/link_trouble.h"
#include "monitor/aftermath.h"
#include "monitor/archive_lag.h"
#include "monitor/recording.h"
#include "monitor/silent_nodes.h"
#include "monitor/trends.h"
#include "output/awaited_readouts.h"
#include "output/dump_report.h"
#include "output/text.h"

namespace pluck {
namespace {

constexpr size_t max_named = 8;
constexpr size_t max_alarms_of_kind = 12;
/// More nodes than this that say the same share an alarm.
constexpr size_t max_alarms_alike = 3;
constexpr double most_dead_ratio = 0.01;
constexpr double least_refusals = 10;
/// The edge of the bucket of waits that lies just above the promised 250 ms.
constexpr Duration longest_wait = 262144us;
constexpr Duration least_time_until_full = 30min;
constexpr Duration least_time_until_archive_full = 1h;
constexpr uint64_t most_waiting_volumes = 3;
constexpr Duration longest_slow_spell = 10s;
constexpr Duration longest_settling = 5s;
constexpr Duration clock_tolerance = 500ms;

using enum Symptom;

std::string advice_on(const RecentRefusals::Part& refused) {
  switch (refused.reason) {
    case RefusalReason::busy:
      return fmt::format("{} The leader's reason: {}.", alarm_kind("busy").advice, refused.detail);
    case RefusalReason::too_late:
      return "Their samples have left the buffer. Have the trigger source's delay and its clock checked.";
    default:
      return fmt::format("Tell whoever runs the trigger source. The last was told: {:?}.", refused.detail);
  }
}

/// A readout node does not know which modules are installed. It names only its first few links, so the leader
/// must have found no fault with its others.
bool is_of_uninstalled_links(const ClusterStatus& status, const Config& config, const Node& node,
                             const std::string& text) {
  const LogState* const state = log_state(status);
  if (node.role != Role::readout || !status.leader || state == nullptr || state->uninstalled.empty() ||
      !text.starts_with("no data for")) {
    return false;
  }
  const std::span<const ModuleStatus> modules = status.trigger->modules;
  const auto is_installed = [&](LinkId link) {
    return !state->uninstalled.contains(config.detector.module_of(link));
  };
  const auto is_stalled = [&](LinkId link) {
    const uint32_t module = config.detector.module_of(link).value;
    return module >= modules.size() || modules[module].stalled;
  };
  return std::ranges::none_of(Gist(text).links, [&](auto link) { return is_installed(LinkId(link)); }) &&
         std::ranges::none_of(config.links_of_readout(node.index), is_stalled);
}

class AlarmFinder {
 public:
  AlarmFinder(const ClusterStatus& status, const Config& config) : status_(status), config_(config) {}

  std::vector<Alarm> find() && {
    if (std::ranges::none_of(status_.reports, &std::optional<Report>::has_value) && !status_.refusal) {
      raise("no_leader", "no node answers, so the cluster is down or this host is cut off")
          .advises("Check this host's network. `pluck up --detach` on each host starts the cluster.");
      return std::move(alarms_);
    }
    check_leader();
    check_intake();
    check_witnesses();
    check_nodes();
    check_reports();
    check_paths();
    check_awaited_readouts();
    check_modules();
    check_paces();
    check_copies();
    check_fragments();
    check_exclusions();
    check_clocks();
    check_finders();
    check_archive();
    check_dumps();
    check_trends();
    if (is_starting(status_, config_)) {
      std::erase_if(alarms_, [](const Alarm& alarm) {
        return (alarm.symptoms & set_of({silence, unformed, waiting, unreached})).any();
      });
    }
    allow_for_aftermath();
    std::vector<Alarm> causes = one_for_each_cause(std::move(alarms_));
    std::erase_if(causes, [](const Alarm& alarm) {
      return alarm.kind->name == recovering_kind && alarm.related.empty();
    });
    for (Alarm& cause : causes) {
      if (cause.kind->name == recovering_kind && cause.severity == Severity::critical) {
        cause.advises(
            "Check that recording is back to normal within 15 s. `pluck history` names the fault, and `pluck "
            "livetime` shows what it cost.");
      }
    }
    return causes;
  }

 private:
  /// The result is good until the next call.
  Alarm& raise(std::string_view kind, std::string text) {
    return alarms_.emplace_back(Alarm{&alarm_kind(kind), std::move(text)});
  }

  /// One alarm for all of `items`, which take the place of the {} in `sentence`, and none without any.
  template <class Items>
  Alarm& raise_for(const Items& items, std::string_view kind, fmt::format_string<std::string> sentence) {
    return items.empty() ? unraised_.emplace(Alarm{&alarm_kind(kind)})
                         : raise(kind, fmt::format(sentence, some_of(items, max_named)));
  }

  bool has_silent_member(const Node& node) const {
    const std::optional<Report>& report = status_.reports.at(node.id.value);
    return report && find_metric(*report, "member_silent") == 1;
  }

  /// With all of their links excluded, their faults cost no sample that anybody wants.
  Severity severity_for(const SilentNodes::Nodes& readouts) const {
    const LogState* const state = log_state(status_);
    const auto is_spare = [&](const Node* node) {
      return std::ranges::all_of(config_.links_of_readout(node->index),
                                 [&](LinkId link) { return state->excluded.contains(link); });
    };
    return state != nullptr && !readouts.empty() && std::ranges::all_of(readouts, is_spare)
               ? Severity::warning
               : Severity::critical;
  }

  /// Its kind is the last, so any fault that still stands explains a symptom first.
  void allow_for_aftermath() {
    Symptoms passing(static_cast<uint64_t>(trend(aftermath_metric).value_or(0)));
    if ((passing & set_of({silence})).any() && status_.not_answering.empty()) {
      passing |= set_of({waiting, unreached});
    }
    // While a fault stands, what it does not account for is no effect of it.
    for (const Alarm& alarm : alarms_) {
      passing &= ~(alarm.explained & ~alarm.symptoms & set_of({link_losses}));
    }
    raise(recovering_kind, "a fault has just ended, and its effects are passing").explained =
        passing & set_of({waiting, unreached, takeover, no_room, delay, overload, refusals, gaps,
                          lacking_copies, link_losses});
  }

  void advise_return_of(const SilentNodes::Nodes& nodes, Alarm& alarm) const {
    if (!nodes.empty()) {
      alarm.advises(silent_.advice_for(nodes));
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
      const LogState* const state = log_state(status_);
      if (wanted(status_.trigger->modules[module]) &&
          (state == nullptr || !state->uninstalled.contains(ModuleId{module}))) {
        modules.push_back(module);
      }
    }
    return modules;
  }

  std::optional<double> trend(std::string_view name) const { return find_trend(status_, config_, name); }

  /// A leader that is only unheard has the alarm of a silent node. If it is dead, a standby takes over.
  void check_leader() {
    if (!status_.leader && status_.trigger && status_.trigger->unknown_end) {
      raise(
          "log_end_unknown",
          fmt::format("the newest records may be lost, and no trigger is accepted until `pluck salvage`: the "
                      "end of the log is unknown ({})",
                      status_.trigger->unknown_end->cause))
          .explains({unformed, waiting});
    } else if (!status_.leader && !is_leader_unheard(status_, config_)) {
      raise_no_leader();
    }
    if (const double outage = trend(outage_metric).value_or(0);
        outage > most_dead_ratio * seconds(recent_span)) {
      raise("leader_changed", fmt::format("no trigger was accepted for {} while the leader changed",
                                          length_in_words(from_seconds(outage))))
          .is({takeover})
          .explains({delay, overload, refusals, lull});
    }
  }

  /// From inside a rack that is cut off, a working cluster looks just like a dead one.
  void raise_no_leader() {
    const bool may_be_cut_off = is_lead_unknown(status_, config_) && silent_.has_host_of({Role::trigger});
    const std::string_view finding =
        may_be_cut_off ? "no leader answers: either the asking host is cut off, or no trigger is accepted"
                       : "no trigger node leads, so no trigger is accepted";
    Alarm& alarm =
        raise("no_leader",
              fmt::format("{} ({})", finding, status_.trigger ? status_.trigger->activity : "none answers"));
    SilentNodes::Nodes missed = silent_.of({Role::trigger, Role::etcd, Role::storage});
    for (const Node& node : config_.nodes_of(Role::etcd)) {
      if (has_silent_member(node)) {
        missed.push_back(&node);
      }
    }
    advise_return_of(missed, alarm);
    if (may_be_cut_off) {
      alarm
          .advises("First ask `pluck status` in another rack or on another host. If it agrees: " +
                   alarm.advice)
          .explains({silence});
    }
    alarm.is({unformed}).explains({leaders_absent, unformed, waiting, takeover, delay, overload, refusals});
  }

  void check_intake() {
    if (!status_.leader) {
      return;
    }
    if (status_.trigger->busy == DeadCause::storage) {
      raise("busy", "triggers are refused on all modules: storage is full")
          .advises(std::string("The disks have no room for these records. ").append(way_to_room()))
          .is({no_room, unformed})
          .explains({delay, refusals, lull});
    } else if (const double part = trend(busy_ratio_metric).value_or(0);
               status_.trigger->busy || part > most_dead_ratio) {
      // That it was busy may have had either cause.
      Alarm& alarm =
          status_.trigger->busy
              ? raise("busy", "triggers are refused on all modules: the backlog is too long")
              : raise("busy", fmt::format("no trigger could be accepted for {:.0f}% of the last {:g} s",
                                          100 * part, seconds(recent_span)))
                    .is({no_room});
      alarm.is({overload}).explains({delay, refusals, lull});
    }
    const RecentRefusals refused = RecentRefusals(status_, config_).while_running();
    if (refused.matter() && refused.count() >= least_refusals) {
      const RecentRefusals::Part& most = refused.parts.front();
      Alarm& alarm = raise("triggers_refused", refused.in_words()).advises(advice_on(most)).explains({lull});
      // The cluster has turned away nothing that it could have recorded.
      RecentRefusals valid = refused;
      std::erase_if(valid.parts, [](const auto& part) { return part.reason == RefusalReason::invalid; });
      if (!valid.matter() || valid.count() < least_refusals) {
        alarm.severity = Severity::warning;
      }
      if (most.reason == RefusalReason::busy) {
        alarm.is({refusals, no_room});
      } else if (const Symptoms passing(static_cast<uint64_t>(trend(aftermath_metric).value_or(0)));
                 most.reason == RefusalReason::too_late && (passing & set_of({leaders_absent})).any()) {
        // The decisions grew old while they waited for a leader.
        alarm.is({refusals});
      }
    }
    check_lull(refused);
  }

  void check_witnesses() {
    if (status_.leader) {
      raise_for(
          status_.trigger->unexplained, "other_history",
          "the log lacks commits that are told of by {}, and the next start will wait for `pluck salvage`");
    }
  }

  void check_lull(const RecentRefusals& refused) {
    const LogState* const state = log_state(status_);
    const std::optional<double> length = trend(unaccepted_metric);
    const bool has_refused = !refused.parts.empty();
    if (state == nullptr || state->phase != RunPhase::running || !length) {
      return;
    }
    if (length < (has_refused ? seconds(recent_span) : trend(usual_lull_metric).value_or(INFINITY))) {
      if (const std::optional<std::string> fall = describe_fall(status_, config_)) {
        raise("nothing_recorded", *fall)
            .advises(
                "See whether every trigger source runs. If the lower rate is meant, `pluck run roll` makes "
                "it the usual one.")
            .is({lull});
      }
      return;
    }
    Alarm& alarm =
        raise("nothing_recorded",
              fmt::format("the run is open, but no trigger has been accepted for {:.0f} s: {}", *length,
                          has_refused ? "all decisions are refused" : "no valid decision has come"))
            .is({lull});
    if (has_refused) {
      alarm.advises(advice_on(refused.parts.front()));
    }
  }

  void check_nodes() {
    if (const SilentNodes::Nodes& nodes = silent_.out_of_sight(); !nodes.empty()) {
      raise("node_silent",
            fmt::format("the asking host is cut off from {}; the leader hears the readout nodes "
                        "among them",
                        some_names(nodes)))
          .advises(
              "Restart none of them. Run `pluck check` on the asking host, which for the page is the "
              "monitor's, and mend its network.")
          .is({silence});
    }
    // Only a leader can confirm that they are gone.
    const std::string_view so = status_.leader ? "so" : "so unless only the asking host is cut off,";
    if (!silent_.racks().empty()) {
      SilentNodes::Nodes readouts = silent_.of({Role::readout});
      std::erase_if(readouts,
                    [this](const Node* node) { return std::ranges::count(silent_.readouts(), node) > 0; });
      raise(
          "rack_silent",
          fmt::format("no answer from any node in rack {}, {} records that need its links wait or have gaps",
                      some_of(silent_.racks(), max_named), so))
          .is({silence})
          .explains({takeover, delay, overload, refusals, gaps, lacking_copies, unarchived})
          .severity = severity_for(readouts);
    }
    if (const SilentNodes::Nodes& nodes = silent_.readouts(); !nodes.empty()) {
      const Severity severity = severity_for(nodes);
      raise("readout_silent",
            severity == Severity::warning
                ? fmt::format("no answer from {}, whose links are all excluded", some_names(nodes))
                : fmt::format("no answer from {}, {} records that need those links wait or have gaps",
                              some_names(nodes), so))
          .advises(silent_.advice_for(nodes))
          .is({silence})
          .explains({readout_host, delay, overload, refusals, gaps})
          .severity = severity;
    }
    if (!silent_.others().empty()) {
      raise_silent_nodes();
    }
    const bool awaits_salvage = status_.trigger && status_.trigger->unknown_end;
    raise_for(nodes_where([&](const Node& /*node*/, const std::optional<Report>& answer) {
                return answer && !answer->ready && answer->alarms.empty() && !awaits_salvage;
              }),
              "node_not_ready", "running, but not at work yet: {}")
        .is({waiting});
    if (status_.refusal) {
      raise("node_trouble", status_.refusal->message)
          .advises(
              "`pluck check` lists all such nodes. Give them the same, and run `pluck down --keep-run` and "
              "`pluck up --detach` on their hosts.")
          .explains({silence});
    }
  }

  void raise_silent_nodes() {
    Alarm& alarm = raise("node_silent", fmt::format("no answer from {}: dead, frozen or cut off",
                                                    some_names(silent_.others())));
    alarm.advises(silent_.advice_for(silent_.others())).is({silence});
    if (silent_.would_all_return_with({Role::trigger, Role::etcd, Role::storage})) {
      alarm.is({leaders_absent});
    }
    if (silent_.would_all_return_with({Role::storage})) {
      alarm.is({storage_absent});
    }
    if (silent_.would_all_return_with({Role::readout})) {
      alarm.is({readout_host});
    }
    if (silent_.is_any_other({Role::trigger, Role::etcd})) {
      alarm.explains({takeover});
    }
    if (silent_.is_any_other({Role::builder, Role::storage})) {
      alarm.explains({takeover, delay, overload, refusals});
    }
    if (silent_.is_any_other({Role::storage})) {
      alarm.explains({lacking_copies});
    }
    if (silent_.is_any_other({Role::storage, Role::archiver})) {
      alarm.explains({unarchived});
    }
  }

  struct Complaint {
    const Node* node = nullptr;
    std::string_view text;
  };

  /// What the nodes of a role say of themselves, grouped by their words without the numbers.
  std::map<std::string, std::vector<Complaint>> complaints_of(Role role) const {
    std::map<std::string, std::vector<Complaint>> alike;
    for (const Node& node : config_.nodes_of(role)) {
      const std::optional<Report>& report = status_.reports.at(node.id.value);
      for (const std::string& text :
           report && !status_.is_retired(node.id) ? report->alarms : std::span<const std::string>()) {
        if (tells_of_loss(text) || is_of_uninstalled_links(status_, config_, node, text)) {
          continue;
        }
        std::string words = Gist(text).words;
        std::erase_if(words, [](unsigned char letter) { return std::isalpha(letter) == 0; });
        alike[words].push_back({&node, text});
      }
    }
    return alike;
  }

  /// What begins with a count tells of losses, which any other trouble of those links brings.
  void raise_readout_trouble(std::string text) {
    Alarm& alarm = raise("readout_trouble", std::move(text)).explains({gaps, delay});
    alarm.links = Gist(alarm.text).links;
    if (!alarm.links.empty()) {
      alarm.explains({link_losses});
      if (absl::ascii_isdigit(alarm.text.at(alarm.text.find(' ') + 1))) {
        alarm.is({link_losses});
      }
    }
  }

  void raise_complaint(const Node& node, std::string text) {
    const bool is_ready = status_.reports.at(node.id.value)->ready;
    if (node.role == Role::readout) {
      raise_readout_trouble(std::move(text));
    } else if (node.role == Role::storage) {
      raise("storage_trouble", std::move(text)).explains({no_room, delay});
    } else if (node.role == Role::archiver) {
      raise("archive_trouble", std::move(text)).explains({unarchived});
    } else if (node.role == Role::finder && !text.ends_with("wrong MTU")) {  // Any node may say that.
      raise("bad_channels", std::move(text));
    } else if (node.role == Role::self_trigger && !text.ends_with("wrong MTU")) {
      const bool is_of_channels = text.find(": muted") != std::string::npos;
      raise(is_of_channels ? "bad_channels" : "self_trigger_trouble", std::move(text));
    } else if (node.role == Role::builder) {
      raise("node_trouble", std::move(text)).is({no_room, waiting});
    } else if (has_silent_member(node)) {
      raise("node_trouble", std::move(text))
          .advises(silent_.advice_for({&node}))
          .is({silence, leaders_absent})
          .explains({waiting, takeover});
    } else if (Alarm& alarm = raise("node_trouble", std::move(text)); !is_ready) {
      alarm.is({waiting});
    }
  }

  void check_reports() {
    for (const Role role : {Role::readout, Role::storage, Role::trigger, Role::etcd, Role::builder,
                            Role::archiver, Role::monitor, Role::finder, Role::self_trigger}) {
      std::vector<std::pair<const Node*, std::string>> lines;
      for (const auto& [words, alike] : complaints_of(role)) {
        const size_t own_lines = alike.size() > max_alarms_alike ? 1 : alike.size();
        for (const auto& [node, text] : std::span(alike).first(own_lines)) {
          lines.emplace_back(node, fmt::format("{}: {}", node->name, text));
        }
        SilentNodes::Nodes others;
        std::ranges::transform(std::span(alike).subspan(own_lines), std::back_inserter(others),
                               &Complaint::node);
        if (!others.empty()) {
          lines.back().second += "; likewise " + some_names(others);
        }
      }
      if (const size_t count = lines.size(); count > max_alarms_of_kind) {
        lines.resize(max_alarms_of_kind + 1);
        lines.back().second =
            fmt::format("and {} more from {} nodes", count - max_alarms_of_kind, name_of(role));
      }
      for (auto& [node, text] : lines) {
        raise_complaint(*node, std::move(text));
      }
    }
  }

  /// No builder reaches a readout node that is down, and that node has its own alarm.
  void check_paths() {
    const auto listed_in = [this](std::vector<uint32_t> TriggerStatus::* list, bool must_answer) {
      return nodes_where([&](const Node& node, const std::optional<Report>& report) {
        return node.role == Role::readout && status_.leader && (report || !must_answer) &&
               std::ranges::binary_search(*status_.trigger.*list, node.index) &&
               severity_for({&node}) == Severity::critical;
      });
    };
    raise_for(listed_in(&TriggerStatus::failing_readouts, true), "readout_not_delivering",
              "small messages get through to {}, but samples do not; the likely cause is a wrong MTU, or a "
              "port that is very slow or loses many packets")
        .explains({delay, overload, refusals, unreached, gaps});
    raise_for(listed_in(&TriggerStatus::cut_off_readouts, false), "readout_cut_off",
              "no builder reaches {}, though the leader does, so triggers on those links wait and keep their "
              "samples")
        .is({unformed})
        .explains({delay, overload, refusals, unreached});
    const auto silent = std::ranges::count_if(config_.nodes_of(Role::readout), [this](const Node& node) {
      return !status_.reports.at(node.id.value);
    });
    raise_for(nodes_where([&](const Node& /*node*/, const std::optional<Report>& report) {
                return report && find_metric(*report, "unreached_readouts") > static_cast<double>(silent);
              }),
              "node_trouble", "some readout nodes that are running cannot be reached from {}")
        .is({unreached});
  }

  void check_awaited_readouts() {
    if (const auto text =
            status_.leader ? describe_awaited_readouts(status_.trigger, config_) : std::nullopt) {
      const double used = status_.trigger->awaited_readouts.log_used;
      raise("readout_awaited",
            used > 0
                ? fmt::format("{}; the wait has used {:.0f}% of the log that it may keep", *text, 100 * used)
                : *text)
          .explains({delay});
    }
  }

  void check_modules() {
    // `pluck down` closes the modules after it has stopped the run.
    const LogState* const state = log_state(status_);
    const bool is_stopped = state != nullptr && state->phase == RunPhase::stopped;
    raise_for(modules_where([&](const ModuleStatus& module) { return module.busy && !is_stopped; }),
              "modules_busy", "triggers are refused on module {}")
        .is({delay})
        .explains({delay, refusals, lull});
    raise_for(modules_where([](const ModuleStatus& module) { return module.margin < 0ns; }), "buffer_margin",
              "unsaved triggers need samples older than the buffer on module {}")
        .is({delay});
  }

  void check_paces() {
    for (const HostPace& pace :
         status_.leader ? status_.trigger->slowest.hosts : std::span<const HostPace>()) {
      if (pace.slow_for >= longest_slow_spell) {
        raise("slow_host",
              fmt::format("host {} has been slow for {} s, and has not yet done all its work in time since "
                          "(its samples now take {} ms to fetch and store, and others' {} ms)",
                          pace.host, pace.slow_for / 1s, pace.part_time / 1ms,
                          status_.trigger->slowest.typical_part_time / 1ms))
            .explains({delay, overload, refusals});
      }
    }
  }

  void check_copies() {
    const bool sees_storage = std::ranges::count(silent_.out_of_sight(), Role::storage, &Node::role) == 0;
    if (const Result<> can_save = check_can_save(config_, status_, status_.retired);
        !can_save && sees_storage) {
      Alarm& alarm = raise("cannot_save", "nothing can be saved: " + can_save.error().message);
      advise_return_of(silent_.of({Role::storage}), alarm);
      alarm.is({unformed}).explains({storage_absent, waiting, no_room, delay, overload, refusals});
      if (silent_.of({Role::storage}).empty()) {
        alarm.is({no_room});
      }
    }
    for (const Node& monitor : config_.nodes_of(Role::monitor)) {
      for (const std::string& text : status_.reports.at(monitor.id.value).value_or(Report{}).alarms) {
        if (tells_of_loss(text)) {
          raise("data_lost", text);
        }
      }
    }
    // After a start the storage nodes need a moment to find each other's copies.
    const bool is_settling = was_just_started(status_, config_) && status_.not_answering.empty() &&
                             (!status_.leader || status_.trigger->led_for < longest_settling);
    const SilentNodes::Nodes undrained = absent_draining_nodes(config_, status_);
    if (!undrained.empty() && !is_starting(status_, config_)) {
      raise("single_copies",
            fmt::format(
                "a retired node is out that may have the only copies of saved data ({}); bring it back, "
                "or give it up by repeating `pluck retire`",
                some_names(undrained)))
          .is({lacking_copies});
    } else if (const uint64_t count = count_unplanned_single_copies(config_, status_);
               count > 0 && !is_settling && !is_starting(status_, config_)) {
      raise("single_copies",
            fmt::format("some saved data lacks a copy, and may be on one disk only ({} blobs)", count))
          .is({lacking_copies});
    }
    if (const std::optional<uint64_t> count = count_single_rack_blobs(config_, status_); count > 0) {
      raise(
          "single_rack",
          fmt::format("some saved data lies in one rack only, and would be lost with it ({} copies)", *count))
          .is({lacking_copies});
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
      Alarm& alarm = raise_for(range_names(state->excluded - config_.detector.links_of(state->uninstalled)),
                               "links_excluded", "an operator has excluded link {} from new records");
      if (are_all_excluded(*state, config_) && state->phase == RunPhase::running) {
        alarm.text += "; that is every link, so no sample is saved";
        alarm.severity = Severity::critical;
      }
      if (trend(unexcused_metric).value_or(0) == 0) {
        alarm.explains({gaps});
      }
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
      raise("clock_skew",
            fmt::format("the clock of {} on host {} is {} this host's", some_of(names, max_named),
                        some_of(std::vector(hosts.begin(), hosts.end()), max_named), offset_in_words(offset)))
          .explains({gaps});
    }
  }

  void check_finders() {
    raise_for(nodes_where([](const Node& node, const std::optional<Report>& report) {
                return node.role == Role::finder && report && find_metric(*report, "behind") == 1;
              }),
              "finder_behind", "hits come late, or samples go unsearched, at {}");
  }

  void check_archive() {
    if (!lag_) {
      return;
    }
    if (lag_->behind() > most_waiting_volumes) {
      raise("archive_behind",
            fmt::format("the archive is {} volumes behind: {}", lag_->behind(), lag_->in_words()))
          .is({unarchived})
          .explains({unarchived});
    }
    const double inflow = trend(inflow_metric).value_or(0);
    if (const double spare = lag_->room.value_or(INFINITY) - static_cast<double>(lag_->bytes);
        spare < inflow * seconds(least_time_until_archive_full)) {
      raise("archive_filling",
            fmt::format(
                "a folder of the archive has room for {:.3g} GB, and at this rate is full within {:.0f} min",
                *lag_->room / 1e9, spare > 0 ? std::ceil(spare / inflow / 60) : 1))
          .is({unarchived});
    }
    RangeSet<RunNumber> runs;
    for (const Range<VolumeId> volumes : log_state(status_)->volumes.lacking().ranges) {
      runs.add({run_of(volumes.begin), run_of(volumes.end - 1) + 1});
    }
    raise_for(range_names(runs), "archive_trouble",
              "run {} is archived without some lost data; bring its disk back, or see `pluck archive "
              "--accept-losses`");
  }

  void check_dumps() {
    if (!status_.leader) {
      return;
    }
    for (const DumpReport& dump : report_dumps(status_.trigger, status_.during.end)) {
      if (dump.progress && !dump.progress->trouble.empty()) {
        raise("dump_held_up", fmt::format("{} is held up: {}", dump.name(), dump.in_words()))
            .is({lacking_copies});
        break;
      }
    }
    if (const std::optional<DumpRoom>& room = status_.trigger->dump_room;
        room && room->now < config_.expected_dump) {
      raise("no_room_for_dump", fmt::format("a dump of {:g} s would be refused: {}",
                                            seconds(config_.expected_dump), in_words(*room)))
          .is({no_room});
    }
  }

  std::string_view way_to_room() const {
    return config_.archive.is_on()
               ? "Room comes back as the archive catches up. `pluck check` says what holds it up."
               : alarm_kind("disk_filling").advice;
  }

  /// Then the disks grow only from one volume to the next.
  bool does_archive_keep_up() const { return lag_ && lag_->fit > 0 && lag_->behind() < most_waiting_volumes; }

  void check_trends() {
    const double span = seconds(recent_span);
    if (const double count = trend(incomplete_metric).value_or(0); count > 0) {
      raise("records_incomplete",
            fmt::format("records saved with gaps in the last {:g} s: {:.0f}", span, count))
          .is({gaps});
    }
    if (trend(wait_p99_metric).value_or(0) > seconds(longest_wait)) {
      raise("slow_records",
            fmt::format("over 1% of the records of the last {:g} s waited longer than 250 ms", span))
          .is({delay});
    }
    if (const std::optional<double> left = trend(until_full_metric);
        left && *left > 0 && *left < seconds(least_time_until_full) && !does_archive_keep_up()) {
      raise("disk_filling",
            fmt::format("at this rate a storage disk is full within {:.0f} min", std::ceil(*left / 60)))
          .advises(std::string(way_to_room()))
          .is({unarchived, no_room});
    }
  }

  const ClusterStatus& status_;
  const Config& config_;
  std::optional<ArchiveLag> lag_ = archive_lag(status_, config_);
  SilentNodes silent_{status_, config_};
  std::vector<Alarm> alarms_;
  std::optional<Alarm> unraised_;
};

}  // namespace

std::vector<Alarm> find_alarms(const ClusterStatus& status, const Config& config) {
  return AlarmFinder(status, config).find();
}

}  // namespace pluck
