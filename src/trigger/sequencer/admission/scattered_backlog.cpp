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

bool ScatteredBacklog::has_room(TimeRange window, bool is_favoured, DetectorTime now) {
  now_ = now;
  const bool fits = windows_ < most_windows + (is_favoured ? most_windows / 4 : 0) || !is_late(window);
  has_refused_ = has_refused_ || !fits;
  return fits;
}

void ScatteredBacklog::add(TriggerId id, TimeRange window, size_t modules) {
  if (is_late(window) &&
      std::chrono::abs(window.end - std::exchange(last_late_, window.end)) > longest_step) {
    windows_ += generations_.front()[id] = static_cast<int64_t>(modules);
  }
}

/// If the clock has gone back, a trigger may count until its generation ends.
void ScatteredBacklog::remove(TriggerId id, TimeRange window) {
  if (!is_late(window)) {
    return;
  }
  for (auto& triggers : generations_) {
    if (const auto found = triggers.find(id); found != triggers.end()) {
      windows_ -= found->second;
      triggers.erase(found);
      return;
    }
  }
}

void ScatteredBacklog::review(Instant now) {
  refused_at_ = std::exchange(has_refused_, false) ? now : refused_at_;
  was_refusing_ = now < refused_at_ + shortest_spell;
  if (now >= renewed_at_ + generation) {
    renewed_at_ = now;
    for (const auto& [id, windows] : generations_.back()) {
      windows_ -= windows;
    }
    generations_.back() = std::exchange(generations_.front(), {});
  }
}

}  // namespace pluck
