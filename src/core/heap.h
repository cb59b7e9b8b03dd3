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

/// The bytes that a process has in memory and shares with no file. Nothing if it has ended.
std::optional<uint64_t> private_memory(pid_t pid);

/// Gives back the memory that a backlog has left behind.
///
/// A trim stops the process for about 0.2 ms for each MB, and what is needed again must be faulted in. So it
/// happens only when much has been free at several looks in a row, and never soon after another.
class HeapTrimmer {
 public:
  /// The measures and the means, in bytes.
  struct Heap {
    std::function<uint64_t()> in_use;
    std::function<uint64_t()> resident;
    std::function<void()> trim;
  };

  static constexpr Duration look_interval = 5s;

  static Heap own_heap();
  explicit HeapTrimmer(Heap heap) : heap_(std::move(heap)) {}

  /// Call it once in each `look_interval`.
  void look();

 private:
  uint64_t resident_beyond(uint64_t bytes) const;

  Heap heap_;
  std::array<uint64_t, 3> in_use_{};  ///< At the last looks.
  size_t looks_ = 0;
  size_t earliest_trim_ = in_use_.size();
  uint64_t stuck_ =
      0;  ///< What the last trim could not give back, mostly for sharing pages with what is used.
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
