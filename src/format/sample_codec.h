// Lossless compression for wire data, which is a pedestal on each channel with a few bits of noise.
//
// Each value is replaced by its difference from a slightly earlier value of the same channel, and each group
// of 16 differences takes as many bits as its largest needs. A pulse thus widens only the groups that it is
// in. docs/internals/formats.md has the layout.
#pragma once

#include <span>

#include "core/bytes.h"

namespace pluck {

/// Samples are at most this many times the size of what they compress to.
inline constexpr size_t max_compression = 64;

/// The room that compress_samples() needs for samples of this size, whatever their values.
constexpr size_t compression_room(size_t size) {
  return size + size / max_compression + 1;
}

/// Returns how much of `out` it filled. That is more than the samples' size if they are random.
size_t compress_samples(ByteView samples, uint32_t channels, std::span<std::byte> out);

/// Fills `samples`, which has the original size. False if `compressed` cannot stand for that many. It stays
/// within both spans whatever they hold, but only a checksum can tell whether the values are right.
[[nodiscard]] bool expand_samples(ByteView compressed, uint32_t channels, std::span<std::byte> samples);

}  // namespace pluck
