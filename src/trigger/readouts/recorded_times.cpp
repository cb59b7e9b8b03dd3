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

inline void RecordedTimes::note_end(ModuleId module, DetectorTime end) {
  PLUCK_CHECK(module.value < ends_.size());
  ends_[module.value] = std::max(ends_[module.value], end);
}

void RecordedTimes::add(TimeRange window, std::span<const ModuleId> modules) {
  add_window(all_.times, window);
  for (const ModuleId module : modules) {
    note_end(module, window.end);
  }
}

void RecordedTimes::add(const Rows& rows, RowSet complete) {
  const RowSet with_samples =
      complete & rows.where([](const TriggerRow& row) { return !row.samples.empty(); });
  rows.for_each_window(
      with_samples, [](const TriggerRow& row) { return row.window.end; },
      [this](ModuleId module, DetectorTime end) { note_end(module, end); });
  add_windows(all_.times, rows, with_samples);
}

void RecordedTimes::add_passed(const TriggerRow& trigger, std::span<const ReadoutState> readouts) {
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

void RecordedTimes::add_interim(const TriggerRow& trigger, const RangeSet<LinkId>& awaited) {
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

/// With their run-ups nearly all of them overlap, and those are added as one.
void RecordedTimes::add_windows(RangeSet<DetectorTime>& times, const Rows& rows, RowSet set) {
  if (set.empty()) {
    return;
  }
  TimeRange joined = rows[set.front()].window;
  for (const uint32_t place : set) {
    const TimeRange window = rows[place].window;
    if (window.begin - run_up <= joined.end && joined.begin - run_up <= window.end) {
      joined = {std::min(joined.begin, window.begin), std::max(joined.end, window.end)};
    } else {
      add_window(times, window);
    }
  }
  add_window(times, joined);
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
