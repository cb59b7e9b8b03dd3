// What a readout node gives to a leader that may not know of a second pass of its clock.
#include <gmock/gmock.h>

#include "unit/readout/readout_rig.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct PassesTest : testing::Test, ReadoutRig {
  PassesTest() {
    layout.is_open.in(memory).front() = 0;
    run_until(100);
  }

  Kept tell(Pass heard, SampleRange recorded = {}, uint64_t epoch = 1) {
    Keep keep = next_keep({}, 0, epoch);
    keep.heard = heard;
    keep.recorded.times.add({config.detector.time_of(recorded.begin), config.detector.time_of(recorded.end)});
    return ask<Kept>(keep);
  }
  static Pass pass_of(const Kept& kept) { return {kept.served.value().begin, kept.reuses}; }
  /// The leader asks ten times a second.
  Kept go_on(int64_t length, const std::optional<Pass>& stuck_at = {}) {
    Kept kept = tell({});
    for (const int64_t end = time + length; time < end;) {
      run_until(time + 100);
      kept = tell(stuck_at.value_or(pass_of(kept)));
    }
    return kept;
  }
  int64_t mark() { return layout.reuse_mark.in(memory).front(); }
};

TEST_F(PassesTest, NewRingsGiveNothingUntilAKeepNamesThem) {
  const Kept first = tell({});
  EXPECT_TRUE(first.has_shut_rings);
  EXPECT_EQ(fetch(on_link(0, 10, 20)), std::nullopt);
  EXPECT_FALSE(tell(pass_of(first)).has_shut_rings);
  EXPECT_EQ(fetch(on_link(0, 10, 20)), Gaps{});
  EXPECT_THAT(tell(pass_of(first), at(10, 20)).repeated, IsEmpty()) << "that record is their own";
}

TEST_F(PassesTest, ARepeatedTimeGoesOnlyToALeaderThatKnowsOfIt) {
  const Pass opened = pass_of(tell({}));
  EXPECT_THAT(tell(opened, at(-50, 1000)).repeated, ElementsAre(at(0, 1000)));
  go_on(500, opened);
  EXPECT_EQ(fetch(on_link(0, 580, 590), Epoch{1}), std::nullopt);
  go_on(500);
  EXPECT_EQ(fetch(on_link(0, 990, 1010), Epoch{1}), Gaps{});
  EXPECT_EQ(fetch(on_link(0, 1001, 1010), Epoch{2}), Gaps{});
  EXPECT_EQ(fetch(on_link(0, 1000, 1010), Epoch{2}), std::nullopt);
}

TEST_F(PassesTest, RingsThatBeginWhereTheLastOnesEndedLeaveNoSeam) {
  EXPECT_THAT(tell(pass_of(tell({})), at(-50, 0)).repeated, ElementsAre(at(-1, 0)));
}

TEST_F(PassesTest, ADeposedLeaderThatOpensThemHidesNoLaterRecord) {
  tell(pass_of(tell({})));
  EXPECT_THAT(tell({.rings = -1h}, at(10, 20), 2).repeated, ElementsAre(at(10, 20)));
}

TEST_F(PassesTest, ThereIsAReuseMarkOnlyFromTheLeadersWordUntilTheLinksHaveUsedIt) {
  const Pass before = pass_of(go_on(20'000));
  EXPECT_EQ(mark(), 0);
  set_back = 19'000;
  EXPECT_THAT(go_on(4000, before).repeated, testing::SizeIs(1));
  EXPECT_EQ(ring(0).written(), t0 + 20'100);
  go_on(1000);
  EXPECT_EQ(ring(0).written(), t0 + time - set_back);
  EXPECT_EQ(mark(), 0);
}

TEST_F(PassesTest, NoClaimedTimeIsWrittenAgain) {
  run_until(20'000);
  set_back = 19'000;
  while (time < 24'000) {
    keep({at(6400, 6464)});
    run_until(time + 100);
  }
  EXPECT_EQ(ring(0).written(), t0 + 6464);
}

}  // namespace
}  // namespace pluck
