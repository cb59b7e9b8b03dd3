#include "ring/source_watch.h"

#include <algorithm>

namespace pluck {

SourceWatch::SourceWatch(const Geometry& geometry, Ring ring, SharedWord& kept)
    : geometry_(geometry),
      ring_(ring),
      leaps_(geometry, std::nullopt, &kept),
      next_(ring.written()),
      known_(geometry.frame_bytes()),
      offered_(geometry.frame_bytes()) {}

SourceWatch::Verdict SourceWatch::judge(SampleRange range, Fill fill, SampleIndex limit, HostTime now) {
  if (range.begin >= limit) {
    leaps_.note_too_early(range, now.steady);
  }
  range = range & SampleRange{SampleIndex{0}, limit};
  if (range.empty()) {
    return Verdict::believed;
  }
  if (next_ > limit) {
    next_ = {};
    leaps_.forget_all();
  }
  if (leaps_.note_if_too_late(range, next_, ring_)) {
    return Verdict::believed;  // The writer has passed it.
  }
  using enum LeapWatch::Verdict;
  const LeapWatch::Verdict verdict =
      leaps_.judge({range, geometry_.time_of(range.end) - now.clock, now.steady, range.begin == next_});
  if (verdict == misstamped || verdict == undecided) {
    return Verdict::misstamped;
  }
  // A new time must break the stream, even while it lies behind, where the writer drops its samples.
  if (verdict != new_time && contradicts_ring({range.begin, std::min(range.end, next_)}, fill)) {
    leaps_.note_going_back(range, next_, true);
    return Verdict::misstamped;
  }
  next_ = std::max(next_, range.end);
  return verdict == new_time ? Verdict::new_time : Verdict::believed;
}

/// It looks at the last frame, which the ring is the likeliest to have.
bool SourceWatch::contradicts_ring(SampleRange passed, Fill fill) {
  if (passed.empty()) {
    return false;
  }
  const SampleIndex begin = std::max(passed.begin, start_of_frame(passed.end - 1));
  const int64_t count = ring_.copy({begin, passed.end}, known_.data());
  if (count == 0) {
    return false;
  }
  const Memory offered{offered_.data(), count * ring_.sample_bytes()};
  fill({begin, begin + count}, offered);
  return !std::equal(offered.begin(), offered.end(), known_.begin());
}

}  // namespace pluck
