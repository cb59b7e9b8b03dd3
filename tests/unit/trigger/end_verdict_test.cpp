#include "trigger/recovery/end_verdict.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

constexpr LogPlace last_good{Epoch{1}, PageNumber{7}};
constexpr LogPlace damaged{Epoch{1}, PageNumber{8}};

/// Three nodes have the last good page, and a damaged copy of the one after it.
class DamagedOnThreeNodes : public testing::Test {
 protected:
  DamagedOnThreeNodes() {
    newest.state.lineage.begin({.id = EraId{1}});
    newest.state.storage_nodes = 3;
    for (StorageId node; node.value < 3; ++node) {
      surveys[node] = PageSurvey{
          .newest = LabelledBlob{},
          .highest_epoch = last_good.epoch,
          .custody = {.highest_page = last_good.page, .newest_damaged = damaged},
          .bookmark = Bookmark{.lineage = newest.state.lineage, .acknowledged = last_good, .is_exact = true}};
    }
  }

  Bookmark& first_bookmark() { return surveys.begin()->second.value().bookmark.value(); }

  PageHeader newest{.epoch = last_good.epoch, .number = last_good.page};
  Surveys surveys;
};

TEST_F(DamagedOnThreeNodes, IsATornWriteIfNoneHasAcknowledgedIt) {
  EXPECT_EQ(doubt_about_end(newest, surveys), std::nullopt);
}

TEST_F(DamagedOnThreeNodes, IsADoubtIfOneHas) {
  first_bookmark().acknowledged = damaged;
  EXPECT_NE(doubt_about_end(newest, surveys), std::nullopt);
}

TEST_F(DamagedOnThreeNodes, IsNotSurelyWholeIfOneHas) {
  EXPECT_TRUE(is_surely_whole(newest, surveys));
  first_bookmark().acknowledged = damaged;
  EXPECT_FALSE(is_surely_whole(newest, surveys));
}

TEST_F(DamagedOnThreeNodes, IsADoubtIfOneCannotTell) {
  first_bookmark().is_exact = false;
  EXPECT_NE(doubt_about_end(newest, surveys), std::nullopt);
}

TEST(EndVerdict, PagesThatTheNewestHistoryHasLeftOutAreADoubtOnTwoNodes) {
  Lineage earlier;
  earlier.begin({.id = EraId{1}});
  PageHeader newest{.epoch = Epoch{2}, .number = PageNumber{9}, .state = {.lineage = earlier}};
  newest.state.lineage.begin({.id = EraId{2}, .after = last_good});
  const auto with_page = [&](PageNumber page) {
    return PageSurvey{.newest = LabelledBlob{.label = {.epoch = last_good.epoch, .page = page}},
                      .highest_epoch = last_good.epoch,
                      .lineage = earlier};
  };
  Surveys surveys{{StorageId{0}, with_page(last_good.page)}, {StorageId{1}, with_page(last_good.page + 1)}};
  EXPECT_EQ(doubt_about_end(newest, surveys), std::nullopt);
  surveys[StorageId{0}] = with_page(last_good.page + 1);
  EXPECT_NE(doubt_about_end(newest, surveys), std::nullopt);
}

}  // namespace
}  // namespace pluck
