#include "trigger/admission/run_clock.h"

#include <algorithm>

namespace pluck {
namespace {

/// A smaller difference from the detector time may be an error of measuring.
constexpr Duration least_step = 100ms;
/// A reading may have been this long on its way through etcd.
constexpr Duration longest_transit = 1s;

}  // namespace

RunClock::RunClock(const World& world, const Handover& handover, std::function<DetectorTime()> detector_now)
    : world_(world),
      handover_(handover),
      detector_now_(std::move(detector_now)),
      offset_(handover.reading.time_since_epoch() - handover.read_before.time_since_epoch()) {}

void RunClock::set() {
  PLUCK_CHECK(!std::exchange(is_set_, true));
  const Duration most = handover_.read_after ? handover_.read_before - *handover_.read_after + longest_transit
                                             : Duration::max();
  offset_ += std::clamp(handover_.lead - lead(), 0ns, most);
}

DetectorTime RunClock::begin_run(DetectorTime end) {
  const Duration step = lead();
  if (std::chrono::abs(step) < least_step) {
    return end;
  }
  offset_ -= step;
  return end - step;
}

}  // namespace pluck
