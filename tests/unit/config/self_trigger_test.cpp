#include <gmock/gmock.h>

#include "config/parse.h"
#include "format/configuration.h"

namespace pluck {
namespace {

using testing::HasSubstr;

const std::string detector =
    "[detector]\nmodules = 4\nlinks_per_module = 2\nchannels = 8\nsample_period_ns = 1000\nbuffer_s = 4\n"
    "hold_s = 2\n";
const std::string finders = detector + "[hits]\nthreshold = 60\n";

Result<Config> config_of(const std::string& text) {
  return parse_source({text}, "/somewhere/pluck.toml", std::nullopt);
}

TEST(SelfTriggerTable, AddsTwoNodesThatHostsNeedNotAgreeOn) {
  const Config without = config_of(finders).value();
  const Config config = config_of(finders + "[self_trigger]\n").value();
  EXPECT_EQ(config.self_trigger, (SelfTriggerSettings{.min_hits = 1,
                                                      .min_samples = 1,
                                                      .max_rate_hz = 100,
                                                      .gap = 32us,
                                                      .before = 2ms,
                                                      .after = 5ms,
                                                      .dump_before = 3s,
                                                      .dump_after = 2s}));
  ASSERT_EQ(config.nodes.size(), without.nodes.size() + 2);
  EXPECT_EQ(config.nodes.back().name, "self_trigger-1");
  EXPECT_EQ(config.nodes.back().port, without.nodes.back().port + 2);
  EXPECT_EQ(config.planned_nodes().size(), without.planned_nodes().size());
  EXPECT_EQ(shape_of(config), shape_of(without));
  EXPECT_EQ(self_trigger_in(config.source.text, without), config.self_trigger);
}

TEST(SelfTriggerTable, NamesEachMistake) {
  EXPECT_THAT(config_of(detector + "[self_trigger]\n").error().message, HasSubstr("needs the finders"));
  for (const auto& [keys, cause] : {std::pair("min_hits = 0", "min_hits"),
                                    {"min_hit = 3", "min_hit"},
                                    {"before = -1", "before"},
                                    {"before = 2e6", "before"},
                                    {"before = 3_000_000_000", "before"},
                                    {"after = 2_000_000_000", "hold_s allows 2"},
                                    {"gap = 999", "gap"},
                                    {"neighbours = 5", "neighbours"},
                                    {"dump_clusters = 1", "from 2 to the detector's 64 channels"},
                                    {"dump_clusters = 65", "from 2 to the detector's 64 channels"},
                                    {"dump_before_s = 5", "dump_before_s"},
                                    {"[cluster]\nformat = 5", "needs format 6"}}) {
    const Result<Config> config = config_of(finders + "[self_trigger]\n" + keys);
    ASSERT_FALSE(config) << keys;
    EXPECT_THAT(config.error().message, HasSubstr(cause));
  }
}

TEST(SelfTriggerTable, RefusesABurstThatTheInstalledModulesCannotGive) {
  const std::string text =
      detector + "installed = \"1\"\n[hits]\nthreshold = 60\n[self_trigger]\ndump_clusters = ";
  EXPECT_TRUE(config_of(text + "16"));
  const Result<Config> config = config_of(text + "17");
  ASSERT_FALSE(config);
  EXPECT_THAT(config.error().message, HasSubstr("at most 16 with the modules of detector.installed"));
}

}  // namespace
}  // namespace pluck
