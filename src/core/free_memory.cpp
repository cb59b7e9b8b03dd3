#include "core/free_memory.h"

#include <array>
#include <fstream>
#include <limits>
#include <optional>

#include "core/cgroups.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t unlimited = std::numeric_limits<uint64_t>::max();

/// The names of a cgroup's files, which differ between the two versions.
struct CgroupFiles {
  const char* limit;
  const char* usage;
  std::string_view stat_prefix;
};
constexpr std::array cgroup_versions{CgroupFiles{"memory.limit_in_bytes", "memory.usage_in_bytes", "total_"},
                                     CgroupFiles{"memory.max", "memory.current", ""}};

std::optional<uint64_t> read_number(const fs::path& file) {
  uint64_t number = 0;
  return std::ifstream(file) >> number ? std::optional(number) : std::nullopt;
}

/// From a file of lines that begin "name number".
std::optional<uint64_t> read_field(const fs::path& file, std::string_view wanted) {
  std::ifstream stream(file);
  std::string name;
  for (uint64_t number = 0; stream >> name >> number; stream.ignore(256, '\n')) {
    if (name == wanted) {
      return number;
    }
  }
  return std::nullopt;
}

uint64_t left_in_cgroup(const fs::path& group, const CgroupFiles& files) {
  const std::optional<uint64_t> limit = read_number(group / files.limit);
  if (!limit) {
    return unlimited;
  }
  uint64_t used = read_number(group / files.usage).value_or(0);
  for (const char* cache : {"active_file", "inactive_file"}) {
    used -=
        std::min(used, read_field(group / "memory.stat", std::string(files.stat_prefix) + cache).value_or(0));
  }
  return *limit - std::min(*limit, used);
}

uint64_t left_in_cgroups(const fs::path& root) {
  uint64_t left = unlimited;
  for (const fs::path& group : enclosing_cgroups("memory", root)) {
    for (const CgroupFiles& files : cgroup_versions) {
      left = std::min(left, left_in_cgroup(group, files));
    }
  }
  return left;
}

}  // namespace

uint64_t available_memory(const fs::path& root) {
  const std::optional<uint64_t> kibibytes = read_field(root / "proc/meminfo", "MemAvailable:");
  return std::min(kibibytes ? *kibibytes * 1024 : unlimited, left_in_cgroups(root));
}

}  // namespace pluck
