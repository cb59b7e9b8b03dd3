#include "trigger/readouts/run_clock.h"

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

void RunClock::set(bool readouts_tell_time) {
  PLUCK_CHECK(!std::exchange(is_set_, true));
  const Duration by_detector_time = handover_.lead - lead();
  const std::optional<Duration> by_uptime = lag_by_uptime();
  const bool was_stepped = by_uptime && std::chrono::abs(*by_uptime - by_detector_time) >= least_step;
  // A write that has timed out may reach etcd at any later time, so two clocks that agree know better.
  const Duration most = by_uptime && !was_stepped ? Duration::max() : most_lag();
  const Duration shown = was_stepped ? *by_uptime : by_detector_time;
  const Duration lag = std::clamp(shown, 0ns, most);
  // Either that clock is wrong or the reading was late, and nothing tells which.
  const bool is_in_dispute = shown - lag >= least_step;
  const bool is_timed = by_uptime || readouts_tell_time;
  has_measured_outage_ =
      is_timed && !is_in_dispute &&
      (has_watched_outage() || (by_uptime && std::chrono::abs(*by_uptime - lag) < longest_transit));
  offset_ += lag;
}

bool RunClock::has_watched_outage() const {
  return !handover_.follows_unwatched_outage && most_lag() < 2 * longest_transit;
}

Duration RunClock::most_lag() const {
  return handover_.read_after ? handover_.read_before - *handover_.read_after + longest_transit
                              : Duration::max();
}

std::optional<Duration> RunClock::lag_by_uptime() const {
  for (const Boot& boot : boots(readouts_.size() + 1)) {
    if (const auto known = std::ranges::find(handover_.boots, boot.id, &Boot::id);
        known != handover_.boots.end()) {
      return known->at - boot.at;
    }
  }
  return std::nullopt;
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
