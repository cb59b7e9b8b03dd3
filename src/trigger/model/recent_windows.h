#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <span>
#include <utility>

#include "core/result.h"
#include "format/decision.h"

namespace pluck {

/// The windows of triggers that stay only a moment, by number. They come and go nearly in order, so a queue
/// keeps them in the processor's cache, which a hash table did not (journal/ten-racks.md).
class RecentWindows {
 public:
  RecentWindows() = default;
  RecentWindows(RecentWindows&&) noexcept = default;
  RecentWindows& operator=(RecentWindows&&) noexcept = default;

  std::optional<TriggerId> first() const { return slots_.empty() ? std::nullopt : std::optional(first_); }

  /// The numbers must ascend, and those in between take room too.
  bool can_add(TriggerId id) const { return slots_.empty() || (id >= end() && id < end() + longest_skip); }

  /// There must be a module.
  void add(TriggerId id, SampleRange range, std::span<const ModuleId> modules) {
    PLUCK_CHECK(can_add(id) && !modules.empty());
    first_ = slots_.empty() ? id : first_;
    while (end() < id) {
      slots_.emplace_back();
    }
    slots_.push_back({range, static_cast<uint32_t>(modules.size()), true});
    std::ranges::copy(modules, std::back_inserter(modules_));
  }

  /// Whether it was there.
  bool remove(TriggerId id) {
    if (id < first_ || id >= end() || !std::exchange(slots_[id - first_].is_there, false)) {
      return false;
    }
    trim();
    return true;
  }

  /// Removes those that do not lie within `spared`, in order, and gives `visit` each module and range.
  template <class Visit>
  void remove_outside(SampleRange spared, Visit visit) {
    size_t place = 0;
    for (Slot& slot : slots_) {
      if (slot.is_there && (slot.range & spared) != slot.range) {
        slot.is_there = false;
        for (size_t each = place; each < place + slot.modules; ++each) {
          visit(modules_[each], slot.range);
        }
      }
      place += slot.modules;
    }
    trim();
  }

  /// The same for those up to this number.
  template <class Visit>
  void remove_through(TriggerId last, Visit visit) {
    while (!slots_.empty() && first_ <= last) {
      for (size_t each = 0; each < slots_.front().modules; ++each) {
        visit(modules_[each], slots_.front().range);
      }
      remove(first_);
    }
  }

 private:
  static constexpr int64_t longest_skip = 1 << 12;

  struct Slot {
    SampleRange range;
    uint32_t modules = 0;  ///< The next so many of `modules_`.
    bool is_there = false;
  };

  TriggerId end() const { return first_ + std::ssize(slots_); }

  void trim() {
    for (; !slots_.empty() && !slots_.front().is_there; ++first_) {
      modules_.erase(modules_.begin(), modules_.begin() + slots_.front().modules);
      slots_.pop_front();
    }
  }

  TriggerId first_;
  std::deque<Slot> slots_;
  std::deque<ModuleId> modules_;
};

}  // namespace pluck
