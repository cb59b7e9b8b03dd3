#include "trigger/readouts/detector_clock.h"

#include <algorithm>

#include "format/decision.h"

namespace pluck {

Duration DetectorClock::lead_of(uint32_t readout) const {
  const Duration offset = readouts_[readout].offset.value_or(offset_);
  return clocks_differ(offset, offset_) ? offset - offset_ : 0ns;
}

bool DetectorClock::rests_on_guess() const {
  return std::ranges::any_of(readouts_, [this](const Readout& readout) {
    return !readout.has_answered && readout.offset &&
           (!is_measured() || std::chrono::abs(*readout.offset - offset_) > max_lead);
  });
}

/// What was known of the node's clock stands if it fits any moment since the question. So a slow answer does
/// not make the clock look behind.
void DetectorClock::note(uint32_t readout, DetectorTime reading, Instant asked_at) {
  const Duration least = offset_of(reading);
  const Duration known = readouts_[readout].offset.value_or(offset_);
  readouts_[readout] = {std::clamp(known, least, least + (world_.now() - asked_at)), true};
  ++answers_;
}

/// The median over the nodes, with this host's clock to break a tie. It takes two rounds in a row to go back,
/// since this thread may be held up between its readings of the two clocks.
bool DetectorClock::end_round() {
  std::vector<Duration> offsets;
  for (const Readout& readout : readouts_) {
    if (readout.has_answered) {
      offsets.push_back(readout.offset.value());
    }
  }
  if (offsets.empty()) {
    return false;
  }
  const Duration own = offset_of(world_.clock());
  if (offsets.size() % 2 == 0) {
    offsets.push_back(own);
  }
  const auto middle = offsets.begin() + std::ssize(offsets) / 2;
  std::ranges::nth_element(offsets, middle);
  const Duration measured = clocks_differ(*middle, own) ? *middle : own;
  const Duration before =
      std::exchange(offset_, std::max(measured, std::exchange(last_measured_, measured).value_or(measured)));
  return clocks_differ(before, offset_);
}

}  // namespace pluck
