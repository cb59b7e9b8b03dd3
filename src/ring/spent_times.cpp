#include "ring/spent_times.h"

namespace pluck {

SampleSet SharedTimes::load() const {
  SampleSet times;
  for (size_t place = 0; place < bounds_.size(); place += 2) {
    times.add(at(place) & SampleRange{SampleIndex{0}, SampleIndex{nanoseconds(end_of_time)}});
  }
  return times;
}

void SharedTimes::store(SampleSet times) const {
  times.coarsen(bounds_.size() / 2);
  times.ranges.resize(bounds_.size() / 2);
  for (size_t place = 0; place < bounds_.size(); place += 2) {
    bounds_[place] = times.ranges[place / 2].begin.value;
    bounds_[place + 1] = times.ranges[place / 2].end.value;
  }
}

bool SharedTimes::touches(SampleRange range) const {
  for (size_t place = 0; place < bounds_.size(); place += 2) {
    if (const SampleRange times = at(place);
        !times.empty() && times.begin <= range.end && range.begin <= times.end) {
      return true;
    }
  }
  return false;
}

SpentTimes::SpentTimes(const RingLayout& layout, Memory memory)
    : by_earlier_rings(layout.spent_before.in(memory)),
      by_these_rings(layout.spent_here.in(memory)),
      is_open(layout.is_open.in(memory).front()),
      reuse_mark(layout.reuse_mark.in(memory).front()) {}

/// The first set is stored before the rings open, and the second only while there is a mark.
bool SpentTimes::are_clear_of(SampleRange range) const {
  return is_open != 0 && !by_earlier_rings.touches(range) && !by_these_rings.touches(range) &&
         reuse_mark == 0;
}

}  // namespace pluck
