#include "launch/memory.h"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <limits>

#include "core/cgroups.h"
#include "etcd/run.h"
#include "ring/ring_files.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t unlimited = std::numeric_limits<uint64_t>::max();
constexpr uint64_t megabyte = 1'000'000;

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

/// A file that cannot be read counts as nothing. The link processes say what is wrong with it.
uint64_t waveform_bytes(const Config& config) {
  if (!config.links.are_simulated() || !config.simulation.waveform) {
    return 0;
  }
  std::error_code error;
  const uint64_t size = fs::file_size(config.simulation.waveform->path, error);
  return error ? 0 : size;
}

/// A working allowance for one process, apart from rings.
uint64_t process_bytes(const Config& config, Role role) {
  switch (role) {
    case Role::link:
      return 4 * megabyte + waveform_bytes(config);
    case Role::readout:
      return 4 * megabyte;
    case Role::monitor:
      return 16 * megabyte;
    case Role::etcd:
      return 200 * megabyte;  // With its log in shared memory.
    default:
      return 100 * megabyte;
  }
}

std::string gigabytes(uint64_t bytes) {
  return fmt::format("{:.2f} GB", static_cast<double>(bytes) / 1e9);
}

}  // namespace

uint64_t available_memory(const fs::path& root) {
  const std::optional<uint64_t> kibibytes = read_field(root / "proc/meminfo", "MemAvailable:");
  return std::min(kibibytes ? *kibibytes * 1024 : unlimited, left_in_cgroups(root));
}

uint64_t bytes_held_in(const fs::path& folder) {
  uint64_t bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator file(folder, error), end; file != end; file.increment(error)) {
    // Deleted rings that are still in use are behind a link.
    if (struct stat status{}; stat(file->path().c_str(), &status) == 0) {
      bytes += status.st_blocks * S_BLKSIZE;
    }
  }
  return bytes;
}

Result<> check_memory(const Host& host) {
  const Config& config = host.config();
  uint64_t rings = 0;
  uint64_t etcd_logs = 0;
  uint64_t processes = 0;
  for (const Node* node : host.nodes()) {
    rings += node->role == Role::readout ? ring_memory_bytes(config, node->index) : 0;
    etcd_logs += node->role == Role::etcd && !is_left_out(config, *node) ? 2 * etcd_log_file_bytes : 0;
    processes += pid_of(config, *node) ? 0 : process_bytes(config, node->role);
  }
  const fs::path shared = shared_memory_dir(config);
  const uint64_t held = bytes_held_in(shared);
  constexpr std::string_view advice =
      "Lower buffer_s, hold_s or the data rate, or spread the links over more hosts.";

  if (const uint64_t available = available_memory(), held_rings = std::min(rings, held);
      rings - held_rings + processes > available) {
    return bad_input("this host's nodes need {} of memory ({} of it for rings), and only {} is available. {}",
                     gigabytes(rings + processes), gigabytes(rings), gigabytes(available + held_rings),
                     advice);
  }
  std::error_code error;
  const uint64_t room = fs::space(shared.parent_path(), error).available;
  if (error) {
    return failure("cannot use {}: {}", shared.parent_path().native(), error.message());
  }
  if (rings + etcd_logs > room + held) {
    return bad_input(
        "this host's nodes need {} of memory in {} ({} of it for rings), which has room for only {}; enlarge "
        "it. Or: {}",
        gigabytes(rings + etcd_logs), shared.parent_path().native(), gigabytes(rings), gigabytes(room + held),
        advice);
  }
  return {};
}

}  // namespace pluck
