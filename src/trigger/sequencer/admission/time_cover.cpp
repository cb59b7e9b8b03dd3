#include "trigger/sequencer/admission/time_cover.h"

#include <utility>

namespace pluck {

void TimeCover::add(const Outline& outline) {
  for (const SampleRange range : outline.ranges) {
    ranges_.add(range);
    most_covered_ += range.size();
  }
  stray_samples_ += outline.stray_samples;
  is_exact_ = false;
}

void TimeCover::remove(const Outline& outline) {
  for (const SampleRange range : outline.ranges) {
    ranges_.remove(range);
  }
  stray_samples_ -= outline.stray_samples;
  is_exact_ = false;
}

int64_t TimeCover::size() const {
  if (!std::exchange(is_exact_, true)) {
    most_covered_ = ranges_.covered(all_time);
  }
  return most_size();
}

}  // namespace pluck
