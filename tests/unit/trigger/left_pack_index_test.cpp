#include "trigger/model/left_pack_index.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

TEST(LeftPackIndex, GivesAPackOnlyToAJobOfItsVolume) {
  const Geometry detector{.modules = 1, .links_per_module = 1, .channels = 1, .sample_period = 1ms};
  const SampleRange range{SampleIndex{0}, SampleIndex{64}};
  const LogState log;
  const RunNumber run{1};
  const std::vector<ModuleRanges> wanted{{ModuleId{0}, {range}}};
  StoredPart part{.run = run, .run_id = log.lineage.id_of(run), .wanted = wanted, .volume = 1};
  part.links.add(detector.links_of(ModuleId{0}));
  LeftPackIndex index(detector);
  index.add(part, range);
  for (const uint32_t volume : {1, 2}) {
    Job job;
    job.run = run;
    job.wanted = wanted;
    job.volume = volume;
    EXPECT_EQ(index.take_from(job, log).has_value(), volume == 1);
  }
}

}  // namespace
}  // namespace pluck
