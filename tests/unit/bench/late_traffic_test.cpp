#include <gtest/gtest.h>

#include <algorithm>

#include "bench/traffic.h"

namespace pluck {
namespace {

TEST(Traffic, AnyShareOfAnyMixCanBeLate) {
  constexpr Geometry detector{.modules = 150, .links_per_module = 10, .channels = 1, .sample_period = 2560ns};
  for (const Mix mix : {Mix::mixed, Mix::single, Mix::hot}) {
    Traffic traffic({.mix = mix, .length = 1s, .late_share = 0.5, .max_late = 8s}, detector,
                    detector_time(1'799'145'300'000'000'000));
    std::vector<double> delays;
    while (const std::optional<Arrival> arrival = traffic.next()) {
      if (const Duration delay = arrival->send - arrival->decision.window().end; delay > 0s) {
        delays.push_back(seconds(delay));
      }
    }
    std::ranges::sort(delays);
    ASSERT_NEAR(static_cast<double>(delays.size()), 10'000, 500);
    EXPECT_NEAR(delays[delays.size() / 2], 4, 0.2);
    EXPECT_LE(delays.back(), 8);
  }
}

}  // namespace
}  // namespace pluck
