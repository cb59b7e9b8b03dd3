// The two streams of the Rice codec, low bits and unary codes, and the way between their words and lanes.
//
// Only rice_codec.cpp includes this, once for each kind of vector, so it has Highway's kind of guard.
#if defined(PLUCK_RICE_STREAMS) == defined(HWY_TARGET_TOGGLE)
#ifdef PLUCK_RICE_STREAMS
#undef PLUCK_RICE_STREAMS
#else
#define PLUCK_RICE_STREAMS
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "core/bytes.h"

HWY_BEFORE_NAMESPACE();
namespace pluck::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t group_samples = 16;
inline constexpr size_t tile_channels = 32;
inline constexpr size_t tile_bytes = tile_channels * sizeof(uint16_t);
inline constexpr uint16_t first_width = 2;

using D16 = hn::CappedTag<uint16_t, tile_channels>;
inline constexpr D16 d16;
inline constexpr hn::RebindToSigned<D16> ds16;
inline constexpr hn::Repartition<uint8_t, D16> d8;
inline constexpr hn::Repartition<uint32_t, D16> d32;
inline constexpr hn::Repartition<uint64_t, D16> d64;
inline constexpr size_t lanes = hn::MaxLanes(d16);

using V16 = hn::Vec<D16>;
/// The channels of a V16 in wider lanes. Lane l of vector i is channel 2l + i, or 4l + i, which takes no
/// shuffle to make.
using Pairs = std::array<hn::Vec<decltype(d32)>, 2>;
using Quads = std::array<hn::Vec<decltype(d64)>, 4>;
using TileValues = std::array<uint16_t, tile_channels>;

template <class T>
HWY_INLINE T load(const void* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
HWY_INLINE void store(void* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

HWY_INLINE V16 load_values(const std::byte* from) {
  return hn::BitCast(d16, hn::LoadU(d8, reinterpret_cast<const uint8_t*>(from)));
}

HWY_INLINE void store_values(std::byte* to, V16 values) {
  hn::StoreU(hn::BitCast(d8, values), d8, reinterpret_cast<uint8_t*>(to));
}

HWY_INLINE Pairs widen(V16 values) {
  const auto both = hn::BitCast(d32, values);
  return {both & hn::Set(d32, UINT16_MAX), hn::ShiftRight<16>(both)};
}

HWY_INLINE Quads widen(const Pairs& pairs) {
  const auto even = hn::BitCast(d64, pairs[0]);
  const auto odd = hn::BitCast(d64, pairs[1]);
  const auto low = hn::Set(d64, UINT32_MAX);
  return {even & low, odd & low, hn::ShiftRight<32>(even), hn::ShiftRight<32>(odd)};
}

/// Keeps the low half of each lane.
HWY_INLINE V16 narrow(const Pairs& pairs) {
  return hn::OddEven(hn::BitCast(d16, hn::ShiftLeft<16>(pairs[1])), hn::BitCast(d16, pairs[0]));
}

HWY_INLINE Pairs narrow(const Quads& quads) {
  return {hn::OddEven(hn::BitCast(d32, hn::ShiftLeft<32>(quads[2])), hn::BitCast(d32, quads[0])),
          hn::OddEven(hn::BitCast(d32, hn::ShiftLeft<32>(quads[3])), hn::BitCast(d32, quads[1]))};
}

HWY_INLINE Quads concatenate(const Quads& first, const Quads& first_bits, const Quads& second) {
  return {first[0] | (second[0] << first_bits[0]), first[1] | (second[1] << first_bits[1]),
          first[2] | (second[2] << first_bits[2]), first[3] | (second[3] << first_bits[3])};
}

/// Unrolled for a whole tile, so that each channel's place in TileWords is a constant.
template <class Visit>
HWY_INLINE void for_each_channel(size_t channels, Visit visit) {
  if (channels == tile_channels) {
#pragma GCC unroll 32
    for (size_t channel = 0; channel < tile_channels; ++channel) {
      visit(channel);
    }
  } else {
    for (size_t channel = 0; channel < channels; ++channel) {
      visit(channel);
    }
  }
}

/// A word for each channel of a tile.
class TileWords {
 public:
  HWY_INLINE uint64_t& operator[](size_t channel) { return words_[channel % 4][channel / 4]; }
  HWY_INLINE uint64_t operator[](size_t channel) const { return words_[channel % 4][channel / 4]; }

  HWY_INLINE void store(const Quads& quads, size_t channel) {
#pragma GCC unroll 4
    for (size_t i = 0; i < 4; ++i) {
      hn::Store(quads[i], d64, &words_[i][channel / 4]);
    }
  }

  HWY_INLINE Quads load(size_t channel) const {
    return {hn::Load(d64, &words_[0][channel / 4]), hn::Load(d64, &words_[1][channel / 4]),
            hn::Load(d64, &words_[2][channel / 4]), hn::Load(d64, &words_[3][channel / 4])};
  }

 private:
  alignas(tile_bytes) std::array<std::array<uint64_t, tile_channels / 4>, 4> words_;
};

/// Up to 8 bits of each value of a tile's group. Each half of a channel's group is a word of `width` bytes.
struct BitLayer {
  /// How far beyond its start a layer may be read.
  static constexpr size_t reach = tile_channels * group_samples;

  /// May write to 16 bytes beyond the end that it returns.
  HWY_NOINLINE std::byte* write(std::byte* out, size_t count, size_t channels) const {
    return out + for_each_place(count, channels, [&](size_t channel, size_t first, size_t second) {
             store(out + first, halves[0][channel]);
             store(out + second, halves[1][channel]);
           });
  }

  HWY_NOINLINE bool read(ByteView& rest, size_t count, size_t channels) {
    std::array<std::byte, reach> padded;
    const std::byte* in = rest.data();
    if (rest.size() < reach) {
      padded.fill(std::byte{0});
      std::copy_n(in, rest.size(), padded.data());
      in = padded.data();
    }
    const size_t size = for_each_place(count, channels, [&](size_t channel, size_t first, size_t second) {
      halves[0][channel] = load<uint64_t>(in + first);
      halves[1][channel] = load<uint64_t>(in + second);
    });
    if (size > rest.size()) {
      return false;
    }
    rest = rest.subspan(size);
    return true;
  }

  /// Calls `visit` with each channel and the offsets of its halves, and returns the size of them all.
  template <class Visit>
  HWY_INLINE size_t for_each_place(size_t count, size_t channels, Visit visit) const {
    size_t offset = 0;
    if (count == group_samples) {
      for_each_channel(channels, [&](size_t channel) {
        const size_t width = widths[channel];
        visit(channel, offset, offset + width);
        offset += 2 * width;
      });
    } else {
      for_each_channel(channels, [&](size_t channel) {
        const size_t width = widths[channel];
        visit(channel, offset, offset + width);
        offset += (count * width + 7) / 8;
      });
    }
    return offset;
  }

  std::array<TileWords, 2> halves;
  alignas(tile_bytes) TileValues widths;
};

/// A symbol is that many zero bits and then a one, lowest bit first.
class UnaryWriter {
 public:
  explicit UnaryWriter(std::byte* start) : start_(start), next_(start) {}

  /// Each length is at most 56, so that a code fits one word with the bits that are left over.
  HWY_NOINLINE void append(const TileWords& codes, const TileValues& lengths, size_t channels) {
    std::byte* next = next_;
    uint64_t word = word_;
    size_t bits = bits_;
    for_each_channel(channels, [&](size_t channel) {
      word |= codes[channel] << bits;
      store(next, word);
      bits += lengths[channel];
      next += bits / 8;
      word >>= bits & 56;
      bits %= 8;
    });
    next_ = next;
    word_ = word;
    bits_ = bits;
  }

  ByteView written() const { return {start_, next_ + (bits_ > 0 ? 1 : 0)}; }

 private:
  std::byte* start_;
  std::byte* next_;
  uint64_t word_ = 0;  ///< The bits of the byte that is not yet full.
  size_t bits_ = 0;
};

/// Lists where the ones are, modulo 256, and takes the differences. It works some groups ahead.
class UnaryReader {
 public:
  explicit UnaryReader(ByteView stream)
      : rest_(stream), is_damaged_(!stream.empty() && stream.back() == std::byte{0}) {}

  /// Null if there are too few. A whole group's symbols may be read from there, whatever the count.
  HWY_INLINE const uint8_t* take(size_t count) {
    if (count > end_ - next_ && !refill(count)) {
      return nullptr;
    }
    return &symbols_[std::exchange(next_, next_ + count)];
  }

  bool is_used_up() const { return rest_.empty() && next_ == end_ && !is_damaged_; }

 private:
  static constexpr size_t most_taken = tile_channels * (group_samples + 1);
  static constexpr size_t batch = 2048;
  static constexpr uint8_t largest_symbol = 31;

  HWY_NOINLINE bool refill(size_t wanted) {
    const size_t kept = end_ - next_;
    std::memmove(symbols_.data(), &symbols_[next_], kept);
    std::array<uint8_t, 1 + batch + 2 * tile_bytes> places;
    places[0] = last_place_;
    const size_t count = find_ones(&places[1]);
    last_place_ = places[count];
    // The vector that runs past the last place finds symbols of 0 there.
    hn::StoreU(hn::Iota(d8, 1) + hn::Set(d8, last_place_), d8, &places[1 + count]);
    auto any = hn::Zero(d8);
    for (size_t i = 0; i < count; i += hn::Lanes(d8)) {
      const auto symbols = hn::LoadU(d8, &places[i + 1]) - hn::LoadU(d8, &places[i]) - hn::Set(d8, 1);
      hn::StoreU(symbols, d8, &symbols_[kept + i]);
      any |= symbols;
    }
    is_damaged_ |= !hn::AllTrue(d8, hn::AndNot(hn::Set(d8, largest_symbol), any) == hn::Zero(d8));
    next_ = 0;
    end_ = kept + count;
    std::fill_n(&symbols_[end_], most_taken, 0);
    return wanted <= end_ && !is_damaged_;
  }

  HWY_INLINE size_t find_ones(uint8_t* places) {
    size_t count = 0;
    ByteView rest = rest_;
    uint8_t base = base_;
    for (; rest.size() >= 8 && count < batch; rest = rest.subspan(8), base += 64) {
      const auto word = load<uint64_t>(rest.data());
      if (word == 0) {  // No symbol is so long, and the places might wrap round unnoticed.
        is_damaged_ = true;
        break;
      }
      count += list_ones(word, base, places + count);
    }
    if (!rest.empty() && rest.size() < 8 && count < batch) {
      uint64_t word = 0;
      std::memcpy(&word, rest.data(), rest.size());
      count += list_ones(word, base, places + count);
      rest = {};
    }
    rest_ = rest;
    base_ = base;
    return count;
  }

  /// May write to 64 bytes.
  static HWY_INLINE size_t list_ones(uint64_t word, uint8_t base, uint8_t* places) {
#if HWY_TARGET == HWY_AVX3_DL
    const auto ones = hn::LoadMaskBits(d8, reinterpret_cast<const uint8_t*>(&word));
    hn::StoreU(hn::Compress(hn::Iota(d8, 0) + hn::Set(d8, base), ones), d8, places);
    return hwy::PopCount(word);
#else
    static constexpr std::array<uint64_t, 256> places_in_byte = [] {
      std::array<uint64_t, 256> table{};
      for (unsigned byte = 1; byte < table.size(); ++byte) {
        table[byte] = (table[byte & (byte - 1)] << 8) | std::countr_zero(byte);
      }
      return table;
    }();
    constexpr uint64_t each_byte = 0x0101010101010101;
    uint64_t bases = base * each_byte;
    size_t count = 0;
#pragma GCC unroll 8
    for (int i = 0; i < 8; ++i, word >>= 8, bases += 8 * each_byte) {
      store(places + count, places_in_byte[word & 0xff] + bases);
      count += hwy::PopCount(word & 0xff);
    }
    return count;
#endif
  }

  ByteView rest_;
  bool is_damaged_;
  uint8_t base_ = 0;
  uint8_t last_place_ = UINT8_MAX;
  size_t next_ = 0;
  size_t end_ = 0;
  std::array<uint8_t, 2 * most_taken + batch + tile_bytes> symbols_;
};

}  // namespace pluck::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
