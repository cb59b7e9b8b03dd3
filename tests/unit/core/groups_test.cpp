#include "core/groups.h"

#include <gmock/gmock.h>

namespace pluck {
namespace {

using testing::ElementsAre;

/// 150 modules of ten links. Readout nodes and builders are dealt to the hosts in turn.
Config layout(LinkLayout links, uint32_t hosts, uint32_t readouts, uint32_t builders) {
  Config config{.detector = {150, 10, 1, 1us}, .layout = links};
  for (const auto& [role, count] : {std::pair(Role::readout, readouts), std::pair(Role::builder, builders)}) {
    for (uint32_t index = 0; index < count; ++index) {
      config.nodes.push_back({.role = role, .index = index, .host = std::to_string(index % hosts)});
    }
  }
  return config;
}

TEST(ReadoutGroups, AreTheModulesThatShareTheirHosts) {
  const ReadoutGroups groups(layout(LinkLayout::striped, 150, 150, 150));
  ASSERT_EQ(groups.size(), 15);
  EXPECT_EQ(groups.of(ModuleId{16}), 1);
  EXPECT_EQ(groups[1].modules.size(), 10);
  EXPECT_THAT(groups[1].readouts, ElementsAre(10, 11, 12, 13, 14, 15, 16, 17, 18, 19));
  EXPECT_EQ(groups[1].builders, groups[1].readouts);
}

TEST(ReadoutGroups, StayFewAndNarrowWhateverTheNumberOfHosts) {
  for (const LinkLayout links : {LinkLayout::striped, LinkLayout::by_module}) {
    for (const uint32_t hosts : {7, 15, 149, 150}) {
      const ReadoutGroups groups(layout(links, hosts, hosts, hosts));
      EXPECT_LE(groups.size(), 32);
      for (ModuleId module; module.value < 150; ++module) {
        EXPECT_THAT(groups[groups.of(module)].modules, testing::Contains(module));
        EXPECT_LE(groups[groups.of(module)].hosts.size(), 40);
      }
    }
  }
}

TEST(ReadoutGroups, AreOneOnOneHostUnlessItHasVeryManyNodes) {
  EXPECT_EQ(ReadoutGroups(layout(LinkLayout::by_module, 1, 150, 8)).size(), 1);
  EXPECT_EQ(ReadoutGroups(layout(LinkLayout::by_module, 1, 1500, 8)).size(), 4);
}

}  // namespace
}  // namespace pluck
