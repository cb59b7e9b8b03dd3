#include "trigger/admission/run_clock.h"

#include <algorithm>

namespace pluck {
namespace {

/// A smaller difference from the detector time may be an error of measuring.
constexpr Duration least_step = 100ms;
/// A reading may have been this long on its way through etcd.
constexpr Duration longest_transit = 1s;
/// Keeps a node's word from making a sum overflow.
constexpr Duration longest_uptime = std::chrono::years(50);

}  // namespace

RunClock::RunClock(const World& world, const Handover& handover, std::function<DetectorTime()> detector_now,
                   std::span<const ReadoutState> readouts)
    : world_(world),
      handover_(handover),
      detector_now_(std::move(detector_now)),
      readouts_(readouts),
      offset_(handover.reading.time_since_epoch() - handover.read_before.time_since_epoch()) {}

void RunClock::set() {
  PLUCK_CHECK(!std::exchange(is_set_, true));
  const Duration most = handover_.read_after ? handover_.read_before - *handover_.read_after + longest_transit
                                             : Duration::max();
  offset_ += std::clamp(lag(), 0ns, most);
}

Duration RunClock::lag() const {
  const Duration by_detector_time = handover_.lead - lead();
  for (const Boot& boot : boots(readouts_.size() + 1)) {
    if (const auto known = std::ranges::find(handover_.boots, boot.id, &Boot::id);
        known != handover_.boots.end()) {
      const Duration by_uptime = known->at - boot.at;
      return std::chrono::abs(by_uptime - by_detector_time) < least_step ? by_detector_time : by_uptime;
    }
  }
  return by_detector_time;
}

std::vector<Boot> RunClock::boots(size_t most) const {
  std::vector<Boot> boots;
  const auto note = [&](Uptime uptime, Instant read_at) {
    if (uptime.boot != 0 && Range<Duration>{0ns, longest_uptime}.contains(uptime.length) &&
        std::ranges::count(boots, uptime.boot, &Boot::id) == 0) {
      boots.push_back({uptime.boot, at(read_at) - uptime.length});
    }
  };
  note(world_.uptime(), world_.now());
  for (size_t i = 0; i < readouts_.size() && boots.size() < most; ++i) {
    note(readouts_[i].last.uptime, readouts_[i].read_at);
  }
  return boots;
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
