// Repair and the scrub use the time that the disks have to spare.
#include <gmock/gmock.h>

#include "simulated_storage.h"
#include "storage/scrub_rate.h"

namespace pluck {
namespace {

constexpr uint64_t mebibyte = 1U << 20;

/// The longest that a byte waits for the scrub in a month, on a host that gains 40 MB/s up to 20 TB.
Duration longest_round(Duration read_time) {
  constexpr uint64_t gain_per_second = 40'000'000;
  const auto stored_at = [](Duration time) {
    return std::min<uint64_t>(gain_per_second * (time / 1s + 1), 20'000'000'000'000);
  };
  Duration longest{};
  for (Duration time{}; time < 30 * 24h;) {
    const Duration began = time;
    for (uint64_t read = 0; read < stored_at(began); read += 1000 * mebibyte) {
      time += 1000 * scrub_interval({mebibyte, read_time, stored_at(time), false});
    }
    longest = std::max(longest, time - began);
  }
  return longest;
}

TEST(ScrubRate, OutrunsTheWritersOfAFullDetector) {
  EXPECT_LT(longest_round(400us), 7h);
  EXPECT_LT(longest_round(4ms), 48h);
}

TEST(ScrubRate, LeavesTheDiskAloneForHalfOfTheTimeAndGivesWayToPacks) {
  constexpr uint64_t huge = uint64_t{1} << 50;
  EXPECT_EQ(scrub_interval({mebibyte, 5ms, huge, false}), 10ms);
  EXPECT_EQ(scrub_interval({mebibyte, 5ms, huge, true}), 40ms);
  EXPECT_GT(scrub_interval({mebibyte, 1ms, 1000 * mebibyte, false}), 30ms) << "a small store needs no more";
}

class SpareTime : public testing::Test {
 protected:
  static constexpr int packs = 400;

  SpareTime() {
    for (int pack = 0; pack < packs; ++pack) {
      storage.put(pack_of(1), mebibyte);
    }
    storage.loop.run_for(5s);
  }

  double restored() { return storage.metric(0, "restored_blobs_total").value(); }
  void wipe_and_await_repair() {
    storage.restart(1, [](SimDisk& disk) { disk.wipe(); });
    storage.put(page_at(1, 1));
    storage.next_orders().as_of = {Epoch{1}, PageNumber{100}};
    ASSERT_TRUE(storage.within(10s, [&] { return restored() > 0; }));
  }

  SimulatedStorage storage{"ab"};
};

TEST_F(SpareTime, RepairGoesAsFastAsIdleDisksAllow) {
  wipe_and_await_repair();
  EXPECT_TRUE(storage.within(1s, [&] { return restored() >= packs; })) << "3.1 s at 128 MiB/s";
}

TEST_F(SpareTime, RepairKeepsToItsLeastRateWhilePacksQueueAndSaysWhenItWillEnd) {
  storage.disks[1].conditions.delay = 10ms;
  storage.loop.run_for(1s);
  wipe_and_await_repair();
  const double before = restored();
  for (int pack = 0; pack < 100; ++pack) {
    storage.start_put(pack_of(1), mebibyte);
    storage.loop.run_for(10ms);
  }
  EXPECT_NEAR(restored() - before, 128, 25);
  const double forecast = storage.metric(0, "repair_left_seconds").value();
  const Duration began = storage.loop.elapsed();
  while (restored() < packs) {
    ASSERT_LT(storage.loop.elapsed() - began, 6s) << restored();
    storage.start_put(pack_of(1), mebibyte);
    storage.loop.run_for(10ms);
  }
  const double took = seconds(storage.loop.elapsed() - began);
  EXPECT_NEAR(forecast, took, took / 2);
  storage.loop.run_for(1s);
  EXPECT_EQ(storage.metric(0, "repair_left_seconds"), 0);
}

TEST_F(SpareTime, TheScrubSaysWhenItsRoundWillEndAndEndsItWhileWritersAreFaster) {
  const auto rounds = [&] { return storage.metric(0, "scrub_rounds_total").value(); };
  const double first = rounds();
  ASSERT_TRUE(storage.within(30s, [&] { return rounds() > first; }));
  storage.loop.run_for(7s);
  const double forecast = storage.metric(0, "scrub_left_seconds").value();
  const Duration began = storage.loop.elapsed();
  while (rounds() == first + 1 && storage.loop.elapsed() < began + 15s) {
    storage.put(pack_of(2), 800'000);
    storage.blobs.pop_back();
    storage.loop.run_for(20ms);
  }
  EXPECT_EQ(rounds(), first + 2);
  EXPECT_NEAR(forecast, seconds(storage.loop.elapsed() - began), 2);
}

}  // namespace
}  // namespace pluck
