#include "launch/memory.h"

#include <sys/stat.h>

#include <algorithm>

#include "core/free_memory.h"
#include "etcd/run.h"
#include "hits/slice_store.h"
#include "ring/ring_files.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t megabyte = 1'000'000;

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
    case Role::finder:
      return 8 * megabyte;
    case Role::monitor:
    case Role::self_trigger:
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
    rings += node->role == Role::finder ? SliceLayout(config, node->index).size : 0;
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
