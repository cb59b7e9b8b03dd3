#pragma once

#include <deque>
#include <span>
#include <vector>

#include "core/config.h"
#include "trigger/shard/planning/task.h"

namespace pluck {

/// Which task is fetching, or has stored, each recent sample. Forgetting is always safe: it costs a second
/// fetch.
///
/// Each module has a ring of time slots that reaches back to the beginning of the oldest window that can be
/// accepted, so a late window takes no place of a fresh one's. A slot has its ranges in a short sorted list.
/// So nothing is searched but that list, and old entries go by being written over.
///
/// The lists of one time share a block of memory. Each in a block of its own, they would lie scattered among
/// what a backlog has freed, and keep it from going back to the system.
class Coverage {
 public:
  struct Stretch {
    SampleRange range;
    Task* task = nullptr;  ///< Null if no task has it.
  };

  /// For how long a task is shared: as long as a link's ring, and longer than any window.
  static Duration length(const Config& config) { return std::max(config.ring_length(), config.hold + 500ms); }

  explicit Coverage(const Config& config);

  /// Tasks must be made known before they are assigned anything.
  void add_task(const TaskPtr& task);

  /// A first part of `range`, which is not empty, that has one task or none.
  Stretch first_stretch(ModuleId module, SampleRange range);
  /// The range must be the first part, or all, of what first_stretch() has just returned.
  void assign(SampleRange range, const Task& task);

  /// A search reads a module's slot and then its list, and for a late window the cache has neither. So call
  /// the first for the windows of some rows ahead, and the second for those of half as many.
  void prefetch_slots(std::span<const ModuleId> modules, SampleIndex sample) const;
  void prefetch_lists(std::span<const ModuleId> modules, SampleIndex sample) const;

  /// Then the cache has both.
  bool is_near_last_search(SampleIndex sample) const;

  bool empty() const { return tasks_.empty(); }
  /// Forgets the tasks that were created before then.
  void forget_before(Instant created);
  void forget(const RangeSet<uint32_t>& groups);

 private:
  /// Samples count from the start of the slot.
  struct Entry {
    uint32_t begin = 0;
    uint32_t end = 0;
    uint32_t task = 0;  ///< The low bits of Task::serial.
  };
  struct Slot {
    int64_t number = -1;
    uint32_t first = 0;  ///< Where its list begins in the row.
    uint32_t size = 0;
    uint32_t capacity = 0;
    uint32_t cursor = 0;  ///< Where the last search ended.

    /// Moves the cursor to the first entry that ends after the sample.
    void seek(std::span<const Entry> entries, uint32_t sample);
  };
  /// The lists of all modules at one place in the ring.
  struct Row {
    int64_t newest = INT64_MIN;  ///< The highest number that one of its slots has had.
    std::vector<Slot> slots;     ///< By module, or empty until the row is first used.
    std::vector<Entry> entries;

    /// Ascending and disjoint.
    std::span<Entry> list(const Slot& slot) { return std::span(entries).subspan(slot.first, slot.size); }
    /// A list that lacks room moves to the end.
    void reserve(Slot& slot, uint32_t capacity);
    void insert(Slot& slot, size_t place, Entry entry);
    void erase(Slot& slot, size_t place);
  };

  /// Most windows lie in the slot of the one before, and a division is slow.
  size_t row_of(int64_t number) const {
    if (number != last_row_.first) {
      last_row_ = {number, static_cast<uint64_t>(number) % rows_.size()};
    }
    return last_row_.second;
  }
  size_t row_before(size_t row) const { return (row == 0 ? rows_.size() : row) - 1; }
  void start_row(size_t row, int64_t number);
  void start_slot(size_t row, ModuleId module, int64_t number);

  int slot_bits_;
  size_t modules_;
  std::vector<Row> rows_;
  mutable std::pair<int64_t, size_t> last_row_;  ///< The last number, and its row.
  std::pair<Row*, Slot*> searched_;              ///< By the last first_stretch().
  std::deque<TaskPtr> tasks_;
  uint32_t first_serial_ = 0;
};

}  // namespace pluck
