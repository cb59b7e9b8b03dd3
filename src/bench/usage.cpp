#include "bench/usage.h"

#include <unistd.h>

#include <ctime>

#include "core/heap.h"
#include "launch/host.h"
#include "launch/memory.h"

namespace pluck {
namespace {

std::optional<Duration> cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

}  // namespace

UsageMeter::UsageMeter(const Config& config) : config_(config), watched_{{.pid = getpid()}} {
  for (const Node& node : config.nodes) {
    if (const std::optional<pid_t> pid = pid_of(config, node)) {
      watched_.push_back({&node, pid});
    }
  }
}

/// Adds the CPU time since the last reading, and returns the memory.
uint64_t UsageMeter::read(Watched& watched) {
  if (!watched.pid) {
    watched.pid = pid_of(config_, *watched.node);
    watched.last_reading = {};
  }
  const std::optional<Duration> cpu = watched.pid ? cpu_time(*watched.pid) : std::nullopt;
  const std::optional<uint64_t> memory = cpu ? private_memory(*watched.pid) : std::nullopt;
  if (memory) {
    watched.cpu += started_at_ ? *cpu - watched.last_reading : 0ns;
    watched.last_reading = *cpu;
  } else if (watched.node != nullptr) {
    usage_.died.insert(watched.node->name);
    watched.pid.reset();
  }
  return memory.value_or(0);
}

void UsageMeter::sample() {
  const Instant now = std::chrono::steady_clock::now();
  std::map<std::string, uint64_t> by_role;
  uint64_t of_nodes = 0;
  for (Watched& watched : watched_) {
    const uint64_t memory = read(watched);
    by_role[watched.role()] += memory;
    of_nodes += watched.node != nullptr ? memory : 0;
  }
  started_at_ = started_at_.value_or(now);
  usage_.length = now - *started_at_;
  usage_.memory.push_back(of_nodes);
  for (const auto& [role, memory] : by_role) {
    usage_.roles[role].peak_memory = std::max(usage_.roles[role].peak_memory, memory);
  }
}

Usage UsageMeter::result() const {
  Usage usage = usage_;
  for (const Watched& watched : watched_) {
    RoleUsage& role = usage.roles[watched.role()];
    ++role.processes;
    role.cpu += watched.cpu;
    role.busiest_cpu = std::max(role.busiest_cpu, watched.cpu);
  }
  usage.shared_memory = bytes_held_in(shared_memory_dir(config_));
  return usage;
}

}  // namespace pluck
