// Programs of different builds share a hold file whenever its identity is theirs.
#include <gtest/gtest.h>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

TEST(HoldLayout, NoRegionMovesWithoutANewFormat) {
  const Config config = small_detector();
  const HoldLayout holds(config, RingLayout(config, 0));
  const std::vector<uint64_t> places{holds.counters.offset,
                                     holds.slots_used.offset,
                                     holds.fetch_claims.offset,
                                     holds.keeps[0].offset,
                                     holds.claimed_frames[0].offset,
                                     holds.handovers.offset,
                                     holds.copied_to.offset,
                                     holds.repeated.offset,
                                     holds.stamps.offset,
                                     holds.samples.offset,
                                     holds.size};
  // Other numbers need a format that no build has had.
  EXPECT_EQ(hold_memory_format, 7U);
  EXPECT_EQ(places, (std::vector<uint64_t>{64, 128, 192, 327872, 344640, 353792, 353920, 354368, 354496,
                                           355328, 410688}));
}

}  // namespace
}  // namespace pluck
