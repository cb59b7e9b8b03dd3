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
constexpr size_t start_bytes = 128;

}  // namespace

RivalWatch::Hash::Hash(ByteView samples)
    : value(static_cast<uint32_t>(checksum(samples))), bytes(static_cast<uint32_t>(samples.size())) {}

RivalWatch::RivalWatch(const Geometry& geometry)
    : sample_bytes_(geometry.sample_bytes()),
      prints_(
          std::bit_ceil(static_cast<size_t>(std::min(geometry.frames_in(contest_memory) + 2, most_prints)))) {
}

bool RivalWatch::is_contested_after(SampleRange range, ByteView samples, Instant now) {
  brought_ += range.size();
  Contradiction strongest = Contradiction::none;
  for (SampleIndex first = start_of_frame(range.begin + (frame_samples - 1)); first < range.end;
       first = first + frame_samples) {
    const ByteView rest = samples.subspan((first - range.begin) * sample_bytes_);
    strongest = std::max(strongest, take_print(frame_of(first), rest, std::max(range.size(), frame_samples)));
  }
  if (strongest != Contradiction::none) {
    note_contradiction(range, strongest, now);
  }
  furthest_ = std::max(furthest_, range.end);
  return now < contested_until_;
}

/// A rival sends a frame at about the same time as the other board, or else contradicts packet after packet.
RivalWatch::Contradiction RivalWatch::take_print(FrameIndex frame, ByteView samples, int64_t packet_size) {
  const auto hash_of = [samples](size_t most) { return Hash(samples.first(std::min(samples.size(), most))); };
  Print& print = print_of(frame);
  const Hash whole = hash_of(frame_samples * sample_bytes_);
  if (print.frame == frame && print.replaced == whole) {
    return Contradiction::none;
  }
  const Print before = std::exchange(print, {frame, brought_, hash_of(start_bytes), whole});
  if (before.frame != frame || before.start.bytes != print.start.bytes) {
    return Contradiction::none;
  }
  if (!before.start.contradicts(print.start) && !before.whole.contradicts(print.whole)) {
    print.run = before.run;
    print.replaced = before.replaced;
    return Contradiction::none;
  }
  print.replaced = before.whole;
  const Print& previous = print_of(frame - 1);
  print.run = static_cast<uint16_t>(std::min(previous.frame == frame - 1 ? previous.run + 1 : 1, UINT16_MAX));
  const bool came_together = brought_ - before.brought <= 2 * ordinary_disorder * packet_size;
  return came_together || print.run * frame_samples >= 2 * packet_size ? Contradiction::like_a_rival
                                                                       : Contradiction::lone;
}

/// A lone one keeps the count of turns going, since a rival loses packets too, but adds nothing to it.
void RivalWatch::note_contradiction(SampleRange range, Contradiction contradiction, Instant now) {
  const SampleRange last = std::exchange(contradicted_, range);
  const int64_t step = range.begin - last.begin;
  if (std::abs(step) > ordinary_disorder * std::max({range.size(), last.size(), frame_samples})) {
    turns_ = 0;
    furthest_then_ = furthest_;
  }
  if (contradiction == Contradiction::lone) {
    return;
  }
  if (std::exchange(furthest_then_, furthest_) < furthest_ && step != 0) {
    turns_ = std::min(turns_ + 1, turns_of_a_contest);
  }
  if (turns_ == turns_of_a_contest) {
    contested_until_ = now + contest_memory;
  }
}

}  // namespace pluck
