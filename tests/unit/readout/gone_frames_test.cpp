#include <gmock/gmock.h>

#include "unit/readout/readout_rig.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class GoneFramesTest : public testing::Test, public ReadoutRig {
 protected:
  static std::vector<SampleRange> gone(const Kept& kept) {
    EXPECT_LE(kept.gone.size(), 1);
    return kept.gone.empty() ? std::vector<SampleRange>{} : kept.gone.front().ranges;
  }
};

TEST_F(GoneFramesTest, AreNamedInEachAnswerUntilTheirClaimEnds) {
  run_until(4000);
  const std::vector claims{at(64, 192), at(3840, 3904)};
  EXPECT_THAT(gone(keep(claims, 1)), ElementsAre(at(64, 192)));
  run_until(8000);
  EXPECT_THAT(gone(keep(claims, 2)), ElementsAre(at(64, 192)));
  restart();
  EXPECT_THAT(gone(keep(claims, 3)), ElementsAre(at(64, 192)));
  EXPECT_THAT(gone(keep({at(3840, 3904)}, 4)), IsEmpty());
}

TEST_F(GoneFramesTest, AreOnlyThoseThatNoEarlierClaimHasKept) {
  keep({at(128, 192)}, 1);
  run_until(4000);
  EXPECT_THAT(gone(keep({at(64, 256)}, 2)), ElementsAre(at(64, 128), at(192, 256)));
}

TEST_F(GoneFramesTest, IncludeThoseThatWereKeptAndFreed) {
  keep({at(128, 192)}, 1);
  run_until(4000);
  EXPECT_THAT(gone(keep({at(128, 192)}, 1)), IsEmpty());
  keep({}, 1);
  run_until(4100);
  EXPECT_THAT(gone(keep({at(128, 192)}, 2)), ElementsAre(at(128, 192)));
}

TEST_F(GoneFramesTest, AreNotThoseThatALinkNeverWrote) {
  run_until(100);
  silent = {0, 1};
  run_until(4000);
  EXPECT_THAT(gone(keep({at(-128, 0), at(256, 320)})), IsEmpty());
}

TEST_F(GoneFramesTest, IncludeThoseOfEarlierRingsBeforeTheLinksHaveStarted) {
  silent = {0, 1};
  run_until(128);
  EXPECT_THAT(gone(keep({at(0, 64), at(256, 320)}, 1)), ElementsAre(at(0, 64)));
  silent = {};
  run_until(400);
  EXPECT_EQ(fetch(on_link(0, 0, 64)), Gaps{gap(0, 0, 64, GapReason::overwritten)});
}

TEST_F(GoneFramesTest, TakeNoLongerToFindInAClaimOfAllTime) {
  run_until(4000);
  EXPECT_THAT(gone(keep({{SampleIndex{0}, t0}}, 1)), testing::SizeIs(1));
}

TEST_F(GoneFramesTest, ALateClaimIsInForceBeforeItIsAcknowledged) {
  run_until(4000);
  keep({}, 1);
  const Kept kept = keep({at(3264, 3328)}, 2);
  EXPECT_EQ(kept.through, TriggerId{1});
  EXPECT_EQ(kept.in_force, TriggerId{2});
}

}  // namespace
}  // namespace pluck
