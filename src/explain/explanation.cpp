#include "explain/explanation.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "core/wording.h"
#include "format/link_trouble.h"
#include "output/text.h"

namespace pluck {
namespace {

/// Waits up to this long are ordinary.
constexpr Duration notable_delay = 250ms;
constexpr size_t max_named = 4;

struct SelectionWords {
  const Accepted& accepted;
  const RunSettings& settings;

  std::string operator()(const ListedModules& /*listed*/) const { return "The decision listed them."; }
  std::string operator()(AllModules /*all*/) const {
    return settings.uninstalled.empty()
               ? "The decision asked for all modules."
               : "The decision asked for all modules, which means those that were installed.";
  }
  std::string operator()(RandomModules random) const {
    return fmt::format(
        "A weighted random draw of {}, from the run's seed {} and the decision's key and time.", random.count,
        settings.selection.seed);
  }
  std::string operator()(SequentialModules sequential) const {
    return fmt::format("The next {} in sequence, with the run's cursor at module {}.", sequential.count,
                       accepted.cursor);
  }
  std::string operator()(const ActiveModules& active) const {
    RangeSet<ModuleId> struck;
    size_t counted = 0;
    for (const Hit& hit : active.hits) {
      if (const ModuleId module = settings.detector.module_of(hit.link);
          hit.charge >= settings.selection.min_charge && !settings.uninstalled.contains(module)) {
        struck.add({module, module + 1});
        ++counted;
      }
    }
    return fmt::format(
        "Activity: {} of {} hits had a charge of {} or more, in modules {}. Neighbours to each side: {}.",
        counted, active.hits.size(), settings.selection.min_charge, list_ranges(struck), active.neighbours);
  }
};

/// With no nodes if they are not known.
ReadoutSetup readout_setup(const TriggerTrace& trace, const RunSettings& settings, const Config& config) {
  if (trace.readout.nodes > 0) {
    return trace.readout;
  }
  const size_t nodes = config.detector == settings.detector ? config.nodes_of(Role::readout).size() : 0;
  return {config.buffer, config.layout, static_cast<uint32_t>(nodes)};
}

class Explainer {
 public:
  Explainer(const TriggerTrace& trace, const RunSettings& settings, const Config& config)
      : trace_(trace),
        settings_(settings),
        config_(config),
        readout_(readout_setup(trace, settings, config)) {}

  Explanation explain() const {
    const Accepted& accepted = trace_.record.accepted;
    const DetectorTime end = trace_.record.window().end;
    Explanation explanation{
        .selection = std::visit(SelectionWords{accepted, settings_}, accepted.decision.selector),
        .lateness = trace_.arrived_at - end,
        .losses = losses()};
    if (explanation.lateness > notable_delay) {
      explanation.delays.push_back(
          {"late_trigger",
           fmt::format("The decision was late: it reached the leader {} after its window had ended.",
                       in_words(explanation.lateness))});
    }
    if (trace_.saved) {
      explanation.saving = trace_.saved->committed_at() - due_at();
      if (*explanation.saving > notable_delay) {
        Conclusion slow = why_slow();
        slow.text = fmt::format("Saving took {}: {}", in_words(*explanation.saving), slow.text);
        explanation.delays.push_back(std::move(slow));
      }
    }
    return explanation;
  }

 private:
  /// From then on, only the cluster is to blame for a wait.
  DetectorTime due_at() const { return std::max(trace_.arrived_at, trace_.record.window().end); }

  /// Such as "readout-2" or "readout nodes 0-3".
  std::string readouts_of(const RangeSet<LinkId>& links) const {
    if (readout_.nodes == 0) {
      return "the readout nodes of that time";
    }
    RangeSet<uint32_t> readouts;
    for (const LinkRange range : links.ranges) {
      for (LinkId link = range.begin; link < range.end; ++link) {
        const uint32_t readout = deal(link, settings_.detector, readout_.layout, readout_.nodes);
        readouts.add({readout, readout + 1});
      }
    }
    const bool is_one = readouts.ranges.size() == 1 && readouts.ranges.front().size() == 1;
    return (is_one ? "readout-" : "readout nodes ") + list_ranges(readouts);
  }

  /// Those on the links' hosts, by today's configuration. Others may take their place.
  std::string builders_for(const RangeSet<LinkId>& links) const {
    const std::span<const Node> readouts = config_.nodes_of(Role::readout);
    std::set<std::string_view> hosts;
    for (const LinkRange range :
         readouts.size() == readout_.nodes ? links.ranges : std::span<const LinkRange>()) {
      for (LinkId link = range.begin; link < range.end && !readouts.empty(); ++link) {
        hosts.insert(readouts[deal(link, settings_.detector, readout_.layout, readout_.nodes)].host);
      }
    }
    std::vector<std::string> names;
    for (const Node& builder : config_.nodes_of(Role::builder)) {
      if (hosts.contains(builder.host)) {
        names.push_back(builder.name);
      }
    }
    return names.empty() ? "the builders" : fmt::format("the builders ({})", some_of(names, max_named));
  }

  RangeSet<LinkId> links_missing_for(GapReason reason) const {
    RangeSet<LinkId> links;
    for (const Gap& gap : trace_.record.missing) {
      if (gap.reason == reason) {
        links.add({gap.link, gap.link + 1});
      }
    }
    return links;
  }

  /// A host that is ahead by less than the buffer only overwrites its samples sooner.
  const WrongClock* wrong_clock_of(LinkId link, GapReason reason) const {
    const auto found = std::ranges::find_if(trace_.wrong_clocks, [&](const WrongClock& clock) {
      const bool only_overwrites =
          clock.whose == WrongClock::Whose::host && 0ns < clock.offset && clock.offset <= readout_.buffer;
      return clock.links.contains(link) && (!only_overwrites || reason == GapReason::overwritten);
    });
    return found == trace_.wrong_clocks.end() ? nullptr : &*found;
  }

  /// In words, or nothing.
  std::string clock_to_blame(const Gap& gap) const {
    if (gap.reason != GapReason::link_gap && gap.reason != GapReason::overwritten &&
        gap.reason != GapReason::not_arrived) {
      return {};
    }
    const WrongClock* const clock = wrong_clock_of(gap.link, gap.reason);
    if (clock != nullptr && clock->whose == WrongClock::Whose::link) {
      return fmt::format("The link's clock was {} its host's.", offset_in_words(clock->offset));
    }
    // When all hosts go back together, each seems behind for the moment until the leader's time follows.
    const bool went_back =
        trace_.saved && trace_.saved->written_at + notable_delay < trace_.accepted.written_at;
    if (clock != nullptr && clock->whose == WrongClock::Whose::host && !went_back) {
      return fmt::format("The clock of the link's host was {} the others'.", offset_in_words(clock->offset));
    }
    return clock != nullptr || went_back ? "The clock of the link's host was set back." : "";
  }

  Conclusion why_slow() const {
    if (const auto& dump = trace_.record.dump) {
      return {"dump",
              fmt::format("a dump is copied with what capacity is spare. All of it had a first copy {} "
                          "before it was saved.",
                          in_words(TimeRange{dump->written_at, trace_.saved->committed_at()}.size()))};
    }
    if (const RangeSet<LinkId> links = links_missing_for(GapReason::readout_unreachable); !links.empty()) {
      return {"slow_readout", fmt::format("it waited in vain for {}.", readouts_of(links))};
    }
    if (const RangeSet<LinkId> links = links_missing_for(GapReason::not_arrived); !links.empty()) {
      const LinkId first = links.ranges.front().begin;
      return {wrong_clock_of(first, GapReason::not_arrived) != nullptr ? "wrong_clock" : "stalled_link",
              fmt::format("it waited in vain for links {}.", list_ranges(links))};
    }
    if (trace_.saved->epoch != trace_.accepted.epoch) {
      return {"takeover", "its leader failed, and the next one finished it."};
    }
    const Duration for_log = std::max(trace_.accepted.committed_at() - due_at(), trace_.saved->commit_took);
    if (2 * for_log >= trace_.saved->committed_at() - due_at()) {
      return {"slow_log", "the log waited for storage nodes or for etcd."};
    }
    RangeSet<LinkId> links;
    for (const ModuleId module : trace_.record.accepted.modules) {
      links.add(settings_.detector.links_of(module));
    }
    return {
        "slow_fetch",
        fmt::format("its samples were slow to be fetched or stored. The log does not tell who held them up. "
                    "They came from {}, through {}, to the storage nodes; `pluck history` has the alarms.",
                    readouts_of(links), builders_for(links))};
  }

  std::vector<Loss> losses() const {
    std::map<std::tuple<SampleRange, GapReason, std::string>, RangeSet<LinkId>> alike;
    for (const Gap& gap : trace_.record.missing) {
      alike[{gap.range, gap.reason, clock_to_blame(gap)}].add({gap.link, gap.link + 1});
    }
    std::vector<Loss> losses;
    for (auto& [kind, links] : alike) {
      const auto& [range, reason, clock] = kind;
      Loss& loss = losses.emplace_back(Loss{std::move(links), range, reason});
      loss.why = clock.empty() ? why_missing(loss) : Conclusion{"wrong_clock", clock};
    }
    return losses;
  }

  Conclusion why_missing(const Loss& loss) const {
    switch (loss.reason) {
      case GapReason::link_gap:
        return {"link_gap", "The link skipped them, lost them on the way, or had not started."};
      case GapReason::not_arrived:
        return {"stalled_link", "The link had stalled, and the record stopped waiting for it."};
      case GapReason::readout_unreachable:
        if (trace_.record.is_dump()) {
          return {"slow_readout",
                  fmt::format("Either {} was out of reach, or the disk with the only copy was lost.",
                              readouts_of(loss.links))};
        }
        return {"slow_readout",
                fmt::format("No answer came from {} while its buffer could still have had them.",
                            readouts_of(loss.links))};
      case GapReason::excluded:
        return {"excluded", "An operator had excluded the link. `pluck include` undoes that."};
      case GapReason::lost:
        return {"lost", "They were saved, but no storage node has a good copy of their pack any more."};
      case GapReason::overwritten:
        break;
    }
    const Duration age = trace_.arrived_at - settings_.detector.time_of(loss.range.end - 1);
    if (age > readout_.buffer) {
      return {"late_trigger",
              fmt::format(
                  "The decision came too late for them: they were {} old or more, and the buffer holds {}.",
                  in_words(age), in_words(readout_.buffer))};
    }
    return {"slow_readout",
            fmt::format("The decision came in time, but {} was frozen or down when the ring "
                        "overwrote them, or word of the trigger reached it too late, or {}.",
                        readouts_of(loss.links),
                        trace_.record.is_dump() ? "its disk was too slow, or was lost with the only copy"
                                                : "has lost its rings since")};
  }

  const TriggerTrace& trace_;
  const RunSettings& settings_;
  const Config& config_;
  ReadoutSetup readout_;
};

}  // namespace

Explanation explain_trigger(const TriggerTrace& trace, const RunSettings& settings, const Config& config) {
  return Explainer(trace, settings, config).explain();
}

std::string in_words(Duration duration) {
  const double length = seconds(duration);
  if (length >= 1) {
    return fmt::format("{:.2f} s", length);
  }
  return length >= 1e-3 ? fmt::format("{:.1f} ms", length * 1e3) : fmt::format("{:g} us", length * 1e6);
}

}  // namespace pluck
