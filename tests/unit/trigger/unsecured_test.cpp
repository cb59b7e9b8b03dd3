#include "trigger/shard/claims/unsecured.h"

#include <gtest/gtest.h>

#include <random>

#include "support/sim_config.h"

namespace pluck {
namespace {

TEST(Unsecured, ATriggerWaitsForAllOfItsOwnNodesAndNoOthers) {
  Config config{.detector = {10, 2, 1, 1us}, .nodes = sim_nodes({{Role::link, 5}, {Role::readout, 5}})};
  config.layout = LinkLayout::striped;
  Unsecured unsecured(config);
  std::mt19937 random(1);
  std::vector<TriggerId> acknowledged(5);
  std::map<TriggerId, std::pair<ModuleList, uint32_t>> waiting;
  for (TriggerId id{1}; id.value < 2000; ++id) {
    const ModuleList modules{ModuleId{uint32_t(random() % 5)}, ModuleId{uint32_t(5 + random() % 5)}};
    waiting[id] = {modules, unsecured.add(id, modules)};
    const uint32_t node = random() % (id.value % 500 < 250 ? 4 : 5);
    unsecured.acknowledge(node, acknowledged[node] = id);
    while (const std::optional<TriggerId> next = unsecured.take()) {
      --waiting.at(*next).second;
    }
    std::erase_if(waiting, [&](const auto& entry) {
      const auto& [own, left] = entry.second;
      const auto has_it = [&](LinkId link) { return acknowledged[config.readout_of(link)] >= entry.first; };
      EXPECT_EQ(left == 0, std::ranges::all_of(own, [&](ModuleId module) {
                  const LinkId first = config.detector.links_of(module).begin;
                  return has_it(first) && has_it(first + 1);
                }));
      return left == 0;
    });
  }
  unsecured.erase_if([](TriggerId /*id*/) { return true; });
  EXPECT_EQ(unsecured.size(), 0);
}

}  // namespace
}  // namespace pluck
