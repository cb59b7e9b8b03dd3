#include "core/range.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <array>
#include <set>

namespace pluck {
namespace {

using Model = std::set<int>;
constexpr int universe = 60;

/// Sometimes empty or reversed.
Range<int> any_range() {
  const int begin = *rc::gen::resize(100, rc::gen::inRange(0, universe - 12));
  return {begin, begin + *rc::gen::resize(100, rc::gen::inRange(-2, 12))};
}

Model values_of(Range<int> range) {
  Model values;
  for (int value = range.begin; value < range.end; ++value) {
    values.insert(value);
  }
  return values;
}

Model values_of(const RangeSet<int>& set) {
  Model values;
  for (size_t i = 0; i < set.ranges.size(); ++i) {
    RC_ASSERT(!set.ranges[i].empty());
    if (i > 0) {
      RC_ASSERT(set.ranges[i - 1].end < set.ranges[i].begin);
    }
    values.merge(values_of(set.ranges[i]));
  }
  return values;
}

Model common(const Model& a, const Model& b) {
  Model both;
  std::ranges::set_intersection(a, b, std::inserter(both, both.end()));
  return both;
}

RangeSet<int> any_set() {
  RangeSet<int> set;
  for (int left = *rc::gen::inRange(0, 9); left > 0; --left) {
    set.add(any_range());
  }
  return set;
}

RC_GTEST_PROP(Range, BehavesLikeItsValues, ()) {
  const Range<int> a = any_range();
  const Range<int> b = any_range();
  RC_ASSERT(a.size() == std::ssize(values_of(a)));
  RC_ASSERT(a.contains(b.begin) == values_of(a).contains(b.begin));
  RC_ASSERT(values_of(a & b) == common(values_of(a), values_of(b)));
  RC_ASSERT(a.overlaps(b) == !common(values_of(a), values_of(b)).empty());
}

RC_GTEST_PROP(RangeSet, AddsALargeSetLikeEachOfItsRanges, ()) {
  std::array<RangeSet<int>, 2> sets;
  for (RangeSet<int>& set : sets) {
    const int first = *rc::gen::resize(100, rc::gen::inRange(0, 100));
    for (int place = first; place < first + 80; ++place) {
      const Range<int> range = any_range();
      set.add({range.begin + 20 * place, range.end + 20 * place});
    }
  }
  Model model = values_of(sets[0]);
  model.merge(values_of(sets[1]));
  sets[0].add(sets[1]);
  RC_ASSERT(values_of(sets[0]) == model);
  sets[0].add(sets[0]);
  RC_ASSERT(values_of(sets[0]) == model);
}

/// One by one, they would move terabytes.
TEST(RangeSet, AddsMillionsOfRangesBetweenItsOwn) {
  constexpr int count = 2'000'000;
  std::array<RangeSet<int>, 2> sets;
  for (int place = 0; place < 2 * count; ++place) {
    sets.at(place % 2).add({2 * place, 2 * place + 1});
  }
  sets[0].add(sets[1]);
  EXPECT_EQ(sets[0].ranges.size(), 2 * count);
  EXPECT_TRUE(std::ranges::is_sorted(sets[0].ranges));
}

RC_GTEST_PROP(RangeSet, AddsAndRemovesLikeASetOfValues, (const std::vector<bool>& additions)) {
  RangeSet<int> set;
  Model model;
  for (const bool adding : additions) {
    const Range<int> range = any_range();
    RC_ASSERT(set.overlaps(range) == !common(model, values_of(range)).empty());
    RC_ASSERT(set.contains(range.end) == model.contains(range.end));
    if (adding) {
      set.add(range);
      model.merge(values_of(range));
    } else {
      set.remove(range);
      std::erase_if(model, [&](int value) { return range.contains(value); });
    }
    RC_ASSERT(values_of(set) == model);
  }
}

RC_GTEST_PROP(RangeSet, CombinesLikeSetsOfValues, ()) {
  RangeSet<int> a = any_set();
  const RangeSet<int> b = any_set();
  const Model both = common(values_of(a), values_of(b));
  RC_ASSERT(a.overlaps(b) == !both.empty());
  RC_ASSERT(values_of(a & b) == both);

  Model model = values_of(a);
  std::erase_if(model, [&](int value) { return both.contains(value); });
  RC_ASSERT(values_of(a - b) == model);

  model.merge(values_of(b));
  a.add(b);
  RC_ASSERT(values_of(a) == model);
}

RC_GTEST_PROP(RangeSet, CoarseningClosesOnlyTheNarrowestHoles, ()) {
  const RangeSet<int> fine = any_set();
  const auto limit = *rc::gen::inRange<size_t>(1, 5);
  RangeSet<int> coarse = fine;
  coarse.coarsen(limit);

  std::multiset<int> holes;
  for (size_t i = 1; i < fine.ranges.size(); ++i) {
    holes.insert(fine.ranges[i].begin - fine.ranges[i - 1].end);
  }
  size_t least_size = values_of(fine).size();
  for (; holes.size() >= limit; holes.erase(holes.begin())) {
    least_size += *holes.begin();
  }
  RC_ASSERT(coarse.ranges.size() == std::min(limit, fine.ranges.size()));
  RC_ASSERT(std::ranges::includes(values_of(coarse), values_of(fine)));
  RC_ASSERT(values_of(coarse).size() == least_size);
}

}  // namespace
}  // namespace pluck
