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

}  // namespace
}  // namespace pluck
