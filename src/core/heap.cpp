#include "core/heap.h"

#include <fmt/format.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <limits>
#include <utility>

namespace pluck {
namespace {

constexpr int most_free_at_arena_end = 128 << 10;
constexpr int most_free_at_busy_arena_end = 16 << 20;
constexpr uint64_t least_trim_bytes = 2U << 20;
constexpr uint64_t steps_between_busy_counts = 30s / HeapTrimmer::interval;
/// The blocks that kept pages from being given back are freed in their turn, and nothing shows that.
constexpr uint64_t steps_while_stuck = 30s / HeapTrimmer::interval;

/// It is set before the process has threads.
std::pair<void*, size_t> room_in_first_arena;

/// Puts free room, which takes no memory until it is used, below a block that is never freed. What comes and
/// goes there is then not at the end of its arena.
void make_room_in_first_arena(size_t bytes, int advice) {
  void* volatile room = std::aligned_alloc(sysconf(_SC_PAGESIZE), bytes);
  [[maybe_unused]] static void* volatile const end = std::malloc(1U << 20);
  ::madvise(room, bytes, advice);
  room_in_first_arena = {room, bytes};
  std::free(room);
}

void keep_at_arena_ends(int most_bytes) {
  mallopt(M_TRIM_THRESHOLD, most_bytes);
  mallopt(M_TOP_PAD, most_bytes / 2);
}

Duration processor_time() {
  return std::chrono::duration<std::clock_t, std::ratio<1, CLOCKS_PER_SEC>>(std::clock());
}

}  // namespace

/// malloc_trim() leaves the free end of every arena but the first, so most roles have only that one. A
/// trigger node's threads allocate too often to share one, and their arenas shrink by themselves.
void set_up_heap(Role role) {
  mallopt(M_MMAP_MAX, 0);
  if (role == Role::trigger) {
    keep_at_arena_ends(most_free_at_arena_end);
    make_room_in_first_arena(1U << 30, MADV_NORMAL);
  } else {
    mallopt(M_TRIM_THRESHOLD, std::numeric_limits<int>::max());
    mallopt(M_ARENA_MAX, 1);
  }
}

void prefer_huge_pages() {
  make_room_in_first_arena(256U << 20, MADV_HUGEPAGE);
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

HeapTrimmer::Process HeapTrimmer::this_process() {
  return {.bytes_in_use = [] { return mallinfo2().uordblks; },
          .resident_bytes = [] { return private_memory(getpid()).value_or(0); },
          .processor_time = processor_time,
          .trim = [] { malloc_trim(0); }};
}

void HeapTrimmer::step() {
  ++steps_;
  if (has_been_busy() && steps_ - counted_steps_ < steps_between_busy_counts) {
    return;
  }
  const uint64_t in_use = process_.bytes_in_use();
  for (; counted_steps_ < steps_; ++counted_steps_) {
    in_use_[counted_steps_ % in_use_.size()] = in_use;
  }
  if (steps_ >= trimmed_step_ + steps_while_stuck) {
    stuck_ = 0;
  }
  const uint64_t needed = std::ranges::max(in_use_);
  const uint64_t surplus = resident_beyond(needed + stuck_);
  if (steps_ >= in_use_.size() && surplus > least_trim_bytes + needed / 4) {
    process_.trim();
    stuck_ = resident_beyond(in_use);
    trimmed_step_ = steps_;
  }
}

bool HeapTrimmer::has_been_busy() {
  const Duration before = std::exchange(processor_time_, process_.processor_time());
  return processor_time_ - before > interval / 2;
}

uint64_t HeapTrimmer::resident_beyond(uint64_t bytes) const {
  return std::max(process_.resident_bytes(), bytes) - bytes;
}

HeapGear::Process HeapGear::this_process() {
  return {.processor_time = processor_time, .shift = [](bool is_busy) {
            keep_at_arena_ends(is_busy ? most_free_at_busy_arena_end : most_free_at_arena_end);
            const auto [room, bytes] = room_in_first_arena;
            ::madvise(room, bytes, is_busy ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
          }};
}

void HeapGear::step() {
  const Duration before = std::exchange(processor_time_, process_.processor_time());
  if (processor_time_ - before > interval) {
    if (std::exchange(steps_left_, time_to_calm / interval) == 0) {
      process_.shift(true);
    }
  } else if (steps_left_ > 0) {
    --steps_left_;
    if (steps_left_ == 0) {
      process_.shift(false);
    }
  }
}

}  // namespace pluck
