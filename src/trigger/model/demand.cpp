#include "trigger/model/demand.h"

#include "core/limit.h"
#include "core/result.h"

namespace pluck {
namespace {

/// Changes are noted this coarsely, so that neighbouring windows make one entry.
constexpr int64_t change_samples = 64 * frame_samples;
constexpr Limit most_changes{"changed ranges of a module", 64, 4};

SampleRange hull_of(SampleRange a, SampleRange b) {
  return {std::min(a.begin, b.begin), std::max(a.end, b.end)};
}

bool lies_within(SampleRange part, SampleRange whole) {
  return whole.begin <= part.begin && part.end <= whole.end;
}

}  // namespace

int64_t Demand::Module::add_to_counted(SampleRange range) {
  const int64_t growth = most_growth(range);
  counted = range.overlaps(counted) ? hull_of(range, counted) : range;
  return growth;
}

void Demand::Module::add_to_changed(SampleRange range) {
  range = {SampleIndex{range.begin.value / change_samples * change_samples},
           SampleIndex{(range.end.value + change_samples - 1) / change_samples * change_samples}};
  changed.add(range);
  if (changed.ranges.size() > most_changes()) {
    changed.coarsen(most_changes() / 4);
  }
  last_changed = *std::ranges::upper_bound(changed.ranges, range.begin, {}, &SampleRange::end);
}

int64_t Demand::add(SampleRange range, std::span<const ModuleId> modules, std::optional<TriggerId> trigger) {
  if (range.empty() || modules.empty()) {
    return 0;
  }
  const bool is_long = range.size() > most_short_samples;
  const auto may_be_covered = [this](ModuleId id) { return modules_[id.value].vetoes == 0; };
  if (!is_long && lies_within(range, recent_) && std::ranges::all_of(modules, may_be_covered) && trigger &&
      uncounted_.can_add(*trigger)) {
    uncounted_.add(*trigger, range, modules);
    for (const ModuleId id : modules) {
      modules_[id.value].most_size += range.size();
      modules_[id.value].uncounted += range.size();
    }
    uncounted_end_ = std::max(uncounted_end_, range.end);
    most_total_size_ += range.size() * std::ssize(modules);
    return range.size() * std::ssize(modules);
  }
  int64_t total_growth = 0;
  for (const ModuleId id : modules) {
    Module& module = modules_[id.value];
    const int64_t most_growth = is_long ? module.add_to_counted(range) : range.size();
    module.most_size += most_growth;
    total_growth += most_growth;
    module.windows.add(range);
    module.note_change(range);
  }
  most_total_size_ += total_growth;
  return total_growth;
}

void Demand::remove(SampleRange range, std::span<const ModuleId> modules, std::optional<TriggerId> trigger) {
  if (range.empty()) {
    return;
  }
  if (trigger && uncounted_.remove(*trigger)) {
    for (const ModuleId id : modules) {
      modules_[id.value].most_size -= range.size();
      modules_[id.value].uncounted -= range.size();
    }
    most_total_size_ -= range.size() * std::ssize(modules);
    return;
  }
  for (const ModuleId id : modules) {
    Module& module = modules_[id.value];
    module.windows.remove(range);
    module.note_change(range);
    // Where few windows overlap, this keeps the bound so close that no question needs the exact size.
    if (const int64_t excess = module.most_size - module.uncounted - module.windows.total_length();
        excess > 0) {
      module.most_size -= excess;
      most_total_size_ -= excess;
      module.counted = {};
    }
  }
}

void Demand::set_recent(SampleRange recent, int64_t room) {
  room_ = room;
  if (std::exchange(recent_, recent) != recent) {
    count_windows(recent);
    uncounted_end_ = std::min(uncounted_end_, recent.end);
  }
}

void Demand::forbid_cover(std::span<const ModuleId> modules, bool is_forbidden) {
  for (const ModuleId id : modules) {
    Module& module = modules_[id.value];
    module.vetoes += is_forbidden ? 1 : -1;
    PLUCK_CHECK(module.vetoes >= 0);
    if (module.uncounted > 0) {
      count_windows();
    }
  }
}

void Demand::count_windows(SampleRange spared) const {
  uncounted_.remove_outside(spared, [this](ModuleId id, SampleRange range) {
    Module& module = modules_[id.value];
    module.uncounted -= range.size();
    module.windows.add(range);
    module.note_change(range);
  });
}

int64_t Demand::size(ModuleId id) const {
  count_windows();
  return tighten(modules_[id.value]);
}

int64_t Demand::tighten(Module& module) const {
  if (!std::exchange(module.is_exact, true)) {
    const int64_t size = module.uncounted + module.windows.covered(all_time);
    PLUCK_CHECK(size <= module.most_size);
    most_total_size_ -= std::exchange(module.most_size, size) - size;
    const std::vector<SampleRange> still_needed = module.windows.stretches(module.counted, 1);
    module.counted = still_needed.empty() ? SampleRange{} : still_needed.front();
  }
  return module.most_size;
}

int64_t Demand::total_size() const {
  for (Module& module : modules_) {
    tighten(module);
  }
  return most_total_size_;
}

int64_t Demand::growth(ModuleId module, SampleRange range) const {
  count_windows();
  return range.empty() ? 0 : range.size() - modules_[module.value].windows.covered(range);
}

std::vector<SampleRange> Demand::ranges(ModuleId module, SampleRange within, size_t most) const {
  count_windows();
  return modules_[module.value].windows.stretches(within, most);
}

std::vector<SampleRange> Demand::claims(ModuleId id, SampleRange within, size_t most) const {
  const Module& module = modules_[id.value];
  const SampleRange covered = module.cover & within;
  if (covered.empty()) {
    return module.windows.stretches(within, most);
  }
  std::vector<SampleRange> claims = module.windows.stretches({within.begin, covered.begin}, most);
  if (claims.size() < most) {
    claims.push_back(covered);
    const std::vector<SampleRange> later =
        module.windows.stretches({covered.end, within.end}, most - claims.size());
    claims.insert(claims.end(), later.begin(), later.end());
  }
  return claims;
}

SampleSet Demand::take_changed(ModuleId id) {
  Module& module = modules_[id.value];
  const SampleRange wanted{recent_.begin, uncounted_end_};
  // This also keeps the bound close, and frees what is no longer needed.
  if (const int64_t counted = tighten(module) - module.uncounted;
      module.uncounted > 0 && counted + wanted.size() > room_) {
    count_windows();
  }
  if (const SampleRange cover = module.uncounted > 0 ? wanted : SampleRange{}; cover != module.cover) {
    module.changed.add(std::exchange(module.cover, cover));
    module.changed.add(cover);
  }
  module.last_changed = {};
  return std::exchange(module.changed, {});
}

}  // namespace pluck
