#include "bench/selector_source.h"

#include <algorithm>
#include <numeric>

#include "core/result.h"

namespace pluck {
namespace {

constexpr Duration ranking_period = 3s;
constexpr Duration roaming_period = 1s;

constexpr uint32_t max_count = 10;
/// Each count of modules is this much as likely as the one before, which makes the mean 3.5.
constexpr double count_ratio = 0.7627;
constexpr uint32_t hot_modules = 5;

constexpr double listed_share = 0.5;
constexpr double activity_share = 0.3;
constexpr double random_share = 0.1;

constexpr double median_hits = 8;
constexpr double hits_sigma = 1.25;
constexpr double most_hits = 400;
constexpr int64_t charge_spread = 4000;
constexpr int hit_field_bits = 21;

/// Redraws of a module that is already taken, before the next in rank is used. Steep skews need the bound.
constexpr int max_redraws = 32;
/// Above the streams that the slices draw from.
constexpr uint64_t first_ranking_stream = uint64_t{1} << 32;

template <class Weight>
std::vector<double> weights(uint32_t count, Weight weight) {
  std::vector<double> result;
  for (uint32_t place = 1; place <= count; ++place) {
    result.push_back(weight(place));
  }
  return result;
}

}  // namespace

SelectorSource::SelectorSource(const TrafficSpec& spec, const Geometry& detector, Dice dice)
    : spec_(spec),
      detector_(detector),
      dice_(dice),
      zipf_(weights(detector.modules, [&](double rank) { return std::pow(rank, -spec.skew); })),
      counts_(weights(max_count, [](double count) { return std::pow(count_ratio, count); })),
      ranking_(detector.modules) {
  if (spec_.groups.empty()) {
    for (ModuleId module; module.value < detector.modules; ++module) {
      spec_.groups.push_back({module});
    }
  }
  shuffle_ranking(0);
}

void SelectorSource::shift_ranking(Duration elapsed) {
  const int64_t period = elapsed / (spec_.mix == Mix::roaming ? roaming_period : ranking_period);
  if (period != period_) {
    shuffle_ranking(period);
  }
}

void SelectorSource::shuffle_ranking(int64_t period) {
  period_ = period;
  std::iota(ranking_.begin(), ranking_.end(), ModuleId{0});
  std::ranges::shuffle(ranking_, Dice(spec_.seed, first_ranking_stream + period).engine());
  const auto has_first = [&](const auto& group) { return std::ranges::count(group, ranking_.front()) > 0; };
  first_group_ = std::ranges::find_if(spec_.groups, has_first) - spec_.groups.begin();
  PLUCK_CHECK(first_group_ < spec_.groups.size());
}

uint32_t SelectorSource::draw_count() {
  return std::min(counts_(dice_.engine()) + 1, detector_.modules);
}

/// A small detector has fewer, so that a module is left for the bystanders.
uint32_t SelectorSource::hot_count() const {
  return std::clamp(detector_.modules - 1, 1U, hot_modules);
}

Range<ModuleId> SelectorSource::around(ModuleId centre, uint32_t count) const {
  const uint32_t first =
      std::min(centre.value - std::min(centre.value, count / 2), detector_.modules - count);
  return {ModuleId{first}, ModuleId{first + count}};
}

template <class DrawRank>
ListedModules SelectorSource::distinct(uint32_t count, Range<uint32_t> ranks, DrawRank draw_rank) {
  ListedModules listed;
  while (listed.modules.size() < std::min(count, ranks.size())) {
    uint32_t rank = draw_rank();
    for (int redraws = 0; std::ranges::count(listed.modules, ranking_[rank]) != 0; ++redraws) {
      rank = redraws < max_redraws ? draw_rank() : ranks.begin + (rank + 1 - ranks.begin) % ranks.size();
    }
    listed.modules.push_back(ranking_[rank]);
  }
  return listed;
}

ListedModules SelectorSource::listing(Range<ModuleId> modules) {
  ListedModules listed{ModuleList(modules.size())};
  std::iota(listed.modules.begin(), listed.modules.end(), modules.begin);
  return listed;
}

ListedModules SelectorSource::evenly(uint32_t count, Range<uint32_t> ranks) {
  return distinct(count, ranks, [&] { return dice_.between(ranks.begin, ranks.end - 1); });
}

/// A track: hits from one end of `modules` to the other, with enough neighbours to close the holes.
ActiveModules SelectorSource::activity(Range<ModuleId> modules, TimeRange window) {
  const auto hits = spec_.hits > 0
                        ? spec_.hits
                        : static_cast<uint32_t>(std::clamp(
                              std::round(dice_.log_normal(median_hits, hits_sigma)), 1.0, most_hits));
  const uint32_t needed_reach = (modules.size() + hits - 1) / hits / 2;
  ActiveModules active;
  active.neighbours = std::min(std::max(needed_reach, dice_.between(0U, 1U)), (modules.size() - 1) / 2);
  const ModuleId first = modules.begin + active.neighbours;
  const uint32_t steps = modules.size() - 1 - 2 * active.neighbours;
  active.hits.reserve(hits);
  for (uint32_t i = 0; i < hits; ++i) {
    const LinkRange links = detector_.links_of(first + i * steps / std::max(hits - 1, 1U));
    // One draw serves all three fields, or hundreds of hits would take longer to make than to save.
    const uint64_t bits = dice_.engine()();
    const auto below = [bits](int64_t end, int field) {
      return static_cast<int64_t>(
          __int128_t{end} * ((bits >> (field * hit_field_bits)) % (1U << hit_field_bits)) >> hit_field_bits);
    };
    active.hits.push_back({.link = links.begin + static_cast<uint32_t>(below(links.size(), 0)),
                           .t = window.begin + Duration{below(window.size().count(), 1)},
                           .charge = spec_.min_charge + below(charge_spread, 2)});
  }
  return active;
}

Selector SelectorSource::any(TimeRange window) {
  const auto popular_rank = [&] { return zipf_(dice_.engine()); };
  const uint32_t count = draw_count();
  const double point = spec_.hits > 0 ? listed_share : dice_.fraction();
  if (point < listed_share) {
    return distinct(count, {0, detector_.modules}, popular_rank);
  }
  if (point < listed_share + activity_share) {
    return activity(around(ranking_[popular_rank()], count), window);
  }
  if (point < listed_share + activity_share + random_share) {
    return RandomModules{count};
  }
  return SequentialModules{count};
}

Selector SelectorSource::hot() {
  return evenly(dice_.between(1U, hot_count()), {0, hot_count()});
}

Selector SelectorSource::bystander() {
  return evenly(draw_count(), {std::min(hot_count(), detector_.modules - 1), detector_.modules});
}

Selector SelectorSource::neighbours() {
  const Range<ModuleId> region = around(ranking_.front(), std::min(hot_modules, detector_.modules));
  const uint32_t count = dice_.between(1U, region.size());
  const ModuleId first = region.begin + dice_.between(0U, region.size() - count);
  return listing({first, first + count});
}

Selector SelectorSource::one() {
  return evenly(1, {0, detector_.modules});
}

Selector SelectorSource::within(Range<double> fractions) {
  const auto module_at = [&](double fraction) { return static_cast<uint32_t>(fraction * detector_.modules); };
  const uint32_t begin = module_at(fractions.begin);
  const uint32_t end = std::max(module_at(fractions.end), begin + 1);
  const uint32_t count = std::min(draw_count(), end - begin);
  const ModuleId first{dice_.between(begin, end - count)};
  return listing({first, first + count});
}

Selector SelectorSource::in_one_group() {
  ListedModules listed;
  std::ranges::sample(spec_.groups[first_group_], std::back_inserter(listed.modules), draw_count(),
                      dice_.engine());
  return listed;
}

Selector SelectorSource::across_groups() {
  const size_t groups = spec_.groups.size();
  const size_t count = std::min<size_t>(std::max(draw_count(), 2U), groups);
  const size_t first = dice_.between<size_t>(0, groups - 1);
  ListedModules listed;
  for (size_t i = 0; i < count; ++i) {
    const std::vector<ModuleId>& group = spec_.groups[(first + i * groups / count) % groups];
    listed.modules.push_back(group[dice_.between<size_t>(0, group.size() - 1)]);
  }
  return listed;
}

}  // namespace pluck
