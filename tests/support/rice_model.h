// The Rice codec of docs/internals/formats.md, one bit at a time. The codec of every processor is compared
// with it.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <vector>

#include "format/rice_codec.h"

namespace pluck::rice_model {

/// The places, among all values, of one channel's group.
using Group = std::vector<size_t>;

/// Calls `first` with the place of each run's first sample, and `tile` with each tile's groups and widths.
template <class First, class Tile>
void walk(size_t values, RiceShape shape, First first, Tile tile) {
  const size_t samples = values / shape.channels;
  for (size_t run = 0; run < samples; run += shape.run_samples) {
    const size_t end = std::min<size_t>(samples, run + shape.run_samples);
    first(run * shape.channels);
    for (size_t low = 0; low < shape.channels; low += 32) {
      std::vector<unsigned> widths(std::min<size_t>(32, shape.channels - low), 2);
      for (size_t start = run + 1; start < end; start += 16) {
        std::vector<Group> groups(widths.size());
        for (size_t i = 0; i < groups.size(); ++i) {
          for (size_t sample = start; sample < std::min(end, start + 16); ++sample) {
            groups[i].push_back(sample * shape.channels + low + i);
          }
        }
        tile(groups, widths);
      }
    }
  }
}

/// Calls `bit` with each place and bit below the widths in order, and `pad` where a byte must end.
template <class Bit, class Pad>
void walk_low_bits(const std::vector<Group>& groups, const std::vector<unsigned>& widths, Bit bit, Pad pad) {
  for (const unsigned layer : {0, 8}) {
    for (size_t i = 0; i < groups.size(); ++i) {
      for (const size_t place : groups[i]) {
        for (unsigned number = layer; number < std::min(widths[i], layer + 8); ++number) {
          bit(place, number);
        }
      }
      pad();
    }
  }
}

inline unsigned fold(int difference) {
  return difference >= 0 ? 2 * difference : -2 * difference - 1;
}

inline int unfold(unsigned folded) {
  return folded % 2 == 0 ? static_cast<int>(folded / 2) : -static_cast<int>(folded / 2) - 1;
}

inline unsigned fold_change(unsigned width, unsigned before) {
  return fold(static_cast<int>((width - before + 8) % 16) - 8);
}

inline unsigned width_for(const Group& group, const std::vector<unsigned>& folded, unsigned before) {
  std::array<size_t, 2> halves{};
  for (size_t i = 0; i < group.size(); ++i) {
    halves.at(i / 8) += folded[group[i]];
  }
  const size_t sum = halves[0] + halves[1] + (group.size() - 1) / 2;
  const size_t limit = std::max(sum * (32768 / group.size()), std::max(halves[0], halves[1]) * 2731);
  const unsigned width = sum >= 65535 ? 15 : std::bit_width(limit >> 16);
  return width < 15 && fold_change(width, before) > 8 ? width + 1 : width;
}

struct Bits {
  void put(bool bit) {
    bytes.resize(at / 8 + 1);
    bytes.back() |= static_cast<std::byte>(bit) << (at++ % 8);
  }
  void put(uint32_t value, unsigned count) {
    for (unsigned i = 0; i < count; ++i) {
      put(((value >> i) & 1) != 0);
    }
  }
  void put_unary(unsigned symbol) { put(1U << symbol, symbol + 1); }

  /// Beyond the end there are ones, and `at` tells.
  unsigned get(unsigned count) {
    unsigned value = 0;
    for (unsigned i = 0; i < count; ++i, ++at) {
      value |= (at / 8 < bytes.size() ? (static_cast<unsigned>(bytes[at / 8]) >> (at % 8)) & 1 : 1) << i;
    }
    return value;
  }
  unsigned get_unary() {
    unsigned symbol = 0;
    while (get(1) == 0) {
      ++symbol;
    }
    largest_symbol = std::max(largest_symbol, symbol);
    return symbol;
  }
  void pad() { at = (at + 7) / 8 * 8; }

  std::vector<std::byte> bytes;
  size_t at = 0;
  unsigned largest_symbol = 0;
};

inline std::vector<std::byte> compress(ByteView samples, RiceShape shape) {
  std::vector<uint16_t> values(samples.size() / 2);
  std::ranges::copy(samples, std::as_writable_bytes(std::span(values)).begin());
  std::vector<unsigned> folded(values.size());
  for (size_t i = shape.channels; i < values.size(); ++i) {
    folded[i] = fold(static_cast<int16_t>(values[i] - values[i - shape.channels]));
  }
  Bits low;
  Bits unary;
  const auto first = [&](size_t place) {
    for (const uint16_t value : std::span(values).subspan(place, shape.channels)) {
      low.put(value, 16);
    }
  };
  walk(values.size(), shape, first, [&](const std::vector<Group>& groups, std::vector<unsigned>& widths) {
    for (size_t i = 0; i < groups.size(); ++i) {
      const unsigned before = std::exchange(widths[i], width_for(groups[i], folded, widths[i]));
      unary.put_unary(fold_change(widths[i], before));
      for (const size_t place : groups[i]) {
        unary.put_unary(folded[place] >> widths[i]);
      }
    }
    walk_low_bits(
        groups, widths, [&](size_t place, unsigned bit) { low.put(folded[place] >> bit, 1); },
        [&] { low.pad(); });
  });
  Bits all;
  all.put(static_cast<uint32_t>(4 + low.bytes.size()), 32);
  std::ranges::copy(low.bytes, std::back_inserter(all.bytes));
  std::ranges::copy(unary.bytes, std::back_inserter(all.bytes));
  return all.bytes;
}

inline std::optional<std::vector<std::byte>> expand(ByteView compressed, RiceShape shape, size_t size) {
  Bits low{{compressed.begin(), compressed.end()}};
  const size_t unary_start = low.get(32);
  if (unary_start > compressed.size() || size % (2 * shape.channels) != 0) {
    return std::nullopt;
  }
  Bits unary{low.bytes, unary_start * 8};
  std::vector<uint16_t> values(size / 2);
  const auto first = [&](size_t place) {
    std::generate_n(&values[place], shape.channels, [&] { return low.get(16); });
  };
  walk(values.size(), shape, first, [&](const std::vector<Group>& groups, std::vector<unsigned>& widths) {
    for (size_t i = 0; i < groups.size(); ++i) {
      widths[i] = (widths[i] + unfold(unary.get_unary())) % 16;
      for (const size_t place : groups[i]) {
        values[place] = static_cast<uint16_t>(unary.get_unary() << widths[i]);
      }
    }
    walk_low_bits(
        groups, widths, [&](size_t place, unsigned bit) { values[place] |= low.get(1) << bit; },
        [&] { low.pad(); });
    for (const Group& group : groups) {
      for (const size_t place : group) {
        values[place] = static_cast<uint16_t>(values[place - shape.channels] + unfold(values[place]));
      }
    }
  });
  const unsigned padding = unary.get(-unary.at % 8);
  if (low.at != unary_start * 8 || unary.at != compressed.size() * 8 || padding != 0 ||
      unary.largest_symbol > 31) {
    return std::nullopt;
  }
  const ByteView bytes = std::as_bytes(std::span(values));
  return std::vector(bytes.begin(), bytes.end());
}

}  // namespace pluck::rice_model
