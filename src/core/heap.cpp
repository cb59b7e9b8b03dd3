#include "core/heap.h"

#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>

namespace pluck {
namespace {

constexpr int most_free_at_arena_end = 1 << 20;
constexpr uint64_t least_trim_bytes = 2U << 20;
/// A trim puts off the next by one look for each so many bytes that it gave back, up to a limit.
constexpr uint64_t trim_bytes_per_look = 32U << 20;
constexpr uint64_t most_looks_between_trims = 30s / HeapTrimmer::look_interval;

}  // namespace

/// malloc_trim() leaves the free end of every arena but the first, so most roles have only that one. A
/// trigger node's threads allocate too often to share one, and their arenas shrink by themselves.
void set_up_heap(Role role) {
  mallopt(M_MMAP_MAX, 0);
  if (role == Role::trigger) {
    mallopt(M_TRIM_THRESHOLD, most_free_at_arena_end);
    mallopt(M_TOP_PAD, most_free_at_arena_end / 4);
  } else {
    mallopt(M_TRIM_THRESHOLD, std::numeric_limits<int>::max());
    mallopt(M_ARENA_MAX, 1);
  }
}

std::optional<uint64_t> private_memory(pid_t pid) {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  uint64_t shared = 0;
  if (!(std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped >> resident >> shared) || mapped == 0) {
    return std::nullopt;
  }
  return (resident - shared) * sysconf(_SC_PAGESIZE);
}

HeapTrimmer::Heap HeapTrimmer::own_heap() {
  return {.in_use = [] { return mallinfo2().uordblks; },
          .resident = [] { return private_memory(getpid()).value_or(0); },
          .trim = [] { malloc_trim(0); }};
}

void HeapTrimmer::look() {
  const uint64_t in_use = heap_.in_use();
  in_use_[looks_++ % in_use_.size()] = in_use;
  const uint64_t needed = std::ranges::max(in_use_);
  const uint64_t surplus = resident_beyond(needed + stuck_);
  if (looks_ >= earliest_trim_ && surplus > least_trim_bytes + needed / 4) {
    heap_.trim();
    stuck_ = resident_beyond(in_use);
    earliest_trim_ = looks_ + std::min(surplus / trim_bytes_per_look, most_looks_between_trims);
  }
}

uint64_t HeapTrimmer::resident_beyond(uint64_t bytes) const {
  return std::max(heap_.resident(), bytes) - bytes;
}

}  // namespace pluck
