#include "format/rice_codec.h"

#include <gtest/gtest.h>

#include <random>

#include "support/rice_model.h"

namespace pluck {
namespace {

using ByteVector = std::vector<std::byte>;

/// Runs with the codec of each kind of processor that this one can stand in for.
class Rice : public testing::TestWithParam<size_t> {
 protected:
  /// Each channel has its own pedestal and noise of up to `bits`, and now and then a spike of any height.
  ByteVector wires(size_t samples, uint32_t channels, unsigned bits) {
    std::vector<unsigned> spread(channels);
    std::ranges::generate(spread, [&] { return 1U << (random() % (bits + 1)); });
    const unsigned spike_interval = 1U << (random() % 12);
    std::vector<uint16_t> values(samples * channels);
    for (size_t i = 0; i < values.size(); ++i) {
      const unsigned range = random() % spike_interval == 1 ? 1U << (random() % 17) : spread[i % channels];
      values[i] = static_cast<uint16_t>(65530 + i % channels * 997 + random() % range);
    }
    return bytes_of(values);
  }

  static ByteVector bytes_of(const std::vector<uint16_t>& values) {
    const ByteView bytes = std::as_bytes(std::span(values));
    return {bytes.begin(), bytes.end()};
  }

  /// In memory of exactly its size, so that a sanitizer sees every step outside.
  ByteVector compress(const ByteVector& samples, RiceShape shape) const {
    ByteVector room(rice_room(samples.size()));
    ReadAhead ahead;
    ahead.add(samples);
    const auto size = static_cast<ptrdiff_t>(codec.compress(samples, shape, room, ahead).size);
    return {room.begin(), room.begin() + size};
  }

  std::optional<ByteVector> expand(const ByteVector& compressed, RiceShape shape, size_t size) const {
    ByteVector samples(size);
    return codec.expand(compressed, shape, samples) ? std::optional(samples) : std::nullopt;
  }

  void check(const ByteVector& samples, RiceShape shape) const {
    SCOPED_TRACE(
        fmt::format("{} bytes, {} channels, runs of {}", samples.size(), shape.channels, shape.run_samples));
    const ByteVector compressed = compress(samples, shape);
    ASSERT_TRUE(compressed == rice_model::compress(samples, shape));
    ASSERT_TRUE(expand(compressed, shape, samples.size()) == samples);
  }

  const RiceCodec& codec = rice_codecs()[GetParam()];
  std::mt19937 random{1};
};

TEST_P(Rice, WritesWhatTheModelDoesForEveryNumberOfChannels) {
  for (uint32_t channels = 1; channels <= 100 && !HasFailure(); ++channels) {
    for (const unsigned bits : {3, 16}) {
      check(wires(random() % 70, channels, bits), {channels, static_cast<uint32_t>(1 + random() % 70)});
    }
  }
}

TEST_P(Rice, WritesWhatTheModelDoesForEveryLength) {
  for (uint32_t samples = 0; samples <= 66 && !HasFailure(); ++samples) {
    for (const unsigned bits : {0, 4, 10, 16}) {
      check(wires(samples, 64, bits), {64, 1000});
    }
  }
  check(wires(3000, 64, 6), {64, 1500});
}

/// One step in a flat group makes the longest unary codes. Each channel has another height.
TEST_P(Rice, CodesAStepOfAnyHeightAnywhereInAGroup) {
  constexpr uint32_t channels = 256;
  for (size_t samples = 2; samples <= 17 && !HasFailure(); ++samples) {
    for (const size_t at : {size_t{1}, samples / 2, samples - 1}) {
      for (const unsigned scale : {1, 16, 257}) {
        std::vector<uint16_t> values(samples * channels);
        for (size_t i = at * channels; i < values.size(); ++i) {
          values[i] = static_cast<uint16_t>(i % channels * scale);
        }
        check(bytes_of(values), {channels, 17});
      }
    }
  }
}

TEST_P(Rice, RandomValuesGrowByLittle) {
  std::vector<uint16_t> values(size_t{64} * 78);
  std::ranges::generate(values, [&] { return random(); });
  EXPECT_LT(compress(bytes_of(values), {64, 78}).size(), 2 * values.size() * 1.05);
}

TEST_P(Rice, RefusesEveryOtherLength) {
  const RiceShape shape{40, 20};
  const ByteVector samples = wires(30, shape.channels, 5);
  const ByteVector whole = compress(samples, shape);
  for (size_t size = 0; size < whole.size() + 100; ++size) {
    ByteVector bytes = whole;
    bytes.resize(size);
    EXPECT_EQ(expand(bytes, shape, samples.size()).has_value(), size == whole.size()) << size;
  }
  for (const int more : {-80, -1, 1, 80}) {
    EXPECT_FALSE(expand(whole, shape, samples.size() + more)) << more;
  }
}

TEST_P(Rice, TreatsDamagedBytesAsTheModelDoes) {
  size_t accepted = 0;
  for (int trial = 0; trial < 600; ++trial) {
    const RiceShape shape{static_cast<uint32_t>(1 + random() % 70), static_cast<uint32_t>(1 + random() % 50)};
    const ByteVector samples = wires(random() % 50, shape.channels, random() % 17);
    ByteVector bytes = compress(samples, shape);
    const size_t place = random() % bytes.size();
    if (trial % 3 == 0) {
      bytes[place] ^= std::byte{1} << (random() % 8);
    } else if (trial % 3 == 1) {
      std::swap(bytes[place], bytes[random() % bytes.size()]);
    } else {
      bytes.insert(bytes.begin() + static_cast<ptrdiff_t>(place), 1 << (random() % 7), std::byte{0});
    }
    const std::optional<ByteVector> expanded = expand(bytes, shape, samples.size());
    ASSERT_TRUE(expanded == rice_model::expand(bytes, shape, samples.size())) << trial;
    accepted += expanded.has_value();
  }
  EXPECT_GT(accepted, 50);
  EXPECT_LT(accepted, 400);
}

INSTANTIATE_TEST_SUITE_P(Processors, Rice, testing::Range<size_t>(0, rice_codecs().size()));

}  // namespace
}  // namespace pluck
