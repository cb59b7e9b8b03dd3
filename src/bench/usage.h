// The CPU time and memory of a cluster's processes on this machine, from /proc.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/config.h"

namespace pluck {

/// Memory is what is resident and private, so that rings do not count once for each process that maps them.
struct RoleUsage {
  uint32_t processes = 0;
  Duration cpu{};
  Duration busiest_cpu{};  ///< Of one process.
  uint64_t peak_memory = 0;
};

struct Usage {
  Duration length{};
  /// By the role's name. "bench" is this process.
  std::map<std::string, RoleUsage> roles;
  std::vector<uint64_t> memory;  ///< Of all the nodes, at each sample.
  uint64_t shared_memory = 0;    ///< At the end.
  std::set<std::string> died;    ///< Nodes whose process ended meanwhile.

  double cores(Duration cpu) const { return seconds(cpu) / seconds(std::max(length, 1ns)); }
  /// Samples are taken at the start and after each second.
  uint64_t memory_after(size_t second) const {
    return memory.empty() ? 0 : memory[std::min(second + 1, memory.size() - 1)];
  }
};

class UsageMeter {
 public:
  explicit UsageMeter(const Config& config);

  /// The first call starts the measurement.
  void sample();
  Usage result() const;

 private:
  struct Watched {
    const Node* node = nullptr;  ///< Null for this process.
    std::optional<pid_t> pid;
    Duration last_reading{};
    Duration cpu{};

    std::string role() const { return std::string(node != nullptr ? name_of(node->role) : "bench"); }
  };

  uint64_t read(Watched& watched);

  const Config& config_;
  std::vector<Watched> watched_;
  std::optional<Instant> started_at_;
  Usage usage_;
};

}  // namespace pluck
