#include "bench/traffic.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>

#include "format/codec.h"
#include "log/selection.h"

namespace pluck {
namespace {

constexpr Geometry wide{.modules = 150, .links_per_module = 10, .channels = 1, .sample_period = 2560ns};
constexpr DetectorTime origin = detector_time(1'799'145'300'000'000'000);
using Arrivals = std::vector<Arrival>;

Arrivals generate(const TrafficSpec& spec, const Geometry& detector = wide, Slice slice = {}) {
  Traffic traffic(spec, detector, origin, slice);
  Arrivals arrivals;
  while (std::optional<Arrival> arrival = traffic.next()) {
    arrivals.push_back(std::move(*arrival));
  }
  return arrivals;
}

Result<ModuleList> modules_of(const Arrival& arrival, const Geometry& detector = wide) {
  const RunSettings settings{detector, {.weights = std::vector<uint32_t>(detector.modules, 1)}};
  return select_modules(arrival.decision, settings, 0);
}

template <class Keep>
Arrivals only(Arrivals arrivals, Keep keep) {
  std::erase_if(arrivals, std::not_fn(keep));
  return arrivals;
}
Arrivals of_kind(const Arrivals& arrivals, TriggerKind kind) {
  return only(arrivals, [&](const Arrival& arrival) { return arrival.kind == kind; });
}
Arrivals sent_in(const Arrivals& arrivals, Range<Duration> span) {
  return only(arrivals, [&](const Arrival& arrival) { return span.contains(arrival.send - origin); });
}
template <class Kind>
Arrivals selected_by(const Arrivals& arrivals) {
  return only(arrivals,
              [](const Arrival& arrival) { return std::holds_alternative<Kind>(arrival.decision.selector); });
}

/// The values of one property of some arrivals, ascending.
struct Spread {
  std::vector<double> values;

  template <class Property>
  Spread(const Arrivals& arrivals, Property property) {
    std::ranges::transform(arrivals, std::back_inserter(values), property);
    std::ranges::sort(values);
  }
  double at(double quantile) const { return values.at(std::lround(quantile * (count() - 1))); }
  double count() const { return static_cast<double>(values.size()); }
  double mean() const { return std::reduce(values.begin(), values.end()) / count(); }
};

double module_count(const Arrival& arrival) {
  return static_cast<double>(modules_of(arrival)->size());
}
double window_us(const Arrival& arrival) {
  return seconds(arrival.decision.window().size()) * 1e6;
}
double late_s(const Arrival& arrival) {
  return seconds(arrival.send - arrival.decision.window().end);
}

/// Each module that is selected and how often, the most frequent first.
std::vector<std::pair<double, ModuleId>> popularity(const Arrivals& arrivals) {
  std::map<ModuleId, double> counts;
  for (const Arrival& arrival : arrivals) {
    const ModuleList modules = *modules_of(arrival);
    std::ranges::for_each(modules, [&](ModuleId module) { ++counts[module]; });
  }
  std::vector<std::pair<double, ModuleId>> ranked;
  for (const auto& [module, count] : counts) {
    ranked.emplace_back(count, module);
  }
  std::ranges::sort(ranked, std::greater{});
  return ranked;
}

std::vector<std::string> encoded(const Arrivals& arrivals) {
  std::vector<std::string> texts;
  for (const Arrival& arrival : arrivals) {
    texts.emplace_back(encode(arrival, newest_version).text());
  }
  return texts;
}

TEST(Traffic, EveryMixIsValidAndInOrderOnAnyDetector) {
  for (size_t mix = 0; mix < mix_names.size(); ++mix) {
    for (const uint32_t modules : {1, 2, 5, 6, 11, 150}) {
      SCOPED_TRACE(fmt::format("{} on {} modules", mix_names[mix], modules));
      const Geometry detector{modules, 3, 1, 640ns};
      const TrafficSpec spec{.mix = Mix(mix), .seed = modules, .rate_hz = 1000, .length = 4s, .skew = 6};
      const Arrivals arrivals = generate(spec, detector);
      ASSERT_GT(arrivals.size(), 300);
      EXPECT_TRUE(std::ranges::is_sorted(arrivals, {}, &Arrival::send));
      std::set<std::string> keys;
      for (const Arrival& arrival : arrivals) {
        ASSERT_TRUE(check_decision(arrival.decision) && modules_of(arrival, detector));
        ASSERT_TRUE(keys.insert(arrival.decision.key).second);
        ASSERT_TRUE(TimeRange(origin, origin + spec.length).contains(arrival.send));
        ASSERT_GE(arrival.decision.window().end, origin - spec.history());
      }
    }
  }
}

TEST(Traffic, ClusteredHasOneFullDetectorTriggerIn300AndMostFollowAnotherClosely) {
  const Arrivals all = generate({.mix = Mix::clustered, .seed = 1, .length = 30s});
  const Arrivals full = of_kind(all, TriggerKind::full_detector);
  EXPECT_NEAR(static_cast<double>(full.size()) / static_cast<double>(all.size()), 0.0033, 0.0007);
  DetectorTime previous = origin;
  const Spread gaps(
      full, [&](const Arrival& one) { return seconds(one.send - std::exchange(previous, one.send)); });
  EXPECT_LT(gaps.at(0.5), 0.002);
}

TEST(Traffic, RoamingHeatsFiveOtherModulesEachSecond) {
  const Arrivals hot = of_kind(generate({.mix = Mix::roaming, .seed = 1, .length = 3s}), TriggerKind::small);
  EXPECT_EQ(popularity(sent_in(hot, {1s, 2s})).size(), 5);
  EXPECT_GT(popularity(hot).size(), 10);
}

TEST(Traffic, PartsKeepToThemselvesAtUnequalRatesAndBeamTriggersReadAllOfThem) {
  const Arrivals all = generate({.mix = Mix::parts, .seed = 1, .length = 2s});
  const Arrivals beam = of_kind(all, TriggerKind::beam);
  ASSERT_EQ(beam.size(), 20);
  EXPECT_EQ(beam.front().decision.type, "beam");
  EXPECT_EQ(Spread(beam, module_count).at(0), wide.modules);
  const auto inside = [&](uint32_t begin, uint32_t end) {
    return Spread(only(all,
                       [&](const Arrival& arrival) {
                         const ModuleList modules = *modules_of(arrival);
                         return modules.front().value >= begin && modules.back().value < end;
                       }),
                  window_us);
  };
  const Spread large = inside(0, 90);
  const Spread middle = inside(90, 135);
  const Spread small = inside(135, 150);
  EXPECT_EQ(large.count() + middle.count() + small.count(), all.size() - beam.size());
  EXPECT_NEAR(small.count() / large.count(), 5, 0.3);
  EXPECT_NEAR(large.at(0.5) / small.at(0.5), 8, 0.5);
}

TrafficSpec in_striped_groups(Mix mix, uint32_t groups) {
  TrafficSpec spec{.mix = mix, .seed = 2, .rate_hz = 1000, .length = 12s};
  spec.groups.resize(groups);
  for (ModuleId module; module.value < wide.modules; ++module) {
    spec.groups[module.value % groups].push_back(module);
  }
  return spec;
}

std::set<uint32_t> striped_groups_of(const Arrivals& arrivals, uint32_t groups) {
  std::set<uint32_t> found;
  for (const Arrival& arrival : arrivals) {
    const ModuleList modules = *modules_of(arrival);
    for (const ModuleId module : modules) {
      found.insert(module.value % groups);
    }
  }
  return found;
}

TEST(Traffic, GatheredKeepsEveryClientToOneGroupAtATime) {
  const TrafficSpec spec = in_striped_groups(Mix::gathered, 15);
  Arrivals both = generate(spec, wide, {0, 2});
  std::ranges::move(generate(spec, wide, {1, 2}), std::back_inserter(both));
  EXPECT_EQ(striped_groups_of(sent_in(both, {3s, 6s}), 15).size(), 1);
  EXPECT_GT(striped_groups_of(both, 15).size(), 1);
}

TEST(Traffic, SpanningFitsNoBlockOfHalfTheGroups) {
  const Arrivals all = generate(in_striped_groups(Mix::spanning, 16));
  ASSERT_GT(all.size(), 10'000);
  for (const Arrival& arrival : all) {
    const std::set<uint32_t> groups = striped_groups_of({arrival}, 16);
    ASSERT_GE(*groups.rbegin() - *groups.begin(), 8);
  }
}

TEST(Traffic, GiantsComeEveryTwoAndAHalfSecondsAndTailsHasLongWindowsToo) {
  const Spread giants(of_kind(generate({.mix = Mix::giants, .length = 10s}), TriggerKind::giant), window_us);
  EXPECT_EQ(giants.count(), 4);
  EXPECT_NEAR(giants.mean() * 300e3, 1.6e9, 1e6);
  const Arrivals tails = generate({.mix = Mix::tails, .length = 10s});
  EXPECT_EQ(of_kind(tails, TriggerKind::giant).size(), 4);
  const Spread longer(of_kind(tails, TriggerKind::long_window), window_us);
  EXPECT_NEAR(longer.count(), 2000, 200);
  EXPECT_NEAR(longer.at(0), 3000, 50);
  EXPECT_NEAR(longer.at(1), 5000, 50);
}

TEST(Traffic, DriftsHaveNearlyAllTheBytesOfMixedAndSomeOverlap) {
  const Arrivals drifts = of_kind(
      generate({.mix = Mix::drifts, .rate_hz = 1600, .length = 100s, .window = 50us}), TriggerKind::giant);
  const Spread lengths(drifts, window_us);
  EXPECT_NEAR(lengths.at(0), 2600, 20);
  EXPECT_NEAR(lengths.at(1), 5400, 20);
  const double mixed_at_80_khz_us = 80e3 * 100 * 3.65 * 56.7 / 150;
  EXPECT_NEAR(lengths.mean() * static_cast<double>(drifts.size()) / mixed_at_80_khz_us, 0.98, 0.07);
  double overlaps = 0;
  for (size_t i = 1; i < drifts.size(); ++i) {
    overlaps += drifts[i].decision.window().overlaps(drifts[i - 1].decision.window()) ? 1 : 0;
  }
  EXPECT_NEAR(overlaps / static_cast<double>(drifts.size()), 0.3, 0.04);
}

TEST(Traffic, FloodAsksForTheWholeDetectorAtTenTimesTheRateForFiveSeconds) {
  const Arrivals all = generate({.mix = Mix::flood, .rate_hz = 1000, .length = 20s});
  const Arrivals slices = of_kind(all, TriggerKind::giant);
  ASSERT_EQ(slices.size(), 2500);
  EXPECT_EQ(slices.front().decision.window().begin, origin + 4s);
  EXPECT_EQ(slices.back().decision.window().end, origin + 9s);
  const Arrivals small = of_kind(all, TriggerKind::small);
  EXPECT_NEAR(sent_in(small, {4s, 9s}).size(), 50'000, 1000);
  EXPECT_NEAR(sent_in(small, {9s, 20s}).size(), 11'000, 500);
}

TEST(Traffic, TheSeedDecidesEverything) {
  EXPECT_EQ(encoded(generate({.seed = 7, .length = 50ms})), encoded(generate({.seed = 7, .length = 50ms})));
  EXPECT_NE(encoded(generate({.seed = 7, .length = 50ms})), encoded(generate({.seed = 8, .length = 50ms})));
}

TEST(Traffic, ArrivalsArePoisson) {
  const Arrivals arrivals = generate({.seed = 1, .length = 5s});
  DetectorTime previous = origin;
  const Spread gaps(arrivals, [&](const Arrival& arrival) {
    return seconds(arrival.send - std::exchange(previous, arrival.send)) * 20'000;
  });
  EXPECT_NEAR(gaps.count(), 100'000, 1500);
  EXPECT_NEAR(gaps.at(0.5), std::log(2), 0.02);
  EXPECT_NEAR(gaps.at(0.99), std::log(100), 0.15);
}

TEST(Traffic, MixedHasItsWindowsAndModules) {
  const Arrivals arrivals = generate({.seed = 2, .length = 10s});
  const Spread windows(arrivals, window_us);
  EXPECT_NEAR(windows.at(0.5), 50, 0.5);
  EXPECT_NEAR(std::log(windows.at(0.8413) / 50), 0.5, 0.01);

  const Spread modules(of_kind(arrivals, TriggerKind::small), module_count);
  EXPECT_EQ(modules.at(0), 1);
  EXPECT_EQ(modules.at(1), 10);
  EXPECT_NEAR(modules.mean(), 3.5, 0.04);

  const Spread full(of_kind(arrivals, TriggerKind::full_detector), module_count);
  EXPECT_NEAR(full.count(), 200, 60);
  EXPECT_EQ(full.at(0), 150);

  const Spread late(only(arrivals, [](const Arrival& arrival) { return late_s(arrival) > 0; }), late_s);
  EXPECT_NEAR(late.count(), 2000, 200);
  EXPECT_NEAR(late.at(0.5), 1, 0.1);
  EXPECT_LE(late.at(1), 2);
}

TEST(Traffic, MixedUsesAllFourSelectors) {
  const Arrivals arrivals = generate({.seed = 3, .length = 5s});
  EXPECT_NEAR(selected_by<ListedModules>(arrivals).size(), 50'000, 1000);
  EXPECT_NEAR(selected_by<RandomModules>(arrivals).size(), 10'000, 500);
  EXPECT_NEAR(selected_by<SequentialModules>(arrivals).size(), 10'000, 500);

  const Arrivals active = selected_by<ActiveModules>(arrivals);
  const Spread hits(active, [](const Arrival& arrival) {
    return static_cast<double>(std::get<ActiveModules>(arrival.decision.selector).hits.size());
  });
  EXPECT_EQ(hits.at(0), 1);
  EXPECT_EQ(hits.at(0.5), 8);
  EXPECT_EQ(hits.at(1), 400);
  EXPECT_NEAR(Spread(active, module_count).mean(), 3.5, 0.1);
}

TEST(Traffic, PopularityFollowsZipfAndShifts) {
  const Arrivals singles =
      only(selected_by<ListedModules>(generate({.seed = 4, .rate_hz = 50'000, .length = 6s})),
           [](const Arrival& arrival) { return module_count(arrival) == 1; });
  const auto early = popularity(sent_in(singles, {0s, 3s}));
  EXPECT_NEAR(early[0].first / early[1].first, 2, 0.2);
  EXPECT_NEAR(early[0].first / early[4].first, 5, 0.7);
  EXPECT_NE(early[0].second, popularity(sent_in(singles, {3s, 6s}))[0].second);

  const auto even = popularity(selected_by<ListedModules>(generate({.seed = 4, .length = 3s, .skew = 0})));
  EXPECT_LT(even.front().first / even.back().first, 1.4);
}

TEST(Traffic, SlicesAddUpAndAgreeOnTheRanking) {
  const TrafficSpec spec{.seed = 5, .length = 2s};
  const Arrivals first = selected_by<ListedModules>(generate(spec, wide, {0, 2}));
  const Arrivals second = selected_by<ListedModules>(generate(spec, wide, {1, 2}));
  EXPECT_NEAR(first.size() + second.size(), 20'000, 600);
  EXPECT_NE(first.front().send, second.front().send);
  EXPECT_EQ(popularity(first)[0].second, popularity(second)[0].second);
}

TEST(Traffic, HotKeepsToFiveModulesAndBystandersAvoidThem) {
  const Arrivals arrivals = generate({.mix = Mix::hot, .seed = 6, .length = 4s});
  const Arrivals hot = of_kind(arrivals, TriggerKind::small);
  const Arrivals bystanders = of_kind(arrivals, TriggerKind::bystander);
  EXPECT_NEAR(bystanders.size(), 8000, 400);
  EXPECT_NEAR(Spread(hot, window_us).at(0.5), 500, 5);
  EXPECT_NEAR(Spread(hot, module_count).mean(), 3, 0.05);
  EXPECT_EQ(popularity(hot).size(), 5);
  EXPECT_EQ(popularity(bystanders).size(), 145);
  EXPECT_EQ(popularity(arrivals).size(), 150);
  EXPECT_EQ(encoded(bystanders), encoded(generate({.mix = Mix::bystanders, .seed = 6, .length = 4s})));
}

TEST(Traffic, OverlapChainsItsWindows) {
  const Arrivals arrivals = generate({.mix = Mix::overlap, .seed = 7, .length = 2s});
  double identical = 0;
  double nested = 0;
  double staggered = 0;
  for (size_t i = 1; i < arrivals.size(); ++i) {
    const TimeRange a = arrivals[i - 1].decision.window();
    const TimeRange b = arrivals[i].decision.window();
    identical += a == b ? 1 : 0;
    nested += a != b && (a & b) == b ? 1 : 0;
    staggered += a.overlaps(b) && a.begin < b.begin && a.end < b.end ? 1 : 0;
  }
  EXPECT_GT(std::min({identical, nested, staggered}), 0.15 * 40'000);
  EXPECT_NEAR(Spread(arrivals, window_us).at(0.5), 3000, 200);
  EXPECT_EQ(popularity(arrivals).size(), 5);
}

TEST(Traffic, IncastAddsFullDetectorTriggersOnceOverAllSlices) {
  const TrafficSpec spec{
      .mix = Mix::incast, .seed = 8, .rate_hz = 100, .length = 20s, .full_detector_share = 0};
  const Arrivals full = of_kind(generate(spec, wide, {0, 2}), TriggerKind::full_detector);
  EXPECT_NEAR(full.size(), 2000, 150);
  EXPECT_EQ(only(full, [](const Arrival& arrival) { return window_us(arrival) > 4999; }).size(), 4);
  EXPECT_TRUE(of_kind(generate(spec, wide, {1, 2}), TriggerKind::full_detector).empty());
}

TEST(Traffic, BulkIsOneModuleEachEvenlyAndOnTime) {
  const Arrivals arrivals = generate({.mix = Mix::bulk, .seed = 9, .length = 5s});
  EXPECT_EQ(Spread(arrivals, module_count).at(1), 1);
  EXPECT_EQ(Spread(arrivals, late_s).at(1), 0);
  EXPECT_NEAR(Spread(arrivals, window_us).at(0.5), 100, 1);
  const auto ranked = popularity(arrivals);
  EXPECT_LT(ranked.front().first / ranked.back().first, 1.4);
}

TEST(Traffic, OverloadIsFivefoldForFifteenSeconds) {
  const Arrivals arrivals = generate({.mix = Mix::overload, .seed = 10, .rate_hz = 1000});
  EXPECT_NEAR(sent_in(arrivals, {0s, 5s}).size(), 2500, 200);
  EXPECT_NEAR(sent_in(arrivals, {6s, 21s}).size(), 75'000, 1000);
  EXPECT_NEAR(sent_in(arrivals, {21s, 30s}).size(), 4500, 300);
}

TEST(Traffic, SpillsKeepTheMeanRate) {
  const Arrivals arrivals = generate({.seed = 11, .length = 2s, .spills = {.period = 500ms, .duty = 0.2}});
  EXPECT_NEAR(arrivals.size(), 40'000, 800);
  EXPECT_LE(
      Spread(arrivals, [](const Arrival& arrival) { return seconds((arrival.send - origin) % 500ms); }).at(1),
      0.1);
}

}  // namespace
}  // namespace pluck
