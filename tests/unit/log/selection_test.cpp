#include "log/selection.h"

#include <Random123/philox.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <numeric>

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

const RunSettings settings{{6, 10, 1, 640ns}, {{1, 0, 3, 0, 4, 0}, 100, 42}};

std::vector<uint32_t> chosen(const Selector& selector, int64_t t = 1, uint32_t cursor = 0) {
  std::vector<uint32_t> numbers;
  const ModuleList modules =
      select_modules({.t = detector_time(t), .selector = selector}, settings, cursor).value();
  for (const ModuleId module : modules) {
    numbers.push_back(module.value);
  }
  return numbers;
}

TEST(Selection, SeesOnlyTheInstalledModules) {
  RunSettings staged = settings;
  staged.uninstalled = {{{ModuleId{1}, ModuleId{3}}, {ModuleId{5}, ModuleId{6}}}};
  const auto of = [&](const Selector& selector, uint32_t cursor = 0) {
    const Result<ModuleList> modules = select_modules({.selector = selector}, staged, cursor);
    return modules ? fmt::format("{}", fmt::join(*modules, ",")) : modules.error().message;
  };
  EXPECT_EQ(of(AllModules{}), "0,3,4");
  EXPECT_EQ(of(RandomModules{2}), "0,4");
  EXPECT_THAT(of(RandomModules{3}), StartsWith("random.count: must be from 1 to 2"));
  EXPECT_EQ(of(SequentialModules{2}, 4), "0,4");
  EXPECT_EQ(cursor_after(SequentialModules{2}, staged.detector, 0, staged.uninstalled), 4);
  EXPECT_THAT(of(SequentialModules{4}), StartsWith("sequential.count: must be from 1 to 3"));
  EXPECT_EQ(of(ListedModules{{ModuleId{0}, ModuleId{2}}}), "modules: module 2 is not installed in this run");
  const Hit on_module_1{.link = LinkId{10}, .charge = 100};
  EXPECT_EQ(of(ActiveModules{{on_module_1, {.link = LinkId{30}, .charge = 100}}, 1}), "3,4");
  EXPECT_THAT(of(ActiveModules{{on_module_1}, 1}),
              StartsWith("activity.hits: no hit on an installed module"));
}

TEST(Selection, SequentialWrapsRound) {
  EXPECT_THAT(chosen(SequentialModules{3}, 1, 5), ElementsAre(0, 1, 5));
  EXPECT_THAT(chosen(SequentialModules{3}, 1, 605), ElementsAre(0, 1, 5));
  EXPECT_EQ(cursor_after(SequentialModules{3}, settings.detector, 5), 2);
  EXPECT_EQ(cursor_after(AllModules{}, settings.detector, 5), 5);
}

TEST(Selection, ActivityTakesNeighboursWithoutWrapping) {
  const std::vector<Hit> hits{{LinkId{59}, {}, 100}, {LinkId{25}, {}, 99}, {LinkId{0}, {}, 800}};
  EXPECT_THAT(chosen(ActiveModules{hits, 1}), ElementsAre(0, 1, 4, 5));
  EXPECT_THAT(chosen(ActiveModules{hits, UINT32_MAX}), ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST(Selection, HitsInAnyOrderGiveEachModuleOnce) {
  const RunSettings large{{128, 10, 1, 640ns}, {{}, 100, 42}};
  ActiveModules active;
  for (const uint32_t link : {1279U, 640U, 0U, 639U, 1270U, 5U}) {
    active.hits.push_back({LinkId{link}, {}, 100});
  }
  active.hits.push_back({LinkId{700}, {}, 99});
  EXPECT_THAT(select_modules({.selector = active}, large, 0).value(),
              ElementsAre(ModuleId{0}, ModuleId{63}, ModuleId{64}, ModuleId{127}));
}

TEST(Selection, RandomDrawsFollowTheWeights) {
  std::array<int, 6> drawn{};
  for (int64_t t = 1; t <= 80'000; ++t) {
    ++drawn.at(chosen(RandomModules{1}, t).at(0));
  }
  for (size_t module = 0; module < drawn.size(); ++module) {
    EXPECT_NEAR(drawn[module], 10'000 * settings.selection.weights[module], 500);
  }
  EXPECT_THAT(chosen(RandomModules{3}), ElementsAre(0, 2, 4));
  EXPECT_FALSE(select_modules({.selector = RandomModules{4}}, settings, 0));
}

/// Stored runs are replayed, so the draws may never change.
TEST(Selection, RandomDrawsOnALargeDetectorAreThoseOfAPlainWalk) {
  RunSettings large{{1000, 1, 1, 640ns}, {{}, 0, 42}};
  for (uint32_t module = 0; module < large.detector.modules; ++module) {
    large.selection.weights.push_back(module / 100 == 3 ? 0 : module % 7 * 700'000'000);
  }
  const Decision decision{.t = detector_time(5), .selector = RandomModules{600}};
  const auto name = static_cast<uint64_t>(checksum(std::as_bytes(std::span(decision.key))));
  auto weights = large.selection.weights;
  ModuleList expected;
  for (uint64_t draw = 0; draw < 600; ++draw) {
    const uint64_t left = std::accumulate(weights.begin(), weights.end(), uint64_t{0});
    const uint64_t bits = r123::Philox4x64()({{5, name, draw}}, {{42}})[0];
    auto point = static_cast<uint64_t>((__uint128_t{bits} * left) >> 64);
    uint32_t module = 0;
    for (; point >= weights[module]; ++module) {
      point -= weights[module];
    }
    weights[module] = 0;
    expected.emplace_back(module);
  }
  std::ranges::sort(expected);
  EXPECT_EQ(select_modules(decision, large, 0).value(), expected);
}

TEST(CheckDecision, NamesTheField) {
  const DetectorTime t = detector_time(1'799'145'300'000'000'000);
  EXPECT_THAT(check_decision({"k", t, -1ns, 5ns}).error().message, StartsWith("before"));
  EXPECT_THAT(check_decision({"k", t, 0ns, Duration::max()}).error().message, StartsWith("after"));
  EXPECT_THAT(check_decision({std::string(65, 'k'), t, 1ns, 1ns}).error().message, StartsWith("key"));
  EXPECT_TRUE(check_decision({std::string(64, 'k'), t, 0ns, 1ns}));
}

}  // namespace
}  // namespace pluck
