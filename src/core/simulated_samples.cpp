// Every inner loop has a fixed length, which is what lets compilers vectorise it at -O2.
#include "core/simulated_samples.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "core/result.h"
#include "core/tracks.h"

namespace pluck {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint32_t block_samples = 64;
constexpr uint32_t pedestal = 2032;

/// All of mix() but for its last step, which leaves the high half as it is.
[[gnu::always_inline]] inline uint32_t stir(uint32_t x, uint32_t high_half) {
  x = (x ^ high_half) * 0x85ebca6bU;
  return (x ^ (x >> 13)) * 0xc2b2ae35U;
}

/// The finaliser of MurmurHash3.
[[gnu::always_inline]] inline uint32_t mix(uint32_t x) {
  x = stir(x, x >> 16);
  return x ^ (x >> 16);
}

/// The top five bits of mix(key).
[[gnu::always_inline]] inline uint16_t value_of(uint32_t key, uint32_t high_half) {
  return static_cast<uint16_t>(pedestal + (stir(key, high_half) >> 27));
}
[[gnu::always_inline]] inline uint16_t value_of(uint32_t key) {
  return value_of(key, key >> 16);
}

/// Up to block_samples consecutive samples whose numbers have the same high half.
struct Block {
  uint32_t start = 0;  ///< Sample i has the key mix(start + i).
  uint32_t samples = 0;
  uint32_t channels = 0;
  std::byte* out = nullptr;
};
using Keys = std::array<uint32_t, block_samples>;

/// For at least `lanes` channels. The last vector of a sample overlaps the one before it.
template <uint32_t lanes>
[[gnu::always_inline]] inline void fill_across_channels(Block block, const Keys& keys) {
  for (size_t sample = 0; sample < block.samples; ++sample) {
    const uint32_t high_half = keys[sample] >> 16;
    const auto fill_row = [&](auto value) __attribute__((always_inline)) {
      for (uint32_t done = 0; done < block.channels; done += lanes) {
        const uint32_t first = std::min(done, block.channels - lanes);
        const uint32_t key = keys[sample] + first;
        std::array<uint16_t, lanes> values;
        for (uint32_t lane = 0; lane < lanes; ++lane) {
          values[lane] = value(key + lane);
        }
        std::memcpy(block.out + (sample * block.channels + first) * sizeof(uint16_t), &values, sizeof values);
      }
    };
    if ((keys[sample] + block.channels) >> 16 == high_half) [[likely]] {
      fill_row([high_half](uint32_t key) { return value_of(key, high_half); });
    } else {
      fill_row([](uint32_t key) { return value_of(key); });
    }
  }
}

[[gnu::always_inline]] inline void fill_across_samples(Block block, const Keys& keys) {
  for (uint32_t channel = 0; channel < block.channels; ++channel) {
    std::array<uint16_t, block_samples> values;
    for (uint32_t sample = 0; sample < block_samples; ++sample) {
      values[sample] = value_of(keys[sample] + channel);
    }
    if (block.channels == 1 && block.samples == block_samples) {
      std::memcpy(block.out, &values, sizeof values);
      return;
    }
    if (block.channels == 1) {
      std::copy_n(std::as_bytes(std::span(values)).begin(), block.samples * sizeof(uint16_t), block.out);
      return;
    }
    for (size_t sample = 0; sample < block.samples; ++sample) {
      std::memcpy(block.out + (sample * block.channels + channel) * sizeof(uint16_t), &values[sample],
                  sizeof(uint16_t));
    }
  }
}

[[gnu::always_inline]] inline void fill(Block block) {
  Keys keys;
  for (uint32_t sample = 0; sample < block_samples; ++sample) {
    keys[sample] = mix(block.start + sample);
  }
  if (block.channels >= 32) {
    fill_across_channels<32>(block, keys);
  } else if (block.channels >= 8) {
    fill_across_channels<8>(block, keys);
  } else {
    fill_across_samples(block, keys);
  }
}

void fill_baseline(const Block& block) {
  fill(block);
}

#ifdef __x86_64__
[[gnu::target("avx2")]] void fill_avx2(const Block& block) {
  fill(block);
}
[[gnu::target("avx512f,avx512bw,avx512vl")]] void fill_avx512(const Block& block) {
  fill(block);
}
constexpr std::array fills{fill_baseline, fill_avx2, fill_avx512};
#else
constexpr std::array fills{fill_baseline};
#endif

void make_noise(uint32_t link_key, const Geometry& geometry, SampleRange range, std::span<std::byte> out,
                VectorUnit unit) {
  const auto fill_block = fills.at(static_cast<size_t>(unit));
  for (SampleRange rest = range; !rest.empty();) {
    const auto number = static_cast<uint64_t>(rest.begin.value);
    const auto samples = std::min<uint64_t>(rest.size(), block_samples - number % block_samples);
    const uint32_t start =
        static_cast<uint32_t>(number) + mix(static_cast<uint32_t>(number >> 32) + link_key);
    fill_block({start, static_cast<uint32_t>(samples), geometry.channels,
                &out[(rest.begin - range.begin) * geometry.sample_bytes()]});
    rest.begin = rest.begin + static_cast<int64_t>(samples);
  }
}

/// Each pass of each link through the waveform starts at another place. So samples from a wrong link, or from
/// a whole number of passes ago, differ from the right ones.
void replay(ByteView waveform, uint32_t link_key, const Geometry& geometry, SampleRange range,
            std::span<std::byte> out) {
  const uint64_t sample_bytes = geometry.sample_bytes();
  const uint64_t length = waveform.size() / sample_bytes;
  for (auto number = static_cast<uint64_t>(range.begin.value); !out.empty();) {
    const uint64_t done = number % length;
    const uint64_t place = (done + mix(static_cast<uint32_t>(number / length) + link_key)) % length;
    const uint64_t samples = std::min(out.size() / sample_bytes, length - std::max(done, place));
    std::memcpy(out.data(), &waveform[place * sample_bytes], samples * sample_bytes);
    out = out.subspan(samples * sample_bytes);
    number += samples;
  }
}

}  // namespace

VectorUnit best_vector_unit() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")) {
    return VectorUnit::avx512;
  }
  if (__builtin_cpu_supports("avx2")) {
    return VectorUnit::avx2;
  }
#endif
  return VectorUnit::baseline;
}

void simulate_samples(const SampleRecipe& recipe, const Geometry& geometry, LinkId link, SampleRange range,
                      std::span<std::byte> out, VectorUnit unit) {
  PLUCK_CHECK(out.size() == range.size() * geometry.sample_bytes());
  const uint32_t link_key = mix(link.value + mix(recipe.seed));
  if (recipe.waveform.empty()) {
    make_noise(link_key, geometry, range, out, unit);
  } else {
    replay(recipe.waveform.view(), link_key, geometry, range, out);
  }
  if (recipe.tracks_hz != 0) {
    Tracks(recipe, geometry).add_pulses(link, range, out);
  }
}

}  // namespace pluck
