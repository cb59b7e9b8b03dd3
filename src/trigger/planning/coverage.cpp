#include "trigger/planning/coverage.h"

#include <bit>

namespace pluck {

namespace {

constexpr int64_t most_slots = 1024;

int64_t ring_samples(const Config& config) {
  return config.ring_length() / config.detector.sample_period;
}

}  // namespace

Coverage::Coverage(const Config& config)
    : slot_bits_(std::min<int>(31, std::bit_width<uint64_t>(ring_samples(config) / most_slots))),
      slots_per_module_(std::min(most_slots, ring_samples(config) >> slot_bits_) + 2),
      modules_(config.detector.modules),
      slots_(modules_ * slots_per_module_) {}

void Coverage::add_task(const std::shared_ptr<Task>& task) {
  task->serial = first_serial_ + tasks_.size();
  tasks_.push_back(task);
}

void Coverage::forget_before(Instant created) {
  const bool had_tasks = !tasks_.empty();
  for (; !tasks_.empty() && tasks_.front()->created < created; ++first_serial_) {
    tasks_.pop_front();
  }
  if (had_tasks && tasks_.empty()) {
    // Nothing may come to write over them.
    std::ranges::generate(slots_, [] { return Slot{}; });
  }
}

size_t Coverage::place_of(ModuleId module, int64_t slot) const {
  return slot % slots_per_module_ * modules_ + module.value;
}

/// It will have about as many entries as the slot before it.
void Coverage::start_slot(ModuleId module, int64_t number) {
  const size_t expected = slots_[place_of(module, number + slots_per_module_ - 1)].entries.size();
  Slot& slot = slots_[place_of(module, number)];
  slot.number = number;
  slot.entries.clear();
  if (slot.entries.capacity() < expected || slot.entries.capacity() > 2 * expected) {
    slot.entries = std::vector<Entry>();
    slot.entries.reserve(expected + expected / 4);
  }
}

/// A client's batch is in order of time, more or less, so the place is nearly always close to the last one.
void Coverage::Slot::seek(uint32_t sample) {
  constexpr size_t near = 8;
  cursor = std::min(cursor, entries.size());
  if ((cursor > near && entries[cursor - near].end > sample) ||
      (cursor + near < entries.size() && entries[cursor + near].end <= sample)) {
    cursor = std::ranges::upper_bound(entries, sample, {}, &Entry::end) - entries.begin();
  }
  while (cursor < entries.size() && entries[cursor].end <= sample) {
    ++cursor;
  }
  while (cursor > 0 && entries[cursor - 1].end > sample) {
    --cursor;
  }
}

Coverage::Stretch Coverage::first_stretch(ModuleId module, SampleRange range) {
  const int64_t number = range.begin.value >> slot_bits_;
  const SampleIndex start{number << slot_bits_};
  range.end = std::min(range.end, SampleIndex{(number + 1) << slot_bits_});
  Slot& slot = slots_[place_of(module, number)];
  if (slot.number != number) {
    start_slot(module, number);
  }
  searched_ = &slot;
  slot.seek(range.begin - start);
  if (slot.cursor == slot.entries.size()) {
    return {range};
  }
  const Entry entry = slot.entries[slot.cursor];
  if (start + entry.begin > range.begin) {
    return {{range.begin, std::min(range.end, start + entry.begin)}};
  }
  const uint32_t age = entry.task - first_serial_;
  return {{range.begin, std::min(range.end, start + entry.end)},
          age < tasks_.size() ? &tasks_[age] : nullptr};
}

void Coverage::assign(SampleRange range, const Task& task) {
  Slot& slot = *searched_;
  std::vector<Entry>& entries = slot.entries;
  const SampleIndex start{slot.number << slot_bits_};
  const Entry entry{static_cast<uint32_t>(range.begin - start), static_cast<uint32_t>(range.end - start),
                    task.serial};
  auto next = entries.begin() + static_cast<ptrdiff_t>(slot.cursor);

  if (next != entries.end() && next->begin < entry.end) {
    const Entry old = *next;
    next->begin = entry.end;
    if (old.end == entry.end) {
      next = entries.erase(next);
    }
    if (old.begin < entry.begin) {
      next = entries.insert(next, {old.begin, entry.begin, old.task}) + 1;
    }
  }
  if (next != entries.begin() && next[-1].end == entry.begin && next[-1].task == entry.task) {
    next[-1].end = entry.end;
  } else if (next != entries.end() && next->begin == entry.end && next->task == entry.task) {
    next->begin = entry.begin;
  } else {
    entries.insert(next, entry);
  }
}

}  // namespace pluck
