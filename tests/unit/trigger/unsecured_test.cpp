#include "trigger/shard/claims/unsecured.h"

#include <gtest/gtest.h>

#include <random>

#include "support/made_rows.h"
#include "support/sim_config.h"

namespace pluck {
namespace {

TEST(Unsecured, ATriggerWaitsForAllOfItsOwnNodesAndNoOthers) {
  Config config{.detector = {10, 2, 1, 1us}, .nodes = sim_nodes({{Role::link, 5}, {Role::readout, 5}})};
  config.layout = LinkLayout::striped;
  Unsecured unsecured(config, std::array<uint32_t, 5>{0, 1, 2, 3, 4});
  std::mt19937 random(1);
  std::vector<TriggerId> acknowledged(5);
  std::map<TriggerId, Rows> waiting;
  const auto is_acknowledged = [&](const TriggerRow& row) {
    return std::ranges::all_of(row.modules, [&](ModuleId module) {
      const LinkId first = config.detector.links_of(module).begin;
      return std::min(acknowledged[config.readout_of(first)], acknowledged[config.readout_of(first + 1)]) >=
             row.id;
    });
  };
  for (TriggerId next{1}; next.value < 6000;) {
    std::vector<ModuleList> modules(1 + random() % 5);
    for (ModuleList& own : modules) {
      own = {ModuleId{uint32_t(random() % 5)}, ModuleId{uint32_t(5 + random() % 5)}};
    }
    const Rows& added = waiting[next] = rows_on(modules, next);
    unsecured.add(added, added.set());
    const uint32_t node = random() % (next.value % 1500 < 750 ? 4 : 5);
    unsecured.acknowledge(node, acknowledged[node] = next + random() % modules.size());
    next = next + modules.size();
    while (const std::optional<NamedRows> due = unsecured.take()) {
      Rows& rows = waiting.at(due->batch);
      ASSERT_TRUE((due->set - rows.set()).empty());
      const RowSet secured = unsecured.sift(rows & due->set);
      EXPECT_TRUE(std::ranges::all_of(rows & secured, is_acknowledged));
      rows -= secured;
    }
    std::erase_if(waiting, [&](const auto& entry) {
      EXPECT_TRUE(std::ranges::none_of(entry.second, is_acknowledged));
      return entry.second.empty();
    });
  }
  unsecured.erase_if([](NamedRows /*rows*/) { return true; });
  EXPECT_EQ(unsecured.size(), 0);
}

TEST(Unsecured, WaitsForNoNodeOfAnotherShard) {
  const Config config{.detector = {2, 1, 1, 1us}, .nodes = sim_nodes({{Role::link, 2}, {Role::readout, 2}})};
  Unsecured unsecured(config, std::array<uint32_t, 1>{1});
  const Rows rows = rows_on({{ModuleId{0}, ModuleId{1}}});
  unsecured.add(rows, rows.set());
  EXPECT_FALSE(unsecured.take());
  unsecured.acknowledge(1, TriggerId{1});
  ASSERT_TRUE(unsecured.take());
  EXPECT_EQ(unsecured.sift(rows), rows.set());
}

}  // namespace
}  // namespace pluck
