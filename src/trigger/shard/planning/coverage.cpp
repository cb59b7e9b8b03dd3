#include "trigger/shard/planning/coverage.h"

#include <bit>

namespace pluck {

namespace {

constexpr int64_t most_slots = 1024;

int64_t ring_samples(const Config& config) {
  return Coverage::length(config) / config.detector.sample_period;
}

/// A window may end as long ago as the buffer is long, and begin a whole hold before that.
int64_t reach_samples(const Config& config) {
  return (config.ring_length() + config.hold) / config.detector.sample_period;
}

}  // namespace

Coverage::Coverage(const Config& config)
    : slot_bits_(std::min<int>(31, std::bit_width<uint64_t>(ring_samples(config) / most_slots))),
      modules_(config.detector.modules),
      rows_(std::min(2 * most_slots, reach_samples(config) >> slot_bits_) + 2) {}

void Coverage::add_task(const TaskPtr& task) {
  task->serial = first_serial_ + tasks_.size();
  tasks_.push_back(task);
}

void Coverage::forget_before(Instant created) {
  const bool had_tasks = !tasks_.empty();
  for (; !tasks_.empty() && (tasks_.front()->created < created || tasks_.front()->is_forgotten);
       ++first_serial_) {
    tasks_.pop_front();
  }
  if (had_tasks && tasks_.empty()) {
    // Nothing may come to write over them.
    std::ranges::generate(rows_, [] { return Row{}; });
  }
}

void Coverage::forget(const RangeSet<uint32_t>& groups) {
  for (const TaskPtr& task : tasks_) {
    task->is_forgotten = task->is_forgotten || groups.contains(task->group);
  }
}

/// It will have about as many entries as the row before it.
void Coverage::start_row(size_t row, int64_t number) {
  const size_t expected = rows_[row_before(row)].entries.size();
  rows_[row].slots.assign(modules_, Slot{});
  rows_[row].newest = number;
  std::vector<Entry>& entries = rows_[row].entries;
  entries.clear();
  if (entries.capacity() < expected || entries.capacity() > 2 * expected) {
    entries = std::vector<Entry>();
    entries.reserve(expected + expected / 4);
  }
}

/// It will have about as many entries as the slot before it.
void Coverage::start_slot(size_t row, ModuleId module, int64_t number) {
  const std::vector<Slot>& before = rows_[row_before(row)].slots;
  const uint32_t expected = before.empty() ? 0 : before[module.value].size;
  Slot& slot = rows_[row].slots[module.value];
  slot.number = number;
  slot.size = 0;
  if (slot.capacity == 0) {
    rows_[row].reserve(slot, expected + expected / 4 + 2);
  }
}

void Coverage::Row::reserve(Slot& slot, uint32_t capacity) {
  const size_t first = entries.size();
  entries.resize(first + capacity);
  std::ranges::copy(list(slot), &entries[first]);
  slot.first = first;
  slot.capacity = capacity;
}

void Coverage::Row::insert(Slot& slot, size_t place, Entry entry) {
  if (slot.size == slot.capacity) {
    reserve(slot, 2 * slot.size);
  }
  ++slot.size;
  const std::span<Entry> rest = list(slot).subspan(place);
  std::shift_right(rest.begin(), rest.end(), 1);
  rest.front() = entry;
}

void Coverage::Row::erase(Slot& slot, size_t place) {
  const std::span<Entry> rest = list(slot).subspan(place);
  std::shift_left(rest.begin(), rest.end(), 1);
  --slot.size;
}

/// A client's batch is in order of time, more or less, so the place is nearly always close to the last one.
void Coverage::Slot::seek(std::span<const Entry> entries, uint32_t sample) {
  constexpr size_t near = 8;
  cursor = std::min(cursor, size);
  const bool is_earlier = cursor > 0 && entries[cursor - 1].end > sample;
  if (is_earlier ? cursor > near && entries[cursor - near].end > sample
                 : cursor + near < entries.size() && entries[cursor + near].end <= sample) {
    cursor = std::ranges::upper_bound(entries, sample, {}, &Entry::end) - entries.begin();
  }
  while (cursor < entries.size() && entries[cursor].end <= sample) {
    ++cursor;
  }
  while (cursor > 0 && entries[cursor - 1].end > sample) {
    --cursor;
  }
}

bool Coverage::is_near_last_search(SampleIndex sample) const {
  return std::abs((sample.value >> slot_bits_) - last_row_.first) <= 1;
}

void Coverage::prefetch_slots(std::span<const ModuleId> modules, SampleIndex sample) const {
  const Row& row = rows_[row_of(sample.value >> slot_bits_)];
  for (const ModuleId module : row.slots.empty() ? modules.first(0) : modules) {
    __builtin_prefetch(&row.slots[module.value]);
  }
}

void Coverage::prefetch_lists(std::span<const ModuleId> modules, SampleIndex sample) const {
  const Row& row = rows_[row_of(sample.value >> slot_bits_)];
  for (const ModuleId module : row.slots.empty() ? modules.first(0) : modules) {
    const Slot& slot = row.slots[module.value];
    __builtin_prefetch(row.entries.data() + slot.first + std::max(slot.cursor, 1U) - 1);
    __builtin_prefetch(row.entries.data() + slot.first + slot.size);
  }
}

Coverage::Stretch Coverage::first_stretch(ModuleId module, SampleRange range) {
  const int64_t number = range.begin.value >> slot_bits_;
  const SampleIndex start{number << slot_bits_};
  range.end = std::min(range.end, SampleIndex{(number + 1) << slot_bits_});
  const size_t row = row_of(number);
  if (number > rows_[row].newest) {
    start_row(row, number);
  }
  Slot& slot = rows_[row].slots[module.value];
  if (slot.number != number) {
    start_slot(row, module, number);
  }
  searched_ = {&rows_[row], &slot};
  const std::span<const Entry> entries = rows_[row].list(slot);
  slot.seek(entries, range.begin - start);
  if (slot.cursor == entries.size()) {
    return {range};
  }
  const Entry entry = entries[slot.cursor];
  if (start + entry.begin > range.begin) {
    return {{range.begin, std::min(range.end, start + entry.begin)}};
  }
  const uint32_t age = entry.task - first_serial_;
  return {{range.begin, std::min(range.end, start + entry.end)},
          age < tasks_.size() && !tasks_[age]->is_forgotten ? tasks_[age].get() : nullptr};
}

void Coverage::assign(SampleRange range, const Task& task) {
  Row& row = *searched_.first;
  Slot& slot = *searched_.second;
  const SampleIndex start{slot.number << slot_bits_};
  const Entry entry{static_cast<uint32_t>(range.begin - start), static_cast<uint32_t>(range.end - start),
                    task.serial};
  size_t next = slot.cursor;

  if (next < slot.size && row.list(slot)[next].begin < entry.end) {
    const Entry old = row.list(slot)[next];
    row.list(slot)[next].begin = entry.end;
    if (old.end == entry.end) {
      row.erase(slot, next);
    }
    if (old.begin < entry.begin) {
      row.insert(slot, next++, {old.begin, entry.begin, old.task});
    }
  }
  const std::span<Entry> entries = row.list(slot);
  if (next > 0 && entries[next - 1].end == entry.begin && entries[next - 1].task == entry.task) {
    entries[next - 1].end = entry.end;
  } else if (next < slot.size && entries[next].begin == entry.end && entries[next].task == entry.task) {
    entries[next].begin = entry.begin;
  } else {
    row.insert(slot, next, entry);
  }
}

}  // namespace pluck
