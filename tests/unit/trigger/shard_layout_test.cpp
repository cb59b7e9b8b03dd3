#include "trigger/model/shard_layout.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "support/sim_config.h"

namespace pluck {
namespace {

Config striped(uint32_t hosts, uint32_t modules, uint32_t links_per_module) {
  return {.detector = {modules, links_per_module, 1, 1us},
          .layout = LinkLayout::striped,
          .nodes = sim_nodes({{Role::link, hosts}, {Role::readout, hosts}, {Role::builder, 1}})};
}

RC_GTEST_PROP(ShardLayout, AShardOwnsAllThatItsHostsServe, ()) {
  const uint32_t modules = *rc::gen::inRange(1U, 60U);
  const uint32_t links = *rc::gen::inRange(1U, 5U);
  Config config = striped(*rc::gen::inRange(1U, modules * links + 1), modules, links);
  config.layout = *rc::gen::element(LinkLayout::striped, LinkLayout::by_module);
  const uint32_t most = *rc::gen::inRange(1U, most_shards + 1);
  const ShardLayout layout(config, most);
  RC_ASSERT(layout.size() <= most);
  std::map<uint32_t, uint32_t> owners;
  for (LinkId link; link.value < config.detector.links(); ++link) {
    const ModuleId module = config.detector.module_of(link);
    const uint32_t shard = layout.of(module);
    RC_ASSERT(owners.emplace(config.readout_of(link), shard).first->second == shard);
    RC_ASSERT(std::ranges::binary_search(layout[shard].modules, module));
    RC_ASSERT(std::ranges::binary_search(layout[shard].readouts, config.readout_of(link)));
  }
}

TEST(ShardLayout, EqualGroupsAreDealtEvenly) {
  const ShardLayout layout(striped(80, 600, 10), 4);
  ASSERT_EQ(layout.size(), 4);
  for (uint32_t shard = 0; shard < layout.size(); ++shard) {
    EXPECT_EQ(layout[shard].modules.size(), 150);
  }
}

TEST(ShardLayout, ThreadsNeedSpareCoresAndSeveralNeedManyHosts) {
  EXPECT_EQ(shard_threads(striped(7, 600, 10), 7), 0);
  EXPECT_EQ(shard_threads(striped(7, 600, 10), 32), 1);
  EXPECT_EQ(shard_threads(striped(200, 600, 10), 1), 0);
  EXPECT_EQ(shard_threads(striped(200, 600, 10), 8), 4);
  EXPECT_EQ(shard_threads(striped(200, 600, 10), 64), most_shards);
}

}  // namespace
}  // namespace pluck
