#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "core/config.h"
#include "trigger/planning/task.h"

namespace pluck {

/// Which task is fetching, or has stored, each recent sample. Forgetting is always safe: it costs a second
/// fetch.
///
/// Each module has a ring of time slots that is as long as the link's ring, and a slot has its ranges in a
/// short sorted list. So nothing is searched but that list, and old entries go by being written over.
class Coverage {
 public:
  struct Stretch {
    SampleRange range;
    const std::shared_ptr<Task>* task = nullptr;  ///< Null if no task has it.
  };

  explicit Coverage(const Config& config);

  /// Tasks must be made known before they are assigned anything.
  void add_task(const std::shared_ptr<Task>& task);

  /// A first part of `range`, which is not empty, that has one task or none.
  Stretch first_stretch(ModuleId module, SampleRange range);
  /// The range must be one that first_stretch() has just returned.
  void assign(SampleRange range, const Task& task);

  /// Forgets the tasks that were created before then.
  void forget_before(Instant created);

 private:
  /// Samples count from the start of the slot.
  struct Entry {
    uint32_t begin = 0;
    uint32_t end = 0;
    uint32_t task = 0;  ///< The low bits of Task::serial.
  };
  struct Slot {
    int64_t number = -1;
    std::vector<Entry> entries;  ///< Ascending and disjoint.

    size_t cursor = 0;  ///< Where the last search ended.

    /// Moves the cursor to the first entry that ends after the sample.
    void seek(uint32_t sample);
  };

  size_t place_of(ModuleId module, int64_t slot) const;
  void start_slot(ModuleId module, int64_t number);

  int slot_bits_;
  int64_t slots_per_module_;
  size_t modules_;
  std::vector<Slot> slots_;
  Slot* searched_ = nullptr;  ///< By the last first_stretch().
  std::deque<std::shared_ptr<Task>> tasks_;
  uint32_t first_serial_ = 0;
};

}  // namespace pluck
