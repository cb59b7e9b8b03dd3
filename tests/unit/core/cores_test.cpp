#include "core/cores.h"

#include <gtest/gtest.h>

#include "support/temporary_folder.h"

namespace pluck {
namespace {

TEST(Cores, AreCappedByTheQuotaOfAnyEnclosingCgroup) {
  const TemporaryFolder root;
  const unsigned all = available_cores(root.path());
  root.write("proc/self/cgroup", "0::/system.slice/pluck.service\n");
  root.write("sys/fs/cgroup/system.slice/pluck.service/cpu.max", "max 100000\n");
  root.write("sys/fs/cgroup/other.slice/cpu.max", "10000 100000\n");
  EXPECT_EQ(available_cores(root.path()), all);

  root.write("sys/fs/cgroup/system.slice/pluck.service/cpu.max", "150000 100000\n");
  EXPECT_EQ(available_cores(root.path()), std::min(all, 2U));

  root.write("sys/fs/cgroup/system.slice/cpu.max", "20000 100000\n");
  EXPECT_EQ(available_cores(root.path()), 1);
}

TEST(Cores, AreCappedByVersionOneOfCgroupsToo) {
  const TemporaryFolder root;
  const unsigned all = available_cores(root.path());
  root.write("proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/job\n0::/\n");
  root.write("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_period_us", "100000\n");
  root.write("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(available_cores(root.path()), all);

  root.write("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "100000\n");
  EXPECT_EQ(available_cores(root.path()), 1);
}

TEST(Cores, StolenTimeIsThatOfTheAverageCore) {
  const TemporaryFolder root;
  EXPECT_EQ(stolen_time(root.path()), std::nullopt);
  const std::string cores = "cpu0 1 1 1 1 1 1 1 600 0 0\ncpu1 1 1 1 1 1 1 1 0 0 0\nintr 5\n";
  root.write("proc/stat", "cpu  2 2 2 2 2 2 2 600 7 7\n" + cores);
  EXPECT_EQ(stolen_time(root.path()), 3s);
  root.write("proc/stat", "cpu  2 2 2 2\n" + cores);
  EXPECT_EQ(stolen_time(root.path()), std::nullopt);
}

}  // namespace
}  // namespace pluck
