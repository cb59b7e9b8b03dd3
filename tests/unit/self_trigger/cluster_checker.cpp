#include "unit/self_trigger/cluster_checker.h"

#include "log/hole.h"
#include "self_trigger/decision_desk.h"
#include "sim/configs.h"
#include "support/sim_config.h"
#include "unit/self_trigger/plain_clusters.h"

namespace pluck::sim {
namespace {

constexpr std::string_view once = "one record a cluster";
constexpr std::string_view accounted = "unsearched time";

}  // namespace

Config self_triggered_config(LinkLayout layout) {
  Config config = small_config({.readouts = 3});
  config.detector = {.modules = 6, .links_per_module = 3, .channels = 2, .sample_period = 200us};
  config.selection.weights.assign(config.detector.modules, 1);
  config.layout = layout;
  config.buffer = 4s;
  config.hold = 4s;
  config.simulation.tracks_hz = 12;
  config.hits = {.threshold = 60, .max_rate_hz = 2000};
  config.self_trigger = {.min_hits = 1, .max_rate_hz = 100, .gap = 8ms, .before = 1ms, .after = 2ms};
  for (Node node : sim_nodes({{Role::finder, 3}, {Role::self_trigger, 2}})) {
    node.id = NodeId(config.nodes.size());
    node.host = node.role == Role::finder ? config.nodes_of(Role::readout)[node.index].host : node.host;
    config.nodes.push_back(std::move(node));
  }
  return config;
}

ClusterChecker::ClusterChecker(Trial& trial) : trial_(trial) {
  trial.cluster.network.tap = [this, before = trial.cluster.network.tap](NodeId from, NodeId to,
                                                                         std::vector<Message>& messages) {
    on_transmit(from, messages.front());
    before(from, to, messages);
  };
}

void ClusterChecker::on_transmit(NodeId from, const Message& message) {
  dispatch<Submit>(message, [&](const Submit& submit) {
    for (const Submission& each : submit.submissions) {
      trial_.ledger.note_submitted(each.decision);
    }
  });
  dispatch<Slices>(message, [&](const Slices& reply) {
    const uint32_t finder = trial_.config.node(from).index;
    SliceName name = reply.first;
    for (const Bytes& encoded : reply.encoded) {
      HitSlice slice = decode<HitSlice>(encoded.view(), HitSlice::encoded_in).value();
      const DetectorTime begin = slice.window.begin;
      slices_.insert({{finder, begin, name}, {finder, name.series, std::move(slice)}});
      ++name.number;
    }
  });
}

Livetime ClusterChecker::whole_livetime(RunNumber run) const {
  std::optional<RunHistory> history;
  for (const LoggedPage& page : trial_.ledger.pages()) {
    for (const RunEvent& event : page.events) {
      if (event.run == run && std::holds_alternative<RunStarted>(event.what)) {
        history.emplace(run, event.at, trial_.config.detector);
      } else if (history) {
        history->add(event);
      }
    }
  }
  return history.value().livetime({}, LivetimeDetail::intervals);
}

TypeLivetime ClusterChecker::livetime(RunNumber run) const {
  const Livetime whole = whole_livetime(run);
  const auto found = std::ranges::find(whole.types, cluster_type, &TypeLivetime::type);
  PLUCK_CHECK(found != whole.types.end());
  return *found;
}

Duration ClusterChecker::unsearched(uint32_t module, RunNumber run) const {
  const TimeRange span = whole_livetime(run).span;
  const TypeLivetime own = livetime(run);
  Duration length{};
  for (const DeadInterval& dead : own.intervals.value()) {
    if (dead.cause == name_of(DeadCause::unsearched) && dead.modules.contains(ModuleId{module})) {
      length += (dead.during & TimeRange{span.begin, span.end - 600ms}).size();
    }
  }
  return length;
}

std::vector<Decision> ClusterChecker::decisions(std::string_view type) const {
  std::vector<Decision> found;
  for (const auto& [id, trigger] : trial_.ledger.triggers()) {
    if (trigger.accepted.decision.type == type) {
      found.push_back(trigger.accepted.decision);
    }
  }
  return found;
}

void ClusterChecker::gather_terms() {
  for (const LoggedPage& page : trial_.ledger.pages()) {
    for (const SearchTerms& terms : page.header.state.search.value_or(SearchLog{}).terms) {
      const SearchTerms* const earlier = terms_at(terms.during.begin);
      trial_.findings.require(
          earlier == nullptr ||
              (earlier->during.begin == terms.during.begin && earlier->during.end <= terms.during.end &&
               earlier->settings == terms.settings && earlier->skipped == terms.skipped),
          once, "page {} changes terms", page.header.number);
      terms_[terms.during.begin] = terms;
    }
  }
}

const SearchTerms* ClusterChecker::terms_at(DetectorTime time) const {
  const auto next = terms_.upper_bound(time);
  return next != terms_.begin() && std::prev(next)->second.during.contains(time) ? &std::prev(next)->second
                                                                                 : nullptr;
}

/// Those that count. Each other hit must be of dead time, unless the settings leave it out.
std::vector<Pulse> ClusterChecker::pulses() {
  const Geometry& detector = trial_.config.detector;
  std::vector<Pulse> pulses;
  std::map<std::tuple<uint64_t, uint32_t, int64_t>, std::pair<uint32_t, bool>> counts;
  for (const auto& [name, slice] : slices_) {
    for (const FoundHit& hit : slice.content.hits) {
      const SearchTerms* const terms = terms_at(hit.t);
      const ModuleId module = detector.module_of(hit.link);
      const Pulse pulse = Pulse::of(hit, detector);
      if (terms == nullptr || terms->skipped.contains(slice.finder) || slice.content.is_unsure) {
        trial_.findings.require(!is_live({hit.t, hit.t + 1ns}, {module, module + 1}), accounted,
                                "a hit of module {} at {} is left out in live time", module,
                                nanoseconds(hit.t));
      } else if (pulse.is_enough_for(terms->settings)) {
        const int64_t second = hit.t.time_since_epoch() / 1s;
        auto& [count, is_over] = counts[{slice.series, pulse.wire, second}];
        is_over = is_over || ++count > terms->settings.max_rate_hz;
        if (!is_over && !counts[{slice.series, pulse.wire, second - 1}].second) {
          pulses.push_back(pulse);
        }
      }
    }
  }
  return pulses;
}

/// The run's clock may be a little off the detector's.
bool ClusterChecker::is_live(TimeRange during, Range<ModuleId> modules) const {
  for (ModuleId module = modules.begin; module < modules.end; ++module) {
    if (!(TimeSet{{{during.begin - 2ms, during.end + 2ms}}} - live_.at(module)).empty()) {
      return false;
    }
  }
  return true;
}

void ClusterChecker::settle() {
  const Geometry& detector = trial_.config.detector;
  trial_.faults.heal();
  trial_.run_for(8s);
  const RunNumber last_run = trial_.ledger.state().run;
  trial_.command(SetPhase{last_run, RunPhase::stopped});
  if (!trial_.await("the run to stop", [&] { return has_stopped(trial_.ledger.state(), last_run); }, 60s)) {
    return;
  }
  for (RunNumber run{1}; run <= last_run; ++run) {
    const TypeLivetime own = livetime(run);
    for (ModuleId module; module.value < detector.modules; ++module) {
      live_[module].add(whole_livetime(run).span);
      for (const DeadInterval& dead : own.intervals.value()) {
        live_[module].remove(dead.modules.contains(module) ? dead.during : TimeRange{});
      }
    }
  }
  const DetectorTime recently = whole_livetime(last_run).span.end - 1s;
  trial_.findings.require(is_live({recently - 1s, recently}, {{}, ModuleId{detector.modules}}), "recovers",
                          "the self-trigger has not come back for all modules");

  gather_terms();
  const auto gap_at = [&](DetectorTime time) {
    return terms_at(time) != nullptr ? terms_at(time)->settings.gap : search_period;
  };
  std::set<TriggerId> explained;
  for (const HitCluster& cluster : PlainClusters(detector, pulses(), gap_at).all()) {
    const SelfTriggerSettings& settings = terms_at(cluster.first.t)->settings;
    if (cluster.hits < settings.min_hits) {
      continue;
    }
    const Decision decision = decision_for(cluster, settings, detector);
    const LoggedTrigger* const logged = trial_.ledger.find(decision);
    const bool is_required = is_live({cluster.first.t, cluster.end}, cluster.modules());
    required_ += is_required ? 1 : 0;
    trial_.findings.require(!is_required || (logged != nullptr && logged->saved_at), accounted,
                            "{} lies in live time, and has no record", decision.key);
    if (logged != nullptr && std::ranges::equal(encode(logged->accepted.decision, newest_version).view(),
                                                encode(decision, newest_version).view())) {
      explained.insert(logged->accepted.trigger);
    }
  }
  for (const auto& [id, trigger] : trial_.ledger.triggers()) {
    const Decision& decision = trigger.accepted.decision;
    trial_.findings.require(decision.type != cluster_type || explained.contains(id), once,
                            "{} is not the decision of a whole cluster", decision.key);
  }
}

}  // namespace pluck::sim
