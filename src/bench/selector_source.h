// Where generated triggers fall.
#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <vector>

#include "bench/dice.h"
#include "bench/mix.h"
#include "core/geometry.h"
#include "format/decision.h"

namespace pluck {

/// Modules are ranked by popularity. The ranking depends on the seed and the time alone, so all the slices of
/// one traffic agree on it.
class SelectorSource {
 public:
  SelectorSource(const TrafficSpec& spec, const Geometry& detector, Dice dice);

  /// Moves on to the ranking that holds this long after the origin.
  void shift_ranking(Duration elapsed);

  /// 1 to 10 modules, 3.5 on average, by any of the four selectors.
  Selector any(TimeRange window);
  /// Some of the five highest in rank.
  Selector hot();
  /// 1 to 10 of the modules that hot() leaves alone.
  Selector bystander();
  /// Consecutive modules, among the five around the highest in rank.
  Selector neighbours();
  /// Any one module, whatever its rank.
  Selector one();
  /// 1 to 10 consecutive modules in that part of the detector, which has at least one.
  Selector within(Range<double> fractions);
  /// 1 to 10 modules of the group that has the highest in rank.
  Selector in_one_group();
  /// A module in each of 2 to 10 groups, at even distances round the list of groups.
  Selector across_groups();

 private:
  using Weighted = boost::random::discrete_distribution<uint32_t>;

  uint32_t draw_count();
  uint32_t hot_count() const;
  Range<ModuleId> around(ModuleId centre, uint32_t count) const;
  ActiveModules activity(Range<ModuleId> modules, TimeRange window);
  template <class DrawRank>
  ListedModules distinct(uint32_t count, Range<uint32_t> ranks, DrawRank draw_rank);
  static ListedModules listing(Range<ModuleId> modules);
  ListedModules evenly(uint32_t count, Range<uint32_t> ranks);
  void shuffle_ranking(int64_t period);

  TrafficSpec spec_;
  Geometry detector_;
  Dice dice_;
  Weighted zipf_;
  Weighted counts_;
  std::vector<ModuleId> ranking_;
  int64_t period_ = 0;
  size_t first_group_ = 0;  ///< The one with the highest in rank.
};

}  // namespace pluck
