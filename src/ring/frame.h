// Frames, and the stamps that say which frame a slot holds.
#pragma once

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

/// Says that a slot has the first `count` samples of `frame`. So samples are readable before their frame is
/// full, however long a frame lasts. It fits one word, and the word 0 is no frame at all.
struct Stamp {
  FrameIndex frame{-1};
  int64_t count = 0;

  static constexpr uint64_t counts = 2 * frame_samples;

  static constexpr Stamp from_word(int64_t word) {
    const auto bits = static_cast<uint64_t>(word) & INT64_MAX;  // No stamp that was written is negative.
    return {FrameIndex{static_cast<int64_t>(bits / counts) - 1}, static_cast<int64_t>(bits % counts)};
  }
  constexpr int64_t word() const { return static_cast<int64_t>((frame.value + 1) * counts + count); }

  constexpr SampleRange samples() const {
    const SampleIndex begin = samples_of(frame).begin;
    return {begin, begin + std::min(count, frame_samples)};
  }
};

}  // namespace pluck
