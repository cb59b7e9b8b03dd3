#include "archiver/shared_pages.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

TEST(SharedPages, APageThatNamesAnotherRunInAnyWayIsNotOnlyOfThisOne) {
  const RunNumber run{2};
  LogState state;
  EXPECT_TRUE(is_only_of(run, state, {}));
  state.run = run;
  EXPECT_TRUE(is_only_of(run, state, {}));
  for (const RunNumber other : {RunNumber{1}, RunNumber{3}}) {
    LogState of_other = state;
    of_other.run = other;
    EXPECT_FALSE(is_only_of(run, of_other, {}));

    LogState with_other = state;
    with_other.draining.add({other, other + 1});
    EXPECT_FALSE(is_only_of(run, with_other, {}));

    PageBody body;
    body.events.emplace_back().run = other;
    EXPECT_FALSE(is_only_of(run, state, body));
  }
}

}  // namespace
}  // namespace pluck
