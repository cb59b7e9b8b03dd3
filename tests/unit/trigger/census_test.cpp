#include "trigger/standby/census.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

PageSurvey folder_of(uint64_t cluster) {
  PageSurvey survey;
  survey.lineage.begin({.id = EraId{cluster}, .first_run = RunNumber{1}});
  survey.folder.reached = survey.lineage.position({Epoch{1}, PageNumber{10}});
  return survey;
}

TEST(Census, AFolderFromElsewhereIsPassedOverOnlyByAMajority) {
  const StorageId a{0};
  const StorageId b{1};
  const StorageId c{2};
  const Census outvoted = take_census({{a, folder_of(1)}, {b, folder_of(2)}, {c, folder_of(1)}}, {});
  EXPECT_FALSE(outvoted.refusal);
  EXPECT_TRUE(outvoted.strangers.contains(b));

  EXPECT_TRUE(take_census({{a, folder_of(1)}, {b, folder_of(2)}, {c, PageSurvey{}}}, {}).refusal);
}

}  // namespace
}  // namespace pluck
