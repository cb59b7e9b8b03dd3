#include "link/rival_watch.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "ring/leap_watch.h"

namespace pluck {
namespace {

constexpr Duration contest_memory = 1s;
constexpr int turns_of_a_contest = 3;
/// A rival that is further behind cannot be the first with a packet. It looks like a clock that has gone
/// back.
constexpr int64_t most_prints = 4096;
/// A frame of one channel.
constexpr size_t printed_bytes = 128;

}  // namespace

RivalWatch::RivalWatch(const Geometry& geometry)
    : prints_(
          std::bit_ceil(static_cast<size_t>(std::min(geometry.frames_in(contest_memory) + 2, most_prints)))) {
}

bool RivalWatch::is_contested_after(SampleRange range, ByteView samples, Instant now) {
  if (range.begin == start_of_frame(range.begin) && contradicts(frame_of(range.begin), samples)) {
    note_contradiction(range, now);
  }
  furthest_ = std::max(furthest_, range.end);
  return now < contested_until_;
}

bool RivalWatch::contradicts(FrameIndex frame, ByteView samples) {
  const ByteView printed = samples.first(std::min(samples.size(), printed_bytes));
  const Print print{frame, static_cast<uint32_t>(printed.size()), static_cast<uint32_t>(checksum(printed))};
  const Print before = std::exchange(prints_[static_cast<size_t>(frame.value) & (prints_.size() - 1)], print);
  return before.frame == frame && before.bytes == print.bytes && before.hash != print.hash;
}

void RivalWatch::note_contradiction(SampleRange range, Instant now) {
  const int64_t step = range.begin - std::exchange(contradicted_, range.begin);
  const bool has_gone_on = std::exchange(furthest_then_, furthest_) < furthest_;
  if (std::abs(step) > ordinary_disorder * std::max(range.size(), frame_samples)) {
    turns_ = 0;
  } else if (has_gone_on && step != 0) {
    turns_ = std::min(turns_ + 1, turns_of_a_contest);
  }
  if (turns_ == turns_of_a_contest) {
    contested_until_ = now + contest_memory;
  }
}

}  // namespace pluck
