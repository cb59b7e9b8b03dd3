// Rice coding of each channel's differences along time, so that a noisy wire costs its neighbours nothing.
//
// Every 16 differences of a channel share a width. The bits below it are stored as they are, and what is
// above it in unary. The width follows their sum, so a pulse costs only its own group, and no input makes a
// long code. docs/internals/formats.md has the layout, and tests/support/rice_model.h says the same in plain
// loops.
#pragma once

#include <span>
#include <string_view>

#include "core/bytes.h"
#include "format/read_ahead.h"

namespace pluck {

struct RiceShape {
  uint32_t channels = 0;
  /// Differences start anew after this many samples, where the next link and its pedestals begin.
  uint32_t run_samples = 0;
};

struct RiceResult {
  size_t size = 0;
  size_t groups = 0;
  size_t leaps = 0;  ///< Groups whose width is two or more from that of the one before, as at a pulse.
};

/// The room that compressing needs, whatever the values. At most 17 bits for each value and 18 for each group
/// are left filled.
constexpr size_t rice_room(size_t size) {
  return 2 * size + 128;
}

/// The codec for one kind of processor. All write the same bytes.
struct RiceCodec {
  std::string_view name;
  /// The samples must be whole. It loads as many bytes of `ahead` as they have.
  RiceResult (*compress)(ByteView samples, RiceShape shape, std::span<std::byte> out, ReadAhead& ahead);
  /// False if `compressed` cannot stand for that many samples. It stays within both spans whatever they hold.
  bool (*expand)(ByteView compressed, RiceShape shape, std::span<std::byte> samples);
};

/// Those that this processor can run, the fastest first.
std::span<const RiceCodec> rice_codecs();

}  // namespace pluck
