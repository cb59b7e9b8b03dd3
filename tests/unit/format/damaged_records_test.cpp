#include "format/damaged_records.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

TEST(DamagedRecords, StaySmallAndNeverAnswerWrongly) {
  const auto id_of = [](uint64_t number) { return trigger_id(RunNumber{1}, number); };
  constexpr uint64_t last = 1000;
  DamagedRecords damaged;
  for (uint64_t number = 2; number <= last; number += 2) {
    damaged.add(id_of(number));
  }
  EXPECT_LE(damaged.exact.ranges.size(), DamagedRecords::most_exact_ranges);
  EXPECT_LE(damaged.rough.ranges.size(), DamagedRecords::most_rough_ranges);
  for (uint64_t number = 1; number <= last; ++number) {
    const bool is_damaged = number % 2 == 0;
    const std::optional<bool> answer = damaged.has(id_of(number));
    EXPECT_NE(answer, !is_damaged) << number;
    EXPECT_TRUE(answer || number > 2 * DamagedRecords::most_exact_ranges) << number;
  }
  EXPECT_EQ(damaged.has(id_of(last + 1)), false);
}

}  // namespace
}  // namespace pluck
