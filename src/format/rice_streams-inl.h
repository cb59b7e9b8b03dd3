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

HWY_INLINE V16 low_mask(V16 width) {
  return (hn::Set(d16, 1) << width) - hn::Set(d16, 1);
}

#if HWY_TARGET == HWY_AVX3_DL
// AVX-512 can move chosen bytes, and so packs whole vectors of words into a stream.

/// A bit for each byte of eight vectors, or of four.
template <size_t vectors>
using ByteMasks = std::array<uint64_t, vectors>;
using V64 = hn::Vec<decltype(d64)>;

/// Afterwards the lanes of all vectors, in turn, are lane 0 of each, then lane 1 of each, and so on.
template <size_t vectors>
HWY_INLINE std::array<V64, vectors> interleave(std::array<V64, vectors> from) {
  const __m512i lower = _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11);
  const __m512i upper = _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15);
#pragma GCC unroll 3
  for (size_t stage = 1; stage < vectors; stage *= 2) {
    std::array<V64, vectors> to;
#pragma GCC unroll 4
    for (size_t i = 0; i < vectors / 2; ++i) {
      to[2 * i].raw = _mm512_permutex2var_epi64(from[i].raw, lower, from[i + vectors / 2].raw);
      to[2 * i + 1].raw = _mm512_permutex2var_epi64(from[i].raw, upper, from[i + vectors / 2].raw);
    }
    from = to;
  }
  return from;
}

/// May write to 64 bytes beyond the end that it returns.
template <size_t vectors>
HWY_INLINE std::byte* store_chosen(const std::array<V64, vectors>& words, const ByteMasks<vectors>& masks,
                                   std::byte* out) {
#pragma GCC unroll 8
  for (size_t i = 0; i < vectors; ++i) {
    _mm512_storeu_si512(out, _mm512_maskz_compress_epi8(masks[i], words[i].raw));
    out += hwy::PopCount(masks[i]);
  }
  return out;
}

/// The other bytes are left undefined. It may read 64 bytes beyond the new `in`.
HWY_INLINE std::array<V64, 8> load_chosen(ByteMasks<8> masks, const std::byte*& in) {
  asm("" : "+m"(masks));  // From memory they cost the vector units nothing.
  std::array<V64, 8> words;
#pragma GCC unroll 8
  for (size_t i = 0; i < words.size(); ++i) {
    __m512i bytes = _mm512_loadu_si512(in);
    asm("" : "+v"(bytes));  // Expanding straight from memory is slow on Zen.
    words[i].raw = _mm512_mask_expand_epi8(bytes, masks[i], bytes);
    in += hwy::PopCount(masks[i]);
  }
  return words;
}

/// Each lane gets the sum of those up to it.
HWY_INLINE V16 running_sums(V16 values) {
  const V16 lane = hn::Iota(d16, 0);
#pragma GCC unroll 5
  for (uint16_t step = 1; step < lanes; step *= 2) {
    values +=
        V16{_mm512_maskz_permutexvar_epi16(UINT32_MAX << step, (lane - hn::Set(d16, step)).raw, values.raw)};
  }
  return values;
}
#endif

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

  HWY_INLINE bool read(ByteView& rest, size_t count, size_t channels) {
    std::array<std::byte, reach> padded;
    const std::byte* in = rest.data();
    if (rest.size() < reach) {
      padded.fill(std::byte{0});
      std::copy_n(in, rest.size(), padded.data());
      in = padded.data();
    }
    const size_t size = read_words(in, count, channels);
    if (size > rest.size()) {
      return false;
    }
    rest = rest.subspan(size);
    return true;
  }

#if HWY_TARGET == HWY_AVX3_DL
  /// May write to 64 bytes beyond the end that it returns.
  HWY_INLINE std::byte* write(std::byte* out, size_t count, size_t channels) const {
    const Quads a = halves[0].load(0);
    const Quads b = halves[1].load(0);
    return store_chosen(interleave<8>({a[0], b[0], a[1], b[1], a[2], b[2], a[3], b[3]}),
                        used_bytes(count, channels), out);
  }

  HWY_INLINE size_t read_words(const std::byte* in, size_t count, size_t channels) {
    const std::byte* end = in;
    const std::array<V64, 8> words = interleave(load_chosen(used_bytes(count, channels), end));
    halves[0].store({words[0], words[2], words[4], words[6]}, 0);
    halves[1].store({words[1], words[3], words[5], words[7]}, 0);
    return end - in;
  }

  HWY_INLINE ByteMasks<8> used_bytes(size_t count, size_t channels) const {
    const V16 width = hn::IfThenElseZero(hn::FirstN(d16, channels), hn::Load(d16, widths.data()));
    const V16 size = hn::ShiftRight<3>(width * hn::Set(d16, static_cast<uint16_t>(count)) + hn::Set(d16, 7));
    const V16 first = hn::Min(size, width);
    return std::bit_cast<ByteMasks<8>>(low_mask(first) | hn::ShiftLeft<8>(low_mask(size - first)));
  }
#else
  /// May write to 16 bytes beyond the end that it returns.
  HWY_NOINLINE std::byte* write(std::byte* out, size_t count, size_t channels) const {
    return out + for_each_place(count, channels, [&](size_t channel, size_t first, size_t second) {
             store(out + first, halves[0][channel]);
             store(out + second, halves[1][channel]);
           });
  }

  HWY_NOINLINE size_t read_words(const std::byte* in, size_t count, size_t channels) {
    return for_each_place(count, channels, [&](size_t channel, size_t first, size_t second) {
      halves[0][channel] = load<uint64_t>(in + first);
      halves[1][channel] = load<uint64_t>(in + second);
    });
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
#endif

  std::array<TileWords, 2> halves;
  alignas(tile_bytes) TileValues widths;
};

/// A symbol is that many zero bits and then a one, lowest bit first.
class UnaryWriter {
 public:
  explicit UnaryWriter(std::byte* start) : start_(start), next_(start) {}

  /// Each length is at most 56, so that a code fits one word with the bits that are left over.
  HWY_INLINE void append(const TileWords& codes, const TileValues& lengths, size_t channels) {
#if HWY_TARGET == HWY_AVX3_DL
    const V16 length = hn::Load(d16, lengths.data());
    if (channels == tile_channels && hn::AllTrue(d16, length > hn::Set(d16, 7))) {
      append_at_once(codes.load(0), length);
      return;
    }
#endif
    append_each(codes, lengths, channels);
  }

  ByteView written() {
    store(next_, word_);
    return {start_, next_ + (bits_ > 0 ? 1 : 0)};
  }

 private:
#if HWY_TARGET == HWY_AVX3_DL
  /// Each code ends a byte, so the bits that it leaves over go to the next one alone.
  HWY_INLINE void append_at_once(Quads words, V16 length) {
    const V16 end = running_sums(length) + hn::Set(d16, static_cast<uint16_t>(bits_));
    const V16 lead = (end - length) & hn::Set(d16, 7);
    const V16 whole_bits = (lead + length) & hn::Set(d16, 56);
    const Quads leads = widen(widen(lead));
    const Quads wholes = widen(widen(whole_bits));
    V64 left_over = hn::Zero(d64);
#pragma GCC unroll 4
    for (size_t i = 0; i < words.size(); ++i) {
      const V64 shifted = words[i] << leads[i];
      words[i] = shifted | left_over;
      left_over = shifted >> wholes[i];
    }
    words[0] |= V64{_mm512_maskz_alignr_epi64(0xff, left_over.raw, hn::Set(d64, word_).raw, 7)};
    word_ = hn::ExtractLane(left_over, 7);
    bits_ = hn::ExtractLane(end, tile_channels - 1) % 8;
    const __m256i masks = _mm512_maskz_cvtepi16_epi8(UINT32_MAX, low_mask(hn::ShiftRight<3>(whole_bits)).raw);
    next_ = store_chosen(interleave(words), std::bit_cast<ByteMasks<4>>(masks), next_);
  }
#endif

  HWY_NOINLINE void append_each(const TileWords& codes, const TileValues& lengths, size_t channels) {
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

  /// Takes 256 bits at a time, so that each step's places start from 0.
  HWY_INLINE size_t find_ones(uint8_t* places) {
    size_t count = 0;
    ByteView rest = rest_;
    bool has_empty_word = false;  // No symbol is so long, and the places might wrap round unnoticed.
    const auto take = [&](uint64_t word, size_t offset) __attribute__((always_inline)) {
      has_empty_word |= word == 0;
      count += list_ones(word, 8 * offset, places + count);
    };
    for (; rest.size() >= 32 && count + 256 <= batch; rest = rest.subspan(32)) {
#pragma GCC unroll 4
      for (size_t offset = 0; offset < 32; offset += 8) {
        take(load<uint64_t>(&rest[offset]), offset);
      }
    }
    if (count + 256 <= batch) {
      std::array<std::byte, 32> padded{};
      std::copy_n(rest.data(), std::min(rest.size(), padded.size()), padded.data());
      for (size_t offset = 0; offset < rest.size(); offset += 8) {
        take(load<uint64_t>(&padded[offset]), offset);
      }
      rest = {};
    }
    rest_ = rest;
    is_damaged_ |= has_empty_word;
    return count;
  }

  /// May write to 64 bytes.
  static HWY_INLINE size_t list_ones(uint64_t word, uint8_t base, uint8_t* places) {
#if HWY_TARGET == HWY_AVX3_DL
    // On Zen the form that zeroes the other lanes waits for the last one's result.
    const __m512i all = (hn::Iota(d8, 0) + hn::Set(d8, base)).raw;
    _mm512_storeu_si512(places, _mm512_mask_compress_epi8(all, word, all));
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
  uint8_t last_place_ = UINT8_MAX;
  size_t next_ = 0;
  size_t end_ = 0;
  std::array<uint8_t, 2 * most_taken + batch + tile_bytes> symbols_;
};

}  // namespace pluck::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
