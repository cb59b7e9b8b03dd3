#include <gtest/gtest.h>

#include "unit/hits/wires.h"

namespace pluck {
namespace {

constexpr int64_t samples = 400 * block_samples;
const HitSettings by_noise{.threshold = 3, .max_rate_hz = 1'000'000, .times_noise = 7};

Wires with_noise(uint32_t channels, const std::function<double(int64_t, uint32_t)>& rms) {
  Wires wires{channels, std::vector<uint16_t>((samples + block_samples) * channels, 20'000)};
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  for (int64_t sample = 0; sample < wires.samples(); ++sample) {
    for (uint32_t channel = 0; channel < channels; ++channel) {
      wires.add(sample, channel, rms(sample, channel) * normal(random));
    }
  }
  return wires;
}

/// Each hit's channel, and the block that it begins in.
std::set<std::pair<uint32_t, int64_t>> places_of_hits(const Wires& wires) {
  std::set<std::pair<uint32_t, int64_t>> places;
  for (const FoundHit& hit : SearchRig(wires, by_noise).slice({0, samples}).hits) {
    places.emplace(hit.channel, SearchRig::sample_of(hit.t) / block_samples);
  }
  return places;
}

TEST(TimesNoise, FindsThePulsesOfQuietAndOfWildChannelsAndNothingElse) {
  const std::array noises{1.5, 8.0, 200.0};
  Wires wires = with_noise(3, [&](int64_t /*sample*/, uint32_t channel) { return noises.at(channel); });
  std::set<std::pair<uint32_t, int64_t>> pulses;
  for (int64_t block = 10; block < 400; block += 7) {
    const uint32_t channel = block % 3;
    wires.add_pulse(block * block_samples + 100, channel, 11 * noises.at(channel));
    pulses.emplace(channel, block);
  }
  EXPECT_EQ(places_of_hits(wires), pulses);
}

TEST(TimesNoise, IsHardlyRaisedByAHugePulse) {
  Wires wires = with_noise(1, [](int64_t /*sample*/, uint32_t /*channel*/) { return 3; });
  wires.add_pulse(100 * block_samples + 100, 0, 10'000);
  wires.add_pulse(101 * block_samples + 100, 0, 33);
  EXPECT_EQ(places_of_hits(wires), (std::set<std::pair<uint32_t, int64_t>>{{0, 100}, {0, 101}}));
}

TEST(TimesNoise, FollowsAChannelThatWakesUpOrCalmsDown) {
  Wires wires = with_noise(2, [](int64_t sample, uint32_t channel) {
    return (sample < 10 * block_samples) == (channel == 0) ? 2.0 * channel : 20;
  });
  wires.add_pulse(390 * block_samples + 100, 1, 24);
  auto places = places_of_hits(wires);
  std::erase_if(places, [](const auto& place) { return place.second < 300; });
  EXPECT_EQ(places, (std::set<std::pair<uint32_t, int64_t>>{{1, 390}}));
}

}  // namespace
}  // namespace pluck
