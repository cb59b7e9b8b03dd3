#include "core/simulated_samples.h"

#include <gtest/gtest.h>

#include <vector>

namespace pluck {
namespace {

uint32_t murmur_finaliser(uint32_t h) {
  h ^= h >> 16;
  h *= 0x85ebca6b;
  h ^= h >> 13;
  h *= 0xc2b2ae35;
  h ^= h >> 16;
  return h;
}

/// The documented formula, one value at a time, as little-endian bytes.
std::vector<std::byte> by_the_formula(uint32_t seed, uint32_t channels, LinkId link, SampleRange range) {
  const auto mix = murmur_finaliser;
  std::vector<std::byte> bytes;
  for (int64_t n = range.begin.value; n < range.end.value; ++n) {
    const uint32_t a =
        mix(static_cast<uint32_t>(n) + mix(static_cast<uint32_t>(n >> 32) + mix(link.value + mix(seed))));
    for (uint32_t channel = 0; channel < channels; ++channel) {
      const uint32_t value = 2032 + (mix(a + channel) >> 27);
      bytes.insert(bytes.end(), {static_cast<std::byte>(value), static_cast<std::byte>(value >> 8)});
    }
  }
  return bytes;
}

TEST(SimulatedSamples, EveryVectorUnitFollowsTheFormulaForAnyNumberOfChannels) {
  const SampleIndex carry{int64_t{654'524} << 32};
  for (const VectorUnit unit : {VectorUnit::baseline, VectorUnit::avx2, VectorUnit::avx512}) {
    for (uint32_t channels = 1; channels <= 70 && unit <= best_vector_unit(); ++channels) {
      for (const SampleRange range : {SampleRange{carry - 131, carry + 77}, {carry + 5, carry + 6}, {}}) {
        const std::vector<std::byte> expected = by_the_formula(7, channels, LinkId{1499}, range);
        std::vector<std::byte> unaligned(1 + expected.size());
        const auto out = std::span(unaligned).subspan(1);
        simulate_samples({.seed = 7}, {.channels = channels}, LinkId{1499}, range, out, unit);
        EXPECT_TRUE(std::ranges::equal(out, expected)) << channels << " channels, unit " << int(unit);
      }
    }
  }
}

/// In about one sample in a thousand, the channels' keys differ in their high halves.
TEST(SimulatedSamples, FollowTheFormulaForManySamplesOfManyChannels) {
  const SampleRange range{SampleIndex{0}, SampleIndex{20'000}};
  for (const uint32_t channels : {24, 64}) {
    const std::vector<std::byte> expected = by_the_formula(7, channels, LinkId{3}, range);
    std::vector<std::byte> out(expected.size());
    simulate_samples({.seed = 7}, {.channels = channels}, LinkId{3}, range, out);
    EXPECT_TRUE(out == expected) << channels << " channels";
  }
}

}  // namespace
}  // namespace pluck
