#include "trigger/readouts/wrong_clock_log.h"

#include <algorithm>

namespace pluck {
namespace {

/// These bound what a clock that comes and goes can add to the log. Links are found wrong one after another,
/// so a burst is allowed: a record that is saved meanwhile is explained by what the log has until then.
constexpr Duration mean_interval = 1s;
constexpr int longest_burst = 32;
constexpr size_t max_entries = 2048;

/// A slow clock's offset changes all the time, and is logged again only when it has doubled.
bool says_the_same(const WrongClock& a, const WrongClock& b) {
  return a.links == b.links && a.whose == b.whose &&
         std::chrono::abs(a.offset - b.offset) <= std::max<Duration>(1s, std::chrono::abs(b.offset));
}

}  // namespace

void WrongClockLog::update(std::span<const WrongClock> clocks, Instant now, DetectorTime detector_now) {
  const LogState& state = log_.state();
  if (const std::optional<RunNumber> before = std::exchange(run_, state.run); before != state.run) {
    logged_ = before ? std::optional(std::vector<WrongClock>{}) : std::nullopt;
    next_entry_ = now - longest_burst * mean_interval;
  }
  clocks = clocks.first(std::min(clocks.size(), max_entries));
  if (state.phase == RunPhase::stopped || now < next_entry_ ||
      (logged_ && std::ranges::equal(clocks, *logged_, says_the_same))) {
    return;
  }
  logged_.emplace(clocks.begin(), clocks.end());
  next_entry_ = std::max(next_entry_, now - longest_burst * mean_interval) + mean_interval;
  log_.append({state.run, detector_now, WrongClocksChanged{*logged_}});
}

}  // namespace pluck
