#include "trigger/sequencer/inheritance.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/made_rows.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using Numbers = std::vector<uint64_t>;

Numbers numbers_of(const Rows& rows) {
  Numbers numbers;
  std::ranges::transform(rows, std::back_inserter(numbers),
                         [](const TriggerRow& row) { return row.id.value; });
  return numbers;
}

/// Page 7 has accepted triggers 1 to 5, of which 2 is saved. A volume begins with 4.
class InheritanceTest : public testing::Test {
 protected:
  Inheritance inherit(bool samples_are_gone) {
    LoggedTriggers logged;
    const ModuleList both{ModuleId{0}, ModuleId{1}};
    logged.erase(logged.add(rows_on({{ModuleId{1}}, both, both, {}, both}), {PageNumber{7}}),
                 RowSet::only(1));
    return {std::move(logged),
            {2, 3, 1, 1us},
            samples_are_gone,
            budget_,
            {.ripe_at = [](const TriggerRow& /*row*/) { return Instant{}; },
             .cohort_of = [](TriggerId id) { return Cohort{.volume = id.value < 4 ? 1U : 2U}; },
             .track =
                 [this](const Rows& rows, PageNumber /*page*/) {
                   tracked_.push_back(rows);
                   return rows.where([this](const TriggerRow& row) { return row.id.value == waiting_; });
                 },
             .resume = [this](const Rows& rows) { resumed_.push_back(numbers_of(rows)); },
             .give_up =
                 [this](const Rows& row, const std::vector<Gap>& missing) {
                   given_up_.push_back({row.size(), row.front().id.value, missing.size()});
                 }}};
  }

  Budget budget_;
  uint64_t waiting_ = 0;
  std::vector<Rows> tracked_;
  std::vector<Numbers> resumed_;
  std::vector<Numbers> given_up_;
};

TEST_F(InheritanceTest, ABatchEndsWithItsVolume) {
  Inheritance inheritance = inherit(false);
  budget_ = Budget(1);
  inheritance.track_more();
  EXPECT_FALSE(inheritance.is_tracked());
  EXPECT_EQ(inheritance.first_untracked_page(), PageNumber{7});
  budget_ = Budget();
  inheritance.track_more();
  inheritance.resume_more({});
  EXPECT_TRUE(inheritance.is_resumed());
  ASSERT_THAT(resumed_, ElementsAre(Numbers{1, 3}, Numbers{4, 5}));
  EXPECT_EQ(tracked_.at(0).batch().cohort.volume, 1);
  EXPECT_EQ(tracked_.at(1).batch().cohort.volume, 2);
}

TEST_F(InheritanceTest, OneThatWaitsIsTrackedWithTheOthersAndResumedAfterThem) {
  waiting_ = 3;
  Inheritance inheritance = inherit(false);
  inheritance.track_more();
  EXPECT_THAT(numbers_of(tracked_.at(0)), ElementsAre(1, 3));
  inheritance.resume_more({});
  EXPECT_TRUE(inheritance.is_resumed());
  EXPECT_THAT(resumed_, ElementsAre(Numbers{1}, Numbers{4, 5}));
  inheritance.resume_more({});
  EXPECT_THAT(resumed_, ElementsAre(Numbers{1}, Numbers{4, 5}, Numbers{3}));
}

TEST_F(InheritanceTest, EachRowOfAnEarlierDetectorLacksItsOwnLinksAndClaimsNone) {
  Inheritance inheritance = inherit(true);
  inheritance.track_more();
  inheritance.resume_more({});
  EXPECT_THAT(given_up_, ElementsAre(Numbers{1, 1, 3}, Numbers{1, 3, 6}, Numbers{1, 4, 0}, Numbers{1, 5, 6}));
  EXPECT_EQ(tracked_.at(0).windows() + tracked_.at(1).windows(), 0);
  EXPECT_TRUE(resumed_.empty());
}

}  // namespace
}  // namespace pluck
