#include "trigger/peers/detector_clock.h"

namespace pluck {
namespace {

/// A smaller difference between clocks cannot be told from the time that an answer took.
constexpr Duration least_difference = 100ms;

}  // namespace

/// This host's clock is right if it fits any moment since the question.
void DetectorClock::note(uint32_t readout, DetectorTime reading, Instant asked_at) {
  const Duration least = offset_of(reading);
  offsets_[readout] = std::clamp(offset_of(world_.clock()), least, least + (world_.now() - asked_at));
  if (!last_measured_) {
    end_round();
  }
}

/// The median over the nodes. Delay makes a clock look behind, so it takes two rounds in a row to go back.
void DetectorClock::end_round() {
  std::vector<Duration> offsets;
  for (std::optional<Duration>& noted : offsets_) {
    if (const std::optional<Duration> offset = std::exchange(noted, std::nullopt)) {
      offsets.push_back(*offset);
    }
  }
  if (offsets.empty()) {
    return;
  }
  const auto middle = offsets.begin() + std::ssize(offsets) / 2;
  std::ranges::nth_element(offsets, middle);
  const Duration own = offset_of(world_.clock());
  const Duration measured = std::chrono::abs(*middle - own) < least_difference ? own : *middle;
  offset_ = std::max(measured, std::exchange(last_measured_, measured).value_or(measured));
}

}  // namespace pluck
