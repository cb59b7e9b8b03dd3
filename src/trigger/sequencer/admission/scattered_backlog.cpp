#include "trigger/sequencer/admission/scattered_backlog.h"

#include <utility>

namespace pluck {
namespace {

/// Younger windows are claimed together, as one range.
constexpr Duration least_delay = 500ms;
/// A late window that is further from the one before is out of order.
constexpr Duration longest_step = 100ms;
constexpr Duration generation = 2s;
/// At the bound, refusals come and go with each page. They are one spell of dead time.
constexpr Duration shortest_spell = 100ms;

}  // namespace

bool ScatteredBacklog::is_late(TimeRange window) const {
  return window.end < now_ - least_delay;
}

bool ScatteredBacklog::is_any_stalled(std::span<const ModuleId> modules) const {
  return has_stalled_ &&
         std::ranges::any_of(modules, [this](ModuleId module) { return is_stalled_[module.value]; });
}

bool ScatteredBacklog::has_room(TimeRange window, std::span<const ModuleId> modules, bool is_favoured,
                                DetectorTime now) {
  now_ = now;
  const int64_t most = most_windows + (is_favoured ? most_windows / 4 : 0);
  const bool fits = !is_late(window) || windows_[is_any_stalled(modules) ? 1 : 0] < most;
  has_refused_ = has_refused_ || !fits;
  return fits;
}

bool ScatteredBacklog::surely_has_room(const Sums& sums, DetectorTime now) {
  now_ = now;
  return std::ranges::max(windows_) + sums.windows < most_windows ||
         !is_late({sums.times.begin, sums.times.begin});
}

bool ScatteredBacklog::surely_has_room(const Sums& sums, std::span<const ModuleId> modules) const {
  return windows_[is_any_stalled(modules) ? 1 : 0] + sums.windows < most_windows;
}

void ScatteredBacklog::count(const Rows& rows, int64_t sign) {
  for (const TriggerRow& row : rows) {
    windows_[is_any_stalled(row.modules) ? 1 : 0] += sign * std::ssize(row.modules);
  }
}

void ScatteredBacklog::add(const Rows& rows) {
  const RowSet scattered = rows.where([this](const TriggerRow& row) {
    return is_late(row.window) &&
           std::chrono::abs(row.window.end - std::exchange(last_late_, row.window.end)) > longest_step;
  });
  if (!scattered.empty()) {
    Rows counted = rows & scattered;
    count(counted, 1);
    counted_.add(std::move(counted), generation_);
  }
}

void ScatteredBacklog::remove(const Rows& rows) {
  if (const RowSet removed = counted_.remove(rows, [](uint64_t /*generation*/) {}); !removed.empty()) {
    count(rows & removed, -1);
  }
}

void ScatteredBacklog::note_stalled(std::vector<bool> is_stalled) {
  if (is_stalled == is_stalled_) {
    return;
  }
  is_stalled_ = std::move(is_stalled);
  has_stalled_ = std::ranges::count(is_stalled_, true) > 0;
  windows_ = {};
  for (const auto& held : counted_.all()) {
    count(held.rows, 1);
  }
}

void ScatteredBacklog::review(Instant now) {
  refused_at_ = std::exchange(has_refused_, false) ? now : refused_at_;
  was_refusing_ = now < refused_at_ + shortest_spell;
  if (now >= renewed_at_ + generation) {
    renewed_at_ = now;
    while (!counted_.empty() && counted_.front().note < generation_) {
      count(counted_.take_front().rows, -1);
    }
    ++generation_;
  }
}

}  // namespace pluck
