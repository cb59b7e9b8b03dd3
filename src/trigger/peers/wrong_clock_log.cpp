#include "trigger/peers/wrong_clock_log.h"

#include <algorithm>

namespace pluck {
namespace {

/// These two bound what a clock that comes and goes can add to the log.
constexpr Duration least_interval = 1s;
constexpr size_t max_entries = 2048;

/// A slow clock's offset changes all the time, and is logged again only when it has doubled.
bool says_the_same(const WrongClock& a, const WrongClock& b) {
  return a.links == b.links && a.whose == b.whose &&
         std::chrono::abs(a.offset - b.offset) <= std::max<Duration>(1s, std::chrono::abs(b.offset));
}

}  // namespace

void WrongClockLog::update(std::span<const WrongClock> clocks, Instant now, DetectorTime detector_now) {
  const LogState& state = log_.state();
  if (std::exchange(run_, state.run) != state.run) {
    logged_.clear();
    next_entry_ = now;
  }
  clocks = clocks.first(std::min(clocks.size(), max_entries));
  if (state.phase == RunPhase::stopped || now < next_entry_ ||
      std::ranges::equal(clocks, logged_, says_the_same)) {
    return;
  }
  logged_.assign(clocks.begin(), clocks.end());
  next_entry_ = now + least_interval;
  log_.append({run_, detector_now, WrongClocksChanged{logged_}});
}

}  // namespace pluck
