#include "trigger/model/demand.h"

#include "core/limit.h"
#include "core/result.h"
#include "trigger/model/hull.h"

namespace pluck {
namespace {

/// Changes are noted this coarsely, so that neighbouring windows make one entry.
constexpr int64_t change_samples = 64 * frame_samples;
constexpr Limit most_changes{"changed ranges of a module", 64, 4};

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

int64_t Demand::add(SampleRange range, std::span<const ModuleId> modules) {
  if (range.empty()) {
    return 0;
  }
  is_exact_ = false;
  const bool is_long = range.size() > most_short_samples;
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

void Demand::remove(SampleRange range, std::span<const ModuleId> modules) {
  if (range.empty()) {
    return;
  }
  is_exact_ = false;
  for (const ModuleId id : modules) {
    Module& module = modules_[id.value];
    module.windows.remove(range);
    module.note_change(range);
    // Where few windows overlap, this keeps the bound so close that no question needs the exact size.
    if (const int64_t excess = module.most_size - module.windows.total_length(); excess > 0) {
      module.most_size -= excess;
      most_total_size_ -= excess;
      module.counted = {};
    }
  }
}

int64_t Demand::tighten(Module& module) const {
  if (!std::exchange(module.is_exact, true)) {
    const int64_t size = module.windows.covered(all_time);
    PLUCK_CHECK(size <= module.most_size);
    most_total_size_ -= std::exchange(module.most_size, size) - size;
    const std::vector<SampleRange> still_needed = module.windows.stretches(module.counted, 1);
    module.counted = still_needed.empty() ? SampleRange{} : still_needed.front();
  }
  return module.most_size;
}

int64_t Demand::total_size() const {
  if (!std::exchange(is_exact_, true)) {
    for (Module& module : modules_) {
      tighten(module);
    }
  }
  return most_total_size_;
}

int64_t Demand::growth(ModuleId module, SampleRange range) const {
  return range.empty() ? 0 : range.size() - modules_[module.value].windows.covered(range);
}

SampleSet Demand::take_changed(ModuleId id) {
  Module& module = modules_[id.value];
  tighten(module);  // This keeps the bound close, and frees what is no longer needed.
  module.last_changed = {};
  return std::exchange(module.changed, {});
}

}  // namespace pluck
