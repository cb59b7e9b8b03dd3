// Frames, and the stamps that say which frame a slot holds.
#pragma once

#include <atomic>
#include <bit>

#include "core/geometry.h"

namespace pluck {

using FrameIndex = Ordinal<struct FrameTag, int64_t>;

constexpr FrameIndex frame_of(SampleIndex sample) {
  return FrameIndex{static_cast<int64_t>(static_cast<uint64_t>(sample.value) / frame_samples)};
}
constexpr SampleRange samples_of(FrameIndex frame) {
  return {SampleIndex{frame.value * frame_samples}, SampleIndex{(frame.value + 1) * frame_samples}};
}
constexpr SampleIndex start_of_frame(SampleIndex sample) {
  return samples_of(frame_of(sample)).begin;
}
/// As much of a range as lies in its first frame.
constexpr SampleRange first_frame_part(SampleRange range) {
  return range & samples_of(frame_of(range.begin));
}

/// A bit for each sample of a frame, the lowest for the first.
using FrameBits = uint64_t;
static_assert(frame_samples == 64);

/// Those of `part`, which lies in one frame.
constexpr FrameBits bits_of(SampleRange part) {
  // Unsigned, since a damaged stamp can name samples before 0.
  const uint64_t place = static_cast<uint64_t>(part.begin.value) % frame_samples;
  return part.empty() ? 0 : ~FrameBits{0} >> (frame_samples - part.size()) << place;
}

/// Says that a slot has the first `count` samples of `frame`, but for its holes. So samples are readable
/// before their frame is full, however long a frame lasts. The word 0 is no frame at all.
///
/// The word only says whether there are holes. They are in a second word, which is stored before the first
/// and loaded after it. Within a frame it only gains bits beyond `count`, so any later value of it will do.
struct Stamp {
  FrameIndex frame{-1};
  int64_t count = 0;
  FrameBits holes = 0;  ///< The last of the `count` samples is never one.

  static constexpr uint64_t counts = 2 * frame_samples;
  /// Added to the count of a frame with holes, which is at least 2.
  static constexpr int64_t with_holes = frame_samples - 1;

  /// If the frame has holes, all of it is taken for one.
  static constexpr Stamp from_word(int64_t word) {
    const auto bits = static_cast<uint64_t>(word) & INT64_MAX;  // No stamp that was written is negative.
    Stamp stamp{FrameIndex{static_cast<int64_t>(bits / counts) - 1}, static_cast<int64_t>(bits % counts)};
    if (stamp.count > frame_samples) [[unlikely]] {
      stamp.count -= with_holes;
      stamp.holes = ~FrameBits{0} >> (frame_samples - stamp.count);
    }
    return stamp;
  }
  constexpr int64_t word() const {
    return static_cast<int64_t>((frame.value + 1) * counts + count + (holes == 0 ? 0 : with_holes));
  }

  /// `second` is null where frames can have no holes.
  static Stamp load(const std::atomic<int64_t>& first, const std::atomic<FrameBits>* second) {
    Stamp stamp = from_word(first.load(std::memory_order_acquire));
    if (stamp.holes != 0 && second != nullptr) {
      stamp.holes &= second->load(std::memory_order_acquire);
    }
    return stamp;
  }
  void store_holes(std::atomic<FrameBits>* second) const {
    if (holes != 0 && second != nullptr) {
      second->store(holes, std::memory_order_release);
    }
  }

  /// With the holes.
  constexpr SampleRange samples() const {
    const SampleIndex begin = samples_of(frame).begin;
    return {begin, begin + count};
  }
  /// Those of the frame that the slot has.
  constexpr FrameBits present(FrameIndex wanted) const {
    return wanted == frame ? bits_of(samples()) & ~holes : 0;
  }
  /// Whether it has every sample that `earlier` has, so that none of them can have been overwritten.
  constexpr bool still_has(Stamp earlier) const {
    return frame == earlier.frame && count >= earlier.count && (holes & earlier.present(frame)) == 0;
  }
  /// How many samples it has in a row at the start of `part`, which lies in one frame.
  constexpr int64_t leading(SampleRange part) const {
    const int64_t size = (part & samples()).size();
    if (holes == 0 || size == 0) [[likely]] {
      return size;
    }
    return std::min<int64_t>(size, std::countr_zero(holes >> (part.begin - samples().begin)));
  }
};

}  // namespace pluck
