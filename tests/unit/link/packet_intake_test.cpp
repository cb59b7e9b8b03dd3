#include "link/packet_intake.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "link/fragment_limits.h"
#include "readout/link_losses.h"
#include "unit/link/link_datagrams.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr SampleIndex start{1'800'000'000'000};
constexpr int64_t packet_samples = 8;
constexpr PacketSource first_board{0x0a000001, 4000, 1};
constexpr PacketSource restarted_board{0x0a000001, 4001, 1};
constexpr PacketSource cloned_board{0x0a000001, 4000, 2};

/// A sample lasts a millisecond.
struct IntakeTest : testing::Test {
  struct Board {
    PacketSource source;
    LinkId values_of;
    LinkId link{0};
    uint64_t boot = 1;
    bool is_fragmented = false;
    int64_t error = 0;  ///< Of its clock.
  };

  HostTime moment() const { return {rings.config.detector.time_of(next), Instant{(next - start) * 1ms}}; }
  static SampleCount count_of(SampleRange range, uint64_t boot = 1) {
    return {boot, static_cast<uint64_t>(range.begin - start)};
  }

  /// The boards send in turn for that long.
  void play(Duration length, const std::vector<Board>& boards) {
    for (const SampleIndex end = next + length / 1ms; next < end;) {
      const SampleRange range{next, next + packet_samples};
      next = range.end;
      for (const Board& board : boards) {
        const LinkPacket packet{board.link,
                                board.source.board,
                                count_of(range, board.boot),
                                {range.begin + board.error, range.end + board.error}};
        intake->take({link_datagram(rings.config, packet, board.values_of), board.source, SIZE_MAX,
                      board.is_fragmented},
                     moment());
      }
      intake->caught_up(0, moment());
      losses.observe(moment().steady, false);
    }
  }
  /// It also checks that they are the values of link 0.
  std::vector<SampleRange> readable() { return rings.readable(0, {start, next}).ranges; }
  std::vector<std::string> alarms() {
    losses.observe(moment().steady, true);
    std::vector<std::string> raised;
    losses.add_alarms(raised);
    return raised;
  }
  void restart() { intake.emplace(rings.layout, rings.memory, 20ms, moment().steady); }
  void SetUp() override { restart(); }

  static Config long_buffer() {
    Config config = small_detector();
    config.buffer = 60s;
    return config;
  }
  HeapRings rings{long_buffer()};
  SampleIndex next = start;
  std::optional<PacketIntake> intake;
  LinkLosses losses{rings.layout, rings.memory};
  const Board right{first_board, LinkId{0}};
  const Board wrong{cloned_board, LinkId{1}};
};

TEST_F(IntakeTest, ASecondSenderIsKeptOutAndNamedUntilItStops) {
  play(1s, {right, wrong});
  EXPECT_THAT(readable(), ElementsAre(SampleRange{start, next}));
  EXPECT_THAT(alarms(), ElementsAre(HasSubstr("link 0 from 10.0.0.1:4000 (board 2) beside")));
  play(11s, {right});
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST_F(IntakeTest, NeitherAHiccupNorARestartOfTheReceiverHandsTheLinkToTheSecondSender) {
  play(1s, {right, wrong});
  play(800ms, {wrong});
  play(1s, {wrong, right});
  restart();
  play(1s, {wrong, right});
  EXPECT_EQ(readable().size(), 2);
  EXPECT_EQ(losses.reports().links[0].sender, first_board);
}

TEST_F(IntakeTest, AReceiverThatWasHeldUpDoesNotTakeThatForSilence) {
  play(1s, {right});
  const LinkPacket packet{LinkId{0}, cloned_board.board, {}, {next, next + packet_samples}};
  intake->take({link_datagram(rings.config, packet, LinkId{1}), cloned_board},
               {moment().clock + 1min, moment().steady + 1min});
  EXPECT_EQ(rings.ring(0).health().sender.load(), first_board);
}

TEST_F(IntakeTest, ABoardOnANewPortIsTakenUpQuicklyAndIsNoSecondSender) {
  play(1s, {right});
  play(1s, {{restarted_board, LinkId{0}}});
  const std::vector<SampleRange> ranges = readable();
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_LT(ranges[1].begin - ranges[0].end, 300);
  EXPECT_THAT(alarms(), ElementsAre(HasSubstr("to 10.0.0.1:4001"), HasSubstr("lost on link 0")));
}

TEST_F(IntakeTest, ANewSenderMayHaveALowerBootNumber) {
  play(1s, {{first_board, LinkId{0}, LinkId{0}, 9}});
  play(1s, {{restarted_board, LinkId{0}}});
  EXPECT_EQ(readable().back().end, next);
}

TEST_F(IntakeTest, ABoardThatHasSteppedIsNoMoreBelievedFromAnotherPort) {
  play(640ms, {right});
  play(1s, {{.source = first_board, .values_of = LinkId{0}, .error = -300}});
  play(1s, {{.source = restarted_board, .values_of = LinkId{0}, .error = -300}});
  EXPECT_THAT(readable(), ElementsAre(SampleRange{start, start + 640}));
}

TEST_F(IntakeTest, OutdatedPacketsAreRefusedWithTheStepToTake) {
  const std::string of_version_2 = absl::HexStringToBytes(
      "504c4e4b020003000000000001000000010000000000000001000000000000000000000000007ee2ceb5");
  intake->take({std::as_bytes(std::span(of_version_2)), first_board}, moment());
  EXPECT_THAT(alarms(), ElementsAre(HasSubstr("refused on link 0: upgrade the sender to version 3")));
}

TEST_F(IntakeTest, FragmentsAreRefusedFromTheFirstUntilTheHostIsSetUpForThem) {
  const Board fragmenting{.source = first_board, .values_of = LinkId{0}, .is_fragmented = true};
  intake->allow_fragments(false, 45s);
  play(640ms, {fragmenting});
  EXPECT_THAT(readable(), IsEmpty());
  EXPECT_THAT(alarms(), ElementsAre(HasSubstr("net.ipv4.ipfrag_time of 45 s")));
  intake->allow_fragments(true, 1s);
  play(11s, {fragmenting});
  EXPECT_THAT(readable(), ElementsAre(SampleRange{start + 640, next}));
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST(FragmentLimits, AreSafeIfTheyAreThePackagesOrHoldAllOfTheHostsLinks) {
  Config config = small_detector();
  EXPECT_TRUE(FragmentLimits{}.are_safe(config, 0));
  config.detector.sample_period = 100us;
  EXPECT_FALSE(FragmentLimits{}.are_safe(config, 0));
  EXPECT_TRUE((FragmentLimits{.time = 1s}).are_safe(config, 0));
  config.detector.sample_period = 10ns;
  EXPECT_FALSE((FragmentLimits{.bytes = packaged_fragment_bytes}).are_safe(config, 0));
  EXPECT_TRUE((FragmentLimits{packaged_fragment_time, packaged_fragment_bytes}).are_safe(config, 0));
}

TEST_F(IntakeTest, TwoSendersSamplesNeverAdjoin) {
  play(640ms, {right});
  intake->caught_up(0, {moment().clock, moment().steady + 1s});
  play(640ms, {{restarted_board, LinkId{0}}});
  EXPECT_THAT(readable(), ElementsAre(SampleRange{start, start + 640}, SampleRange{start + 704, next}));
}

TEST_F(IntakeTest, SwappedCablesAreNamedByLinkAndSender) {
  play(1s, {{first_board, LinkId{7}, LinkId{7}}, {restarted_board, LinkId{9}, LinkId{9}}});
  EXPECT_THAT(alarms(),
              ElementsAre(HasSubstr("link 7 from 10.0.0.1:4000 (board 1), link 9 from 10.0.0.1:4001")));
}

TEST_F(IntakeTest, PacketsThatTheKernelHasJoinedAreEachJudgedAlone) {
  const SampleRange frame{start, start + frame_samples};
  next = frame.end + 1;
  std::vector<std::byte> joined;
  for (const uint32_t link : {0, 9, 1, 2}) {
    std::ranges::copy(link_datagram(rings.config, {LinkId{link}, 0, {}, frame}, LinkId{link}),
                      std::back_inserter(joined));
  }
  const size_t each = joined.size() / 4;
  joined.pop_back();
  EXPECT_TRUE(intake->take({joined, first_board, each}, moment()));
  for (const uint32_t link : {0, 1, 2}) {
    intake->caught_up(link, {moment().clock, moment().steady + 1s});
    EXPECT_EQ(rings.readable(link, frame).empty(), link == 2);
  }
  EXPECT_THAT(alarms(), ElementsAre(HasSubstr("link 9"), HasSubstr("damaged")));
}

TEST_F(IntakeTest, ALostPacketCostsTheRestOfItsFrameAndNoMore) {
  play(80ms, {right});
  play(8ms, {});
  play(1s, {right});
  EXPECT_THAT(readable(), ElementsAre(SampleRange{start, start + 80}, SampleRange{start + 128, next}));
  EXPECT_THAT(alarms(), ElementsAre("48 samples lost on link 0"));
}

}  // namespace
}  // namespace pluck
