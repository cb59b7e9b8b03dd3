#include "trigger/shard/planning/job_pace.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

/// The interval of one group, after all jobs of group 0 took that long. Its second host fetches at once.
Duration interval_after(size_t hosts, Duration job_time, uint32_t group = 0, uint64_t bytes = 1000,
                        const std::vector<Duration>& fetch_times = {1s}) {
  Config config{.nodes = sim_nodes({{Role::readout, hosts}, {Role::builder, hosts}})};
  config.detector.modules = 4;
  config.detector.links_per_module = 1;
  const ReadoutGroups groups(config);
  JobPace pace(config, groups);
  FetchTimes fetches(2);
  std::array<Part, 2> parts{Part{.builder = 0}, Part{.builder = 1}};
  parts[0].pack.blob.size = parts[1].pack.blob.size = 100;
  for (size_t job = 0; job < 100; ++job) {
    parts[0].fetch_time = fetch_times[job % fetch_times.size()];
    pace.note_job(0, job_time, fetches.note(parts));
  }
  return pace.due(group, Instant{1h}, bytes) - Instant{1h};
}

TEST(JobPace, SmallJobsFollowEachOtherAboutAsFastAsTheyFinish) {
  EXPECT_EQ(interval_after(2, 1ms), 10ms);
  EXPECT_EQ(interval_after(2, 19ms), 10ms);
  EXPECT_EQ(interval_after(2, 35ms), 30ms);
  EXPECT_EQ(interval_after(2, 10s), JobPace::longest_interval);
}

TEST(JobPace, OnlyAHostThatIsShortOfProcessorTimeStretchesTheTick) {
  EXPECT_EQ(interval_after(2, 1s, 0, 1000, {500us}), 10ms);
  EXPECT_EQ(interval_after(2, 1s, 0, 1000, {500us, 500us, 500us, 500us, 500us, 500us, 500us, 1s}), 10ms);
  EXPECT_EQ(interval_after(2, 1s, 0, 1000, {3200us}), 30ms);
}

TEST(JobPace, OtherGroupsLargeJobsAndOneHostKeepEveryTick) {
  EXPECT_EQ(interval_after(2, 1s, 1), 10ms);
  EXPECT_EQ(interval_after(2, 1s, 0, JobPace::small_part_bytes), 10ms);
  EXPECT_EQ(interval_after(1, 1s), shortest_job_interval);
}

}  // namespace
}  // namespace pluck
