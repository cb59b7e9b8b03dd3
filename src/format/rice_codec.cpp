// Highway compiles this file once for each kind of vector. Only its headers are used, and the choice is made
// at the end of this file, so that neither Pluck's hosts nor its clients' programs need another library.
//
// A channel is a lane, and a tile is 32 channels whatever the vectors' width. Vector code turns each
// channel's group into 64-bit words, which are appended in order of channel. That order is the
// format, and it needs no instruction that packs chosen lanes, which AVX2 lacks.
#include "format/rice_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <vector>

#ifndef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "format/rice_codec.cpp"
#define HWY_BROKEN_EMU128 0  // The other fallback has one lane, and cannot be cast to wider ones.
#ifdef __x86_64__
#define HWY_WANT_AVX3_DL
#define HWY_COMPILE_ALL_ATTAINABLE
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_AVX3)
#else
#define HWY_COMPILE_ONLY_STATIC
#endif
#endif
#include <hwy/foreach_target.h>  // Must come first.
#include <hwy/highway.h>

#include "format/rice_streams-inl.h"

HWY_BEFORE_NAMESPACE();
namespace pluck::HWY_NAMESPACE {
namespace {

/// Some channels of up to group_samples + 1 consecutive samples. The first is only a reference.
template <class Byte>
struct Rows {
  Byte* first;
  size_t stride;
  size_t differences;
  size_t channels;

  Byte* at(size_t row, size_t channel = 0) const { return first + row * stride + channel * sizeof(uint16_t); }
};

using Group = std::array<V16, group_samples>;
/// Stands in for the rows of a tile that has too few channels to be read or written in whole vectors.
using PaddedRows = std::array<std::byte, (group_samples + 1) * tile_bytes>;

/// For less than a tile. A copy of variable size would take longer than coding the row.
HWY_INLINE void copy_row(std::byte* to, const std::byte* from, size_t channels) {
  const size_t size = channels * sizeof(uint16_t);
  const auto copy_ends = [&](size_t part) {
    std::memcpy(to, from, part);
    std::memcpy(to + size - part, from + size - part, part);
  };
  if (size >= 32) {
    copy_ends(32);
  } else if (size >= 16) {
    copy_ends(16);
  } else {
    std::memcpy(to, from, size);
  }
}

HWY_INLINE V16 fold(V16 difference) {
  return hn::Add(difference, difference) ^
         hn::BitCast(d16, hn::ShiftRight<15>(hn::BitCast(ds16, difference)));
}

HWY_INLINE V16 unfold(V16 folded) {
  return hn::ShiftRight<1>(folded) ^ (hn::Zero(d16) - (folded & hn::Set(d16, 1)));
}

/// Widths change modulo 16.
HWY_INLINE V16 fold_change(V16 width, V16 before) {
  return fold(((width - before + hn::Set(d16, 8)) & hn::Set(d16, 15)) - hn::Set(d16, 8));
}

HWY_INLINE V16 bit_width(V16 values) {
  alignas(16) static constexpr std::array<uint8_t, 16> low{0, 1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4};
  alignas(16) static constexpr std::array<uint8_t, 16> high{0, 5, 6, 6, 7, 7, 7, 7, 8, 8, 8, 8, 8, 8, 8, 8};
  const V16 nibbles = hn::Set(d16, 0x0f0f);
  const V16 of_bytes = hn::BitCast(
      d16, hn::Max(hn::TableLookupBytes(hn::LoadDup128(d8, low.data()), hn::BitCast(d8, values & nibbles)),
                   hn::TableLookupBytes(hn::LoadDup128(d8, high.data()),
                                        hn::BitCast(d8, hn::ShiftRight<4>(values) & nibbles))));
  const V16 of_high_byte = hn::ShiftRight<8>(of_bytes);
  return hn::IfThenElse(of_high_byte == hn::Zero(d16), of_bytes, of_high_byte + hn::Set(d16, 8));
}

// Bits above a width of 8 are rare, and go in a second layer, so that 8 values always fit a word.
HWY_INLINE V16 width_in_layer(V16 width, int layer) {
  return layer == 0 ? hn::Min(width, hn::Set(d16, 8)) : hn::SaturatedSub(width, hn::Set(d16, 8));
}

HWY_INLINE bool needs_second_layer(V16 width) {
  return !hn::AllTrue(d16, width_in_layer(width, 1) == hn::Zero(d16));
}

/// Each word has the low bits of 8 values of one channel.
HWY_INLINE Quads pack_eight(const V16* values, V16 width) {
  const V16 mask = low_mask(width);
  const Pairs two_wide = widen(width + width);
  std::array<Pairs, 2> fours;
#pragma GCC unroll 2
  for (size_t i = 0; i < 2; ++i, values += 4) {
    const Pairs first = widen((values[0] & mask) | ((values[1] & mask) << width));
    const Pairs second = widen((values[2] & mask) | ((values[3] & mask) << width));
    fours[i] = {first[0] | (second[0] << two_wide[0]), first[1] | (second[1] << two_wide[1])};
  }
  return concatenate(widen(fours[0]), widen(widen(hn::ShiftLeft<2>(width))), widen(fours[1]));
}

HWY_INLINE void unpack_eight(const Quads& words, V16 width, V16* values) {
  const V16 mask = low_mask(width);
  const Pairs two_wide = widen(width + width);
  const Quads four_wide = widen(widen(hn::ShiftLeft<2>(width)));
  const std::array fours{narrow(words), narrow(Quads{words[0] >> four_wide[0], words[1] >> four_wide[1],
                                                     words[2] >> four_wide[2], words[3] >> four_wide[3]})};
#pragma GCC unroll 2
  for (const Pairs& four : fours) {
    const std::array twos{narrow(four), narrow(Pairs{four[0] >> two_wide[0], four[1] >> two_wide[1]})};
#pragma GCC unroll 2
    for (const V16 two : twos) {
      *values++ = two & mask;
      *values++ = (two >> width) & mask;
    }
  }
}

/// The least width at which the quotients average under 2, and those of each half sum to under 24. So the
/// unary codes of a half fit 32 bits. After a great change of width, whose own code is long, it is one more,
/// so that all codes of a group fit 56 bits.
HWY_INLINE V16 choose_width(const Group& values, size_t count, V16 before) {
  std::array halves{hn::Zero(d16), hn::Zero(d16)};
#pragma GCC unroll 16
  for (size_t row = 0; row < group_samples; ++row) {
    halves[row / 8] = hn::SaturatedAdd(halves[row / 8], values[row]);
  }
  const auto rows = static_cast<uint16_t>(count);
  const V16 sum = hn::SaturatedAdd(hn::SaturatedAdd(halves[0], halves[1]), hn::Set(d16, (rows - 1) / 2));
  const V16 width = bit_width(hn::MulHigh(sum, hn::Set(d16, 32768 / rows)) |
                              hn::MulHigh(hn::Max(halves[0], halves[1]), hn::Set(d16, 65536 / 24 + 1)));
  const V16 extra = hn::Min(hn::SaturatedSub(fold_change(width, before), hn::Set(d16, 8)), hn::Set(d16, 1));
  return hn::Min(hn::IfThenElse(sum == hn::Set(d16, UINT16_MAX), sum, width + extra), hn::Set(d16, 15));
}

/// The unary codes of 8 values' quotients, whose zeros are added to `length`.
HWY_INLINE Quads unary_eight(const V16* values, V16 width, V16& length) {
  V16 zeros = hn::Zero(d16);
  Pairs code{hn::Zero(d32), hn::Zero(d32)};
#pragma GCC unroll 8
  for (size_t row = 0; row < 8; ++row) {
    zeros += values[row] >> width;
    const Pairs shift = widen(zeros);
    code = {code[0] | (hn::Set(d32, 1U << row) << shift[0]), code[1] | (hn::Set(d32, 1U << row) << shift[1])};
  }
  length += zeros;
  return widen(code);
}

class Compressor {
 public:
  Compressor(std::byte* bits, std::byte* unary) : bits_(bits), unary_(unary) {}

  void add_first_sample(const std::byte* sample, size_t size) { bits_ = std::copy_n(sample, size, bits_); }
  void begin_tile() { widths_.fill(first_width); }

  HWY_INLINE void add_group(Rows<const std::byte> rows, bool is_first) {
    if (rows.channels < tile_channels) {
      for (size_t row = 0; row <= rows.differences; ++row) {
        store(&padded_[row * tile_bytes], TileValues{});
        copy_row(&padded_[row * tile_bytes], rows.at(row), rows.channels);
      }
      rows.first = padded_.data();
      rows.stride = tile_bytes;
    }
    bool is_wide = false;
    for (size_t channel = 0; channel < rows.channels; channel += lanes) {
      const Group values = differences(rows, channel);
      const V16 before = hn::Load(d16, &widths_[channel]);
      const V16 width = choose_width(values, rows.differences, before);
      const V16 change = fold_change(width, before);
      hn::Store(width, d16, &widths_[channel]);
      result_.leaps += is_first ? 0 : hn::CountTrue(d16, hn::Max(change, hn::Set(d16, 2)) != hn::Set(d16, 2));
      prepare_unary(values, width, change, rows.differences, channel);
      prepare_bits(values, width_in_layer(width, 0), channel);
      is_wide |= needs_second_layer(width);
    }
    result_.groups += rows.channels;
    unary_.append(codes_, lengths_, rows.channels);
    bits_ = layer_.write(bits_, rows.differences, rows.channels);
    if (is_wide) {
      add_second_layer(rows);
    }
  }

  /// Moves the unary codes up to the end of the other bits.
  RiceResult finish(std::byte* start) {
    store(start, static_cast<uint32_t>(bits_ - start));
    const ByteView unary = unary_.written();
    std::memmove(bits_, unary.data(), unary.size());
    result_.size = bits_ - start + unary.size();
    return result_;
  }

 private:
  /// Rows beyond the last repeat it, and so have differences of 0.
  static HWY_INLINE Group differences(Rows<const std::byte> rows, size_t channel) {
    Group values;
    const std::byte* next = rows.at(0, channel);
    V16 previous = load_values(next);
#pragma GCC unroll 16
    for (size_t row = 0; row < group_samples; ++row) {
      next += row < rows.differences ? rows.stride : 0;
      const V16 value = load_values(next);
      values[row] = fold(value - previous);
      previous = value;
    }
    return values;
  }

  HWY_INLINE void prepare_unary(const Group& values, V16 width, V16 change, size_t count, size_t channel) {
    V16 length = change + hn::Set(d16, 1);
    Quads code = widen(widen(hn::Set(d16, 1) << change));
#pragma GCC unroll 2
    for (size_t row = 0; row < group_samples; row += 8) {
      const Quads start = widen(widen(length));
      code = concatenate(code, start, unary_eight(&values[row], width, length));
      length += hn::Set(d16, 8);
    }
    if (count < group_samples) {
      length -= hn::Set(d16, static_cast<uint16_t>(group_samples - count));
      const Quads end = widen(widen(length));
      for (size_t i = 0; i < code.size(); ++i) {
        code[i] = hn::AndNot(hn::Set(d64, UINT64_MAX) << end[i], code[i]);
      }
    }
    codes_.store(code, channel);
    hn::Store(length, d16, &lengths_[channel]);
  }

  HWY_INLINE void prepare_bits(const Group& values, V16 width, size_t channel) {
    hn::Store(width, d16, &layer_.widths[channel]);
    layer_.halves[0].store(pack_eight(values.data(), width), channel);
    layer_.halves[1].store(pack_eight(&values[8], width), channel);
  }

  HWY_NOINLINE void add_second_layer(Rows<const std::byte> rows) {
    for (size_t channel = 0; channel < rows.channels; channel += lanes) {
      Group values = differences(rows, channel);
      for (V16& value : values) {
        value = hn::ShiftRight<8>(value);
      }
      prepare_bits(values, width_in_layer(hn::Load(d16, &widths_[channel]), 1), channel);
    }
    bits_ = layer_.write(bits_, rows.differences, rows.channels);
  }

  alignas(tile_bytes) PaddedRows padded_;
  BitLayer layer_;
  TileWords codes_;
  alignas(tile_bytes) TileValues lengths_;
  alignas(tile_bytes) TileValues widths_;
  std::byte* bits_;
  UnaryWriter unary_;
  RiceResult result_;
};

/// Takes 16 bytes from each of several places that are `stride` apart.
template <class D>
HWY_INLINE hn::Vec<D> load_blocks(D d, const uint8_t* first, size_t stride) {
  if constexpr (hn::MaxLanes(D{}) == 16) {
    return hn::LoadU(d, first);
  } else {
    const hn::Half<D> half;
    return hn::Combine(d, load_blocks(half, first + hn::MaxLanes(half) / 16 * stride, stride),
                       load_blocks(half, first, stride));
  }
}

/// Channels' quotients are `stride` apart. Vector i gets those of rows 2i and 2i + 1, a channel in each lane.
HWY_INLINE std::array<V16, 8> transpose_quotients(const uint8_t* first, size_t stride) {
  std::array<V16, 8> from;
#pragma GCC unroll 8
  for (size_t i = 0; i < 8; ++i) {
    from[i] = hn::BitCast(d16, load_blocks(d8, first + i * stride, 8 * stride));
  }
#pragma GCC unroll 3
  for (int stage = 0; stage < 3; ++stage) {
    std::array<V16, 8> to;
#pragma GCC unroll 4
    for (size_t i = 0; i < 4; ++i) {
      to[2 * i] = hn::InterleaveLower(d16, from[i], from[i + 4]);
      to[2 * i + 1] = hn::InterleaveUpper(d16, from[i], from[i + 4]);
    }
    from = to;
  }
  return from;
}

class Expander {
 public:
  Expander(ByteView compressed, size_t unary_start)
      : bits_(compressed.subspan(sizeof(uint32_t))),
        unary_size_(compressed.size() - unary_start),
        unary_(compressed.subspan(unary_start)) {}

  bool take_first_sample(std::byte* sample, size_t size) {
    if (size > bits_.size()) {
      return false;
    }
    std::memcpy(sample, bits_.data(), size);
    bits_ = bits_.subspan(size);
    return true;
  }
  void begin_tile() { widths_.fill(first_width); }

  HWY_INLINE bool take_group(Rows<std::byte> rows) {
    const size_t stride = rows.differences + 1;
    const uint8_t* symbols = unary_.take(rows.channels * stride);
    if (symbols == nullptr) {
      return false;
    }
    const bool is_wide = change_widths(symbols, stride, rows.channels);
    if (!read_layer(0, rows) || (is_wide && !read_layer(1, rows))) {
      return false;
    }
    if (rows.channels == tile_channels && rows.differences == group_samples && !is_wide) {
      restore({rows.first, rows.stride, group_samples, tile_channels}, symbols, false);
    } else {
      restore_any(rows, symbols, is_wide);
    }
    return true;
  }

  bool is_used_up() { return bits_.size() == unary_size_ && unary_.is_used_up(); }

 private:
  /// True if any channel then needs the second layer.
  HWY_INLINE bool change_widths(const uint8_t* symbols, size_t stride, size_t channels) {
    alignas(tile_bytes) TileValues changes{};
    for_each_channel(channels, [&](size_t channel) { changes[channel] = symbols[channel * stride]; });
    bool is_wide = false;
    for (size_t channel = 0; channel < channels; channel += lanes) {
      const V16 width =
          (hn::Load(d16, &widths_[channel]) + unfold(hn::Load(d16, &changes[channel]))) & hn::Set(d16, 15);
      hn::Store(width, d16, &widths_[channel]);
      is_wide |= needs_second_layer(width);
    }
    return is_wide;
  }

  HWY_INLINE bool read_layer(int layer, Rows<std::byte> rows) {
    for (size_t channel = 0; channel < rows.channels; channel += lanes) {
      hn::Store(width_in_layer(hn::Load(d16, &widths_[channel]), layer), d16,
                &layers_[layer].widths[channel]);
    }
    return layers_[layer].read(bits_, rows.differences, rows.channels);
  }

  HWY_INLINE Group low_bits(int layer, size_t channel) const {
    const BitLayer& bits = layers_[layer];
    const V16 width = hn::Load(d16, &bits.widths[channel]);
    Group values;
    unpack_eight(bits.halves[0].load(channel), width, values.data());
    unpack_eight(bits.halves[1].load(channel), width, &values[8]);
    return values;
  }

  HWY_INLINE void restore(Rows<std::byte> rows, const uint8_t* symbols, bool is_wide) const {
    const size_t stride = rows.differences + 1;
    for (size_t channel = 0; channel < rows.channels; channel += lanes) {
      Group values = low_bits(0, channel);
      if (is_wide) {
        const Group high = low_bits(1, channel);
        for (size_t row = 0; row < group_samples; ++row) {
          values[row] |= hn::ShiftLeft<8>(high[row]);
        }
      }
      const std::array<V16, 8> quotients = transpose_quotients(symbols + channel * stride + 1, stride);
      const V16 width = hn::Load(d16, &widths_[channel]);
      V16 value = load_values(rows.at(0, channel));
#pragma GCC unroll 16
      for (size_t row = 0; row < group_samples; ++row) {
        const V16 both = quotients[row / 2];
        const V16 quotient = row % 2 == 0 ? both & hn::Set(d16, 0xff) : hn::ShiftRight<8>(both);
        value += unfold(values[row] | (quotient << width));
        if (row < rows.differences) {
          store_values(rows.at(row + 1, channel), value);
        }
      }
    }
  }

  HWY_NOINLINE void restore_any(Rows<std::byte> rows, const uint8_t* symbols, bool is_wide) const {
    alignas(tile_bytes) PaddedRows padded;
    const bool is_padded = rows.channels < tile_channels;
    if (is_padded) {
      store(padded.data(), TileValues{});
      copy_row(padded.data(), rows.first, rows.channels);
    }
    restore(is_padded ? Rows<std::byte>{padded.data(), tile_bytes, rows.differences, rows.channels} : rows,
            symbols, is_wide);
    for (size_t row = 1; is_padded && row <= rows.differences; ++row) {
      copy_row(rows.at(row), &padded[row * tile_bytes], rows.channels);
    }
  }

  std::array<BitLayer, 2> layers_{};
  alignas(tile_bytes) TileValues widths_;
  ByteView bits_;  ///< With the unary codes behind them, into which a read may run.
  size_t unary_size_;
  UnaryReader unary_;
};

/// Goes through the samples in the order of the format, until `first_sample` or `group` returns false.
template <class Byte, class FirstSample, class VisitGroup>
HWY_INLINE bool walk(std::span<Byte> samples, RiceShape shape, FirstSample first_sample, VisitGroup group) {
  const size_t stride = size_t{shape.channels} * sizeof(uint16_t);
  PLUCK_CHECK(stride > 0 && shape.run_samples > 0 && samples.size() % stride == 0);
  for (size_t run = 0; run < samples.size(); run += shape.run_samples * stride) {
    const size_t differences = std::min<size_t>(shape.run_samples, (samples.size() - run) / stride) - 1;
    if (!first_sample(&samples[run], stride)) {
      return false;
    }
    for (size_t channel = 0; channel < shape.channels; channel += tile_channels) {
      for (size_t done = 0; done < differences; done += group_samples) {
        const Rows<Byte> rows{&samples[run + done * stride + channel * sizeof(uint16_t)], stride,
                              std::min(group_samples, differences - done),
                              std::min(tile_channels, shape.channels - channel)};
        if (!group(rows, done == 0)) {
          return false;
        }
      }
    }
  }
  return true;
}

RiceResult compress(ByteView samples, RiceShape shape, std::span<std::byte> out, ReadAhead& ahead) {
  PLUCK_CHECK(out.size() >= rice_room(samples.size()) && samples.size() < INT32_MAX);
  Compressor compressor(&out[sizeof(uint32_t)], &out[samples.size() + 96]);
  walk(
      samples, shape,
      [&](const std::byte* sample, size_t size) {
        ahead.load(size);
        compressor.add_first_sample(sample, size);
        return true;
      },
      [&](Rows<const std::byte> rows, bool is_first) {
        if (is_first) {
          compressor.begin_tile();
        }
        ahead.load(rows.differences * rows.channels * sizeof(uint16_t));
        compressor.add_group(rows, is_first);
        return true;
      });
  return compressor.finish(out.data());
}

bool expand(ByteView compressed, RiceShape shape, std::span<std::byte> samples) {
  const size_t unary_start = compressed.size() < sizeof(uint32_t) ? 0 : load<uint32_t>(compressed.data());
  if (unary_start < sizeof(uint32_t) || unary_start > compressed.size() ||
      samples.size() % (shape.channels * sizeof(uint16_t)) != 0) {
    return false;
  }
  Expander expander(compressed, unary_start);
  return walk(
             samples, shape,
             [&](std::byte* sample, size_t size) { return expander.take_first_sample(sample, size); },
             [&](Rows<std::byte> rows, bool is_first) {
               if (is_first) {
                 expander.begin_tile();
               }
               return expander.take_group(rows);
             }) &&
         expander.is_used_up();
}

}  // namespace
}  // namespace pluck::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace pluck {
namespace {

std::vector<RiceCodec> find_codecs() {
  std::vector<RiceCodec> codecs;
#ifdef __x86_64__
  const bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
  // As in Ice Lake, Zen 4 and later. Earlier processors with AVX-512 slow their clocks for it.
  if (has_avx2 && __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vbmi") &&
      __builtin_cpu_supports("avx512bitalg") && __builtin_cpu_supports("avx512vpopcntdq")) {
    codecs.push_back({"AVX-512", N_AVX3_DL::compress, N_AVX3_DL::expand});
  }
  if (has_avx2) {
    codecs.push_back({"AVX2", N_AVX2::compress, N_AVX2::expand});
  }
  if (__builtin_cpu_supports("sse4.2") && __builtin_cpu_supports("pclmul")) {
    codecs.push_back({"SSE4", N_SSE4::compress, N_SSE4::expand});
  }
#endif
  codecs.push_back({"baseline", HWY_STATIC_DISPATCH(compress), HWY_STATIC_DISPATCH(expand)});
  return codecs;
}

}  // namespace

std::span<const RiceCodec> rice_codecs() {
  static const std::vector<RiceCodec> codecs = find_codecs();
  return codecs;
}

}  // namespace pluck
#endif
