// What a readout node says of a link whose time is not believed, and what an operator can do about it.
#include <gmock/gmock.h>

#include "unit/readout/readout_rig.h"
#include "unit/ring/paced_board.h"

namespace pluck {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

struct LinkDoubts : testing::Test, ReadoutRig {
  LinkDoubts() : ReadoutRig(real_links(4s)) {
    silent = {0};
    play(1000);
  }

  void play(int64_t length) {
    for (const int64_t end = time + length; time < end;) {
      run_until(time + PacedBoard::piece);
      board.booted -= miscount;
      board.run_until(time - board.delay);
      deliver(AskLinkTroubles{});
    }
  }
  std::string alarms() { return fmt::format("{}", fmt::join(ask<Report>(AskReport{}).alarms, "\n")); }
  bool flows() { return ring(0).written() == t0 + time + board.error; }

  PacedBoard board{*this};
  int64_t miscount = 0;
};

TEST_F(LinkDoubts, ALastingStepIsNamedWithTheCommandThatEndsIt) {
  board.error = 48;
  play(2000);
  EXPECT_THAT(alarms(), AllOf(HasSubstr("the clock of link 0 is 0.05 s ahead of the host's after a step"),
                              HasSubstr("`pluck trust --link 0`"), Not(HasSubstr("no data")),
                              Not(HasSubstr("clock_offset_s"))));
  EXPECT_EQ(ask<LinkTroubles>(AskLinkTroubles{}).links.at(0).trouble, LinkTrouble::clock_ahead);
  EXPECT_EQ(fetch(on_link(0, 1500, 1600)), Gaps{gap(0, 1500, 1600, GapReason::not_arrived)});
  EXPECT_TRUE(deliver(TrustLink{LinkId{0}}));
  play(400);
  EXPECT_TRUE(flows());
  EXPECT_THAT(alarms(), Not(HasSubstr("the clock of")));
}

TEST_F(LinkDoubts, TrustIsNotAdvisedWhereItCannotHelp) {
  board.error = 37'000;
  play(2000);
  EXPECT_THAT(alarms(), AllOf(HasSubstr("37.0 s ahead"), Not(HasSubstr("pluck trust"))));
  board.reboot();
  play(1000);
  EXPECT_THAT(alarms(), AllOf(HasSubstr("clock_offset_s = 37"), Not(HasSubstr("pluck trust"))));
}

TEST_F(LinkDoubts, ACountThatHasGoneBackIsNamed) {
  board.boot = 0;
  play(2000);
  EXPECT_THAT(alarms(), AllOf(HasSubstr("the count of link 0 has gone back"), HasSubstr("pluck trust")));
  deliver(TrustLink{LinkId{0}});
  play(400);
  EXPECT_TRUE(flows());
}

TEST_F(LinkDoubts, ACountOfSomethingOtherThanSamplesIsNamed) {
  board.reboot();
  miscount = 1;
  play(3000);
  EXPECT_THAT(alarms(), HasSubstr("the timestamps of link 0 do not keep step with the count"));
}

TEST_F(LinkDoubts, AReplayBlamesNoClock) {
  play(3000);
  board.sent = 1000;
  board.delay = 3000;
  play(2000);
  EXPECT_THAT(alarms(), AllOf(HasSubstr("no data"), Not(HasSubstr("clock"))));
}

TEST(LaggingLink, RecordedTimesThatItBringsToNewRingsCountAsRepeated) {
  ReadoutRig rig(real_links());
  rig.silent = {0};
  rig.layout.is_open.in(rig.memory).front() = 0;
  const auto repeated = [&](SampleRange recorded) {
    Keep keep = rig.next_keep({});
    keep.recorded.times.add(
        {rig.config.detector.time_of(recorded.begin), rig.config.detector.time_of(recorded.end)});
    return rig.ask<Kept>(keep).repeated;
  };
  rig.run_until(500);
  EXPECT_THAT(repeated(at(-9000, -3000)), testing::IsEmpty());
  rig.write(0, at(-5000, -4990), rig.config.detector.time_of(t0 + 500));
  EXPECT_THAT(repeated(at(-9000, -3000)), testing::ElementsAre(at(-5000, -3000)));
  EXPECT_THAT(repeated(at(-9000, -1000)), testing::ElementsAre(at(-5000, -3000))) << "the rest is their own";
}

TEST_F(LinkDoubts, OnlyItsOwnLinksCanBeTrusted) {
  EXPECT_FALSE(deliver(TrustLink{LinkId{4}}));
}

}  // namespace
}  // namespace pluck
