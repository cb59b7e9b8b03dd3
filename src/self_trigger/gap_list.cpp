#include "self_trigger/gap_list.h"

namespace pluck {
namespace {

constexpr size_t most_gaps_of_module = 64;

}  // namespace

void GapList::add(TimeRange during, Range<ModuleId> modules) {
  for (ModuleId module = modules.begin; module < modules.end && !during.empty(); ++module) {
    RangeSet<DetectorTime>& times = times_[module];
    times.add(during);
    if (times.ranges.size() > 2 * most_gaps_of_module) {
      times.coarsen(most_gaps_of_module);
    }
  }
}

void GapList::add(TimeRange during, const RangeSet<ModuleId>& modules) {
  for (const Range<ModuleId> some : modules.ranges) {
    add(during, some);
  }
}

void GapList::forget_before(DetectorTime time) {
  for (auto& [module, times] : times_) {
    times.remove({DetectorTime::min(), time});
  }
  std::erase_if(times_, [](const auto& each) { return each.second.empty(); });
}

std::vector<SearchGap> GapList::within(TimeRange during) const {
  std::map<TimeRange, RangeSet<ModuleId>> alike;
  RangeSet<ModuleId> all;
  for (const auto& [module, times] : times_) {
    for (const TimeRange gap : times.ranges) {
      if (gap.overlaps(during)) {
        alike[gap & during].add({module, module + 1});
        all.add({module, module + 1});
      }
    }
  }
  if (alike.size() > max_search_gaps) {
    return {{during, all}};
  }
  std::vector<SearchGap> gaps;
  gaps.reserve(alike.size());
  for (auto& [gap, modules] : alike) {
    gaps.push_back({gap, std::move(modules)});
  }
  return gaps;
}

}  // namespace pluck
