#include "trigger/commit/page_pace.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

/// In milliseconds, once it has settled.
double interval_at(double bytes_per_second, size_t hosts = 3) {
  PagePace pace(Config{.nodes = sim_nodes({{Role::storage, hosts}})});
  for (int page = 0; page < 100; ++page) {
    pace.note_page(static_cast<size_t>(bytes_per_second * seconds(pace.interval())), pace.interval());
  }
  return 1000 * seconds(pace.interval());
}

TEST(PagePace, PagesAreCloseOnlyAtMiddlingRates) {
  EXPECT_NEAR(interval_at(0), 7, 0.01);
  EXPECT_NEAR(interval_at(100e3), 7, 0.01);
  EXPECT_NEAR(interval_at(1e6), 4.1, 0.01);
  EXPECT_NEAR(interval_at(3e6), 2, 0.01);
  EXPECT_NEAR(interval_at(8e6), 4, 0.01);
  EXPECT_NEAR(interval_at(90e6), 7, 0.01);
}

TEST(PagePace, ASingleHostSparesEtcd) {
  EXPECT_NEAR(interval_at(3e6, 1), 7, 0.01);
}

}  // namespace
}  // namespace pluck
