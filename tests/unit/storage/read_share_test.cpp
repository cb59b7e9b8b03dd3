#include "storage/read_share.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace pluck {
namespace {

struct Outcome {
  double mean_reads = 0;
  Duration p99{};
};

/// A minute of writes to a disk that does `lanes` requests side by side, and queues the others.
Outcome play(Duration service, double lanes, std::mt19937& random) {
  ReadShare share;
  std::vector<Duration> delays;
  double reads = 0;
  for (Instant now{1h}; now < Instant{1h} + 1min;) {
    const double factor =
        std::uniform_real_distribution(0.8, 1.2)(random) * std::max(1.0, (1 + share.reads()) / lanes);
    delays.push_back(std::chrono::duration_cast<Duration>(service * factor));
    now += delays.back() + 2ms;
    share.on_written(delays.back(), true, now);
    reads += share.reads();
  }
  std::ranges::sort(delays);
  return {reads / static_cast<double>(delays.size()), delays[delays.size() * 99 / 100]};
}

TEST(ReadShare, TakesWhatAnyDiskHasToSpareAndKeepsItsQueueShort) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const Duration service = 100us * (1 + random() % 150);
    const auto lanes = static_cast<double>(1 + random() % 32);
    const Outcome outcome = play(service, lanes, random);
    EXPECT_GT(outcome.mean_reads, (lanes - 1) * 0.75) << seed;
    EXPECT_LT(outcome.p99, 3 * service + 8ms) << seed;
  }
}

TEST(ReadShare, FallsToItsLeastWhileWritesQueueAndDoesNotGrowUnused) {
  ReadShare share;
  Instant now{1h};
  const auto write = [&](Duration took, bool is_wanted) {
    for (int count = 0; count < 50; ++count) {
      share.on_written(took, is_wanted, now += took + 5ms);
    }
    return share.reads();
  };
  EXPECT_EQ(write(1ms, false), ReadShare::least);
  EXPECT_EQ(write(1ms, true), ReadShare::most);
  EXPECT_EQ(write(20ms, true), ReadShare::least);
}

}  // namespace
}  // namespace pluck
