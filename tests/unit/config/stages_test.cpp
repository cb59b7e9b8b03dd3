// detector.installed and cluster.spare
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/parse.h"
#include "format/configuration.h"
#include "output/text.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<Config> parse(const std::string& detector, const std::string& cluster) {
  return parse_source({fmt::format(R"(
    [detector]
    modules = 8
    links_per_module = 2
    channels = 1
    sample_period_ns = 640
    buffer_s = 1
    {}
    [cluster]
    {}
    [archive]
    dirs = ["/a", "/b"]
    [[host]]
    name = "control"
    triggers = 3
    etcd = 3
    monitor = 1
    storage = 1
    [[host]]
    name = "daq{{1..4}}"
    readouts = 1
    builders = 1
    storage = 1
  )",
                                   detector, cluster)},
                      "/etc/p.toml");
}

std::string refusal(const std::string& detector, const std::string& cluster) {
  const Result<Config> config = parse(detector, cluster);
  return config ? "not refused" : config.error().message;
}

std::vector<std::string> spares(const std::string& list) {
  const Config config = parse("", "spare = " + list).value();
  std::vector<std::string> names;
  for (const Node& node : config.nodes) {
    if (node.is_spare) {
      names.push_back(node.name);
    }
  }
  return names;
}

TEST(Stages, InstalledNamesModulesAsTheCommandsDo) {
  const Config config = parse(R"(installed = "6, 0-2")", "").value();
  EXPECT_EQ(list_ranges(config.uninstalled), "3-5, 7");
  EXPECT_EQ(uninstalled_in(config.source.text, config.detector), config.uninstalled);
  EXPECT_TRUE(parse("", "").value().uninstalled.empty());
  EXPECT_THAT(refusal(R"(installed = "0-8")", ""), HasSubstr("goes beyond 7"));
  EXPECT_THAT(refusal(R"(installed = "")", ""), HasSubstr("must name modules"));
  EXPECT_THAT(refusal("installed = 4", ""), HasSubstr("detector.installed"));
}

TEST(Stages, ASpareIsAHostOrANode) {
  EXPECT_THAT(spares(R"("daq4")"),
              ElementsAre("link-3", "readout-3", "builder-3", "storage-4", "archiver-4"));
  EXPECT_THAT(spares(R"(["builder-{0..1}", "readout-2"])"),
              ElementsAre("link-2", "readout-2", "builder-0", "builder-1"));
  EXPECT_THAT(spares("[]"), ElementsAre());
}

TEST(Stages, WhatIsAlwaysNeededIsNoSpare) {
  EXPECT_THAT(refusal("", R"(spare = "control")"), HasSubstr("name its other nodes"));
  EXPECT_THAT(refusal("", R"(spare = "etcd-1")"), HasSubstr("always needed"));
  EXPECT_THAT(refusal("", R"(spare = "link-1")"), HasSubstr("with its readout node"));
  EXPECT_THAT(refusal("", R"(spare = "daq5")"), HasSubstr("needs its [[host]] table"));
  EXPECT_THAT(refusal("", R"(spare = "storage-{1..4}")"), HasSubstr("at least 2 storage nodes"));
  EXPECT_THAT(refusal("", R"(spare = "builder-{0..3}")"), HasSubstr("at least 1 builder"));
}

TEST(Stages, NeitherKeyIsPartOfThePlanAndBothNeedFormat6) {
  EXPECT_EQ(shape_of(parse(R"(installed = "0")", R"(spare = "daq4")").value()),
            shape_of(parse("", "").value()));
  EXPECT_THAT(refusal(R"(installed = "0")", "format = 5"), HasSubstr("needs format 6"));
  EXPECT_THAT(refusal("", "format = 5\nspare = \"daq4\""), HasSubstr("needs format 6"));
}

}  // namespace
}  // namespace pluck
