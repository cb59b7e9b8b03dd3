// How a node's process uses malloc. Memory is slow on first touch, so what is freed stays in the heap for the
// next message. It goes back to the system only once it has not been needed for a while.
#pragma once

#include <sys/types.h>

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "core/config.h"

namespace pluck {

/// Call it before the process has threads.
void set_up_heap(Role role);
/// For the next 256 MiB of the heap, where the kernel allows it. The kernel may fill again what has been
/// given back of those.
void prefer_huge_pages();

/// The bytes that a process has in memory and shares with no file. Nothing if it has ended.
std::optional<uint64_t> private_memory(pid_t pid);

/// Gives back the memory that a backlog has left behind.
///
/// Counting what is in use stops the process for up to 10 ms, and a trim for about 0.2 ms for each MB, after
/// which what is needed again must be faulted in. So a trim waits until much has been free for three
/// intervals, and a busy process is seldom even counted.
class HeapTrimmer {
 public:
  struct Process {
    std::function<uint64_t()> bytes_in_use;
    std::function<uint64_t()> resident_bytes;
    std::function<Duration()> processor_time;
    std::function<void()> trim;
  };

  static constexpr Duration interval = 5s;

  static Process this_process();
  explicit HeapTrimmer(Process process) : process_(std::move(process)) {}

  /// Call it once in each `interval`.
  void step();

 private:
  bool has_been_busy();
  uint64_t resident_beyond(uint64_t bytes) const;

  Process process_;
  Duration processor_time_{};
  uint64_t steps_ = 0;
  uint64_t counted_steps_ = 0;        ///< Those that `in_use_` is up to date for.
  std::array<uint64_t, 3> in_use_{};  ///< At the last steps.
  uint64_t trimmed_step_ = 0;
  uint64_t stuck_ = 0;  ///< What a recent trim left, mostly for sharing pages with what is in use.
};

/// At high rates a trigger node's heap grows and shrinks by megabytes all the time, and page faults would
/// take up to a third of its sequencer. So while it takes more than a core, its first arena grows by huge
/// pages, and the others keep more at their ends. Not for longer, since the kernel fills again what a trim
/// has given back.
class HeapGear {
 public:
  struct Process {
    std::function<Duration()> processor_time;
    std::function<void(bool is_busy)> shift;
  };

  static constexpr Duration interval = 200ms;
  static constexpr Duration time_to_calm = 3s;

  static Process this_process();
  explicit HeapGear(Process process)
      : process_(std::move(process)), processor_time_(process_.processor_time()) {}

  /// Call it once in each `interval`.
  void step();

 private:
  Process process_;
  Duration processor_time_;
  int64_t steps_left_ = 0;  ///< Until it counts as calm.
};

/// Empties a vector that is filled again and again. It keeps its memory, unless that is a burst's.
template <class T>
void clear_for_reuse(std::vector<T>& items) {
  constexpr size_t most_idle_bytes = 256U << 10;
  if (items.capacity() > 2 * items.size() + most_idle_bytes / sizeof(T)) {
    items = std::vector<T>();
  }
  items.clear();
}

}  // namespace pluck
