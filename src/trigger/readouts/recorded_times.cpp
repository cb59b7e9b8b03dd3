#include "trigger/readouts/recorded_times.h"

namespace pluck {
namespace {

/// Each window counts as recorded from this long before its beginning, so that those of a steady run make one
/// range. Its end is exact: with right clocks no recorded time lies ahead.
constexpr Duration run_up = 1s;

DetectorTime end_of(const RangeSet<DetectorTime>& times) {
  return times.empty() ? DetectorTime{} : times.ranges.back().end;
}

}  // namespace

RecordedTimes::RecordedTimes(const Config& config, const LogState& inherited)
    : config_(config), sets_(config), interim_ends_(config.nodes_of(Role::readout).size()) {
  for (const TimeRange range : inherited.recorded.ranges) {
    all_.times.add(range & TimeRange{{}, end_of_time});
  }
  all_.times.coarsen(max_recorded_ranges);
  const DetectorTime end = inherited_end_ = end_of(all_.times);
  ends_.assign(sets_.of_module.size(), end);
  for (const auto [module, length] : inherited.recorded_lags) {
    if (module.value < ends_.size()) {
      ends_[module.value] = end - std::clamp(length, 0ns, end.time_since_epoch());
    }
  }
}

void RecordedTimes::add(const Trigger& trigger) {
  PLUCK_CHECK(trigger.modules.empty() || trigger.modules.back().value < ends_.size());
  add_window(all_.times, trigger.window);
  for (const ModuleId module : trigger.modules) {
    ends_[module.value] = std::max(ends_[module.value], trigger.window.end);
  }
}

void RecordedTimes::add_passed(const Trigger& trigger, std::span<const ReadoutState> readouts) {
  for (const ModuleId module : trigger.modules) {
    TimeRange passed = trigger.window;
    for (const uint32_t node : sets_.nodes[sets_.of_module.at(module.value)]) {
      const Kept& last = readouts[node].last;
      passed.end = std::min(passed.end, last.has_shut_rings ? DetectorTime{} : last.clock);
    }
    if (!passed.empty()) {
      add_window(all_.times, passed);
      ends_[module.value] = std::max(ends_[module.value], passed.end);
    }
  }
}

void RecordedTimes::add_interim(const Trigger& trigger, const RangeSet<LinkId>& awaited) {
  add_window(all_.times, trigger.window);
  for (const ModuleId module : trigger.modules) {
    const LinkRange links = config_.detector.links_of(module);
    for (LinkId link = links.begin; link < links.end; ++link) {
      if (!awaited.contains(link)) {
        DetectorTime& end = interim_ends_[deal(link, config_.detector, config_.layout, interim_ends_.size())];
        end = std::max(end, trigger.window.end);
      }
    }
  }
}

void RecordedTimes::add_window(RangeSet<DetectorTime>& times, TimeRange window) {
  times.add({window.begin - run_up, window.end});
  times.coarsen(max_recorded_ranges);
}

std::vector<DetectorTime> RecordedTimes::ends_by_node() const {
  std::vector<DetectorTime> by_set(sets_.nodes.size());
  for (size_t module = 0; module < ends_.size(); ++module) {
    DetectorTime& end = by_set[sets_.of_module[module]];
    end = std::max(end, ends_[module]);
  }
  std::vector<DetectorTime> ends = interim_ends_;
  for (size_t set = 0; set < by_set.size(); ++set) {
    for (const uint32_t readout : sets_.nodes[set]) {
      ends[readout] = std::max(ends[readout], by_set[set]);
    }
  }
  return ends;
}

/// Rings that are shut have said so, or began after their node's last answer.
std::vector<RecordedLag> RecordedTimes::lags(std::span<const ReadoutState> readouts) const {
  const DetectorTime end = end_of(all_.times);
  const auto may_have_such_rings = [&](uint32_t readout) {
    return readouts[readout].last.has_shut_rings || readouts[readout].last.clock + tolerance < end;
  };
  std::vector<RecordedLag> lags;
  for (ModuleId module; module.value < ends_.size(); ++module) {
    const DetectorTime own = ends_[module.value];
    // An inherited end may have had the tolerance already.
    const Duration allowed = own > inherited_end_ ? tolerance : 0ns;
    if (own + allowed < end &&
        std::ranges::any_of(sets_.nodes[sets_.of_module[module.value]], may_have_such_rings)) {
      lags.push_back({module, end - own});
    }
  }
  return lags;
}

}  // namespace pluck
