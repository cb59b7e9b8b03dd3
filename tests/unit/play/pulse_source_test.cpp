#include "play/pulse_source.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

DetectorTime next_time(LineSource& source) {
  do {
    EXPECT_TRUE(source.wait(0ns));
  } while (!source.next_due());
  return source.take().decision.t;
}

TEST(PulseSource, APeriodThatIsNoWholeNumberOfNanosecondsDoesNotDrift) {
  const auto source = open_pulse_source({.hz = 3, .count = 30'001}, [] { return detector_now({}); });
  const DetectorTime origin = detector_now(-24h);
  source->start(origin);
  DetectorTime last;
  while (!source->finished()) {
    last = next_time(*source);
  }
  EXPECT_EQ(last - origin, 10'000s);
}

TEST(PulseSource, PulsesGoOnAtTheirRateThroughStepsOfTheClock) {
  Duration offset{};
  const auto source = open_pulse_source({.hz = 1000}, [&] { return detector_now(offset); });
  source->start(detector_now({}));
  DetectorTime last = next_time(*source);
  for (const Duration step : {1h, -3h}) {
    offset += step;
    // It passes over a reading of the clock in which it was held up.
    for (int look = 0; look < 10; ++look) {
      ASSERT_TRUE(source->wait(0ns));
    }
    const DetectorTime next = next_time(*source);
    ASSERT_LT(std::chrono::abs(next - std::exchange(last, next) - step), 1s);
  }
}

}  // namespace
}  // namespace pluck
