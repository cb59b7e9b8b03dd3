#include "core/cores.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <sstream>
#include <thread>

#include "core/cgroups.h"

namespace pluck {
namespace {

/// In cores. A group without a quota says "max" in version 2 of cgroups, and -1 in version 1.
double quota_of(const std::filesystem::path& group) {
  double quota = 0;
  double period = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? quota / period : INFINITY;
}

}  // namespace

unsigned available_cores(const std::filesystem::path& root) {
  cpu_set_t allowed;
  double cores = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed)
                                                                       : std::thread::hardware_concurrency();
  for (const std::filesystem::path& group : enclosing_cgroups("cpu", root)) {
    cores = std::min(cores, std::ceil(quota_of(group)));
  }
  return std::max(static_cast<unsigned>(cores), 1U);
}

std::optional<Duration> stolen_time(const std::filesystem::path& root) {
  constexpr int place_of_steal = 8;
  std::ifstream file(root / "proc/stat");
  // The first line has the sums, and one for each core follows.
  std::string line;
  std::getline(file, line);
  std::istringstream sums(line);
  std::string name;
  double ticks = 0;
  sums >> name;
  for (int place = 0; place < place_of_steal; ++place) {
    sums >> ticks;
  }
  double cores = 0;
  while (std::getline(file, line) && line.starts_with("cpu")) {
    ++cores;
  }
  if (!sums || cores == 0) {
    return std::nullopt;
  }
  return from_seconds(ticks / static_cast<double>(::sysconf(_SC_CLK_TCK)) / cores);
}

}  // namespace pluck
