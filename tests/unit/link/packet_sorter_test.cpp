#include "link/packet_sorter.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

using Frames = std::vector<int64_t>;

constexpr Duration patience = 100ms;
constexpr Duration long_silence = 1s;
constexpr FrameIndex start{28'000'000'000};

struct SorterTest : testing::Test {
  void add(SampleRange range) { sorter.add(range, true_samples(rings.config, LinkId{0}, range), moment); }
  void add(int64_t frame) { add(samples_of(start + frame)); }
  void pass(Duration time) {
    moment.now += time;
    sorter.expire(moment);
  }
  /// Those of the 20 frames from `from` that are in the ring.
  Frames readable(int64_t from = 0) {
    Frames frames;
    for (int64_t frame = from; frame < from + 20; ++frame) {
      if (!rings.readable(0, samples_of(start + frame)).empty()) {
        frames.push_back(frame);
      }
    }
    return frames;
  }
  void set_clock(int64_t frame) {
    moment.clock = rings.config.detector.time_of(samples_of(start + frame).end);
  }
  uint64_t frames(LinkCount count) { return sorter.health()[count].value() / frame_samples; }

  /// Leaves frame 0 written and nothing held.
  void SetUp() override {
    set_clock(21);
    add(0);
    pass(long_silence);
  }

  HeapRings rings;
  PacketSorter sorter{rings.layout, rings.memory, 0, patience};
  Moment moment;
};

TEST_F(SorterTest, AnyOrderWithRepeatsGivesAllFramesOnceTheLinkGoesOn) {
  Frames all(20);
  std::iota(all.begin(), all.end(), 0);
  Frames sent = all;
  sent.insert(sent.end(), all.begin(), all.end());
  std::ranges::shuffle(sent, std::mt19937(1));
  for (const int64_t frame : sent) {
    add(frame);
  }
  add(20);
  add(21);
  EXPECT_EQ(readable(), all);
  EXPECT_EQ(frames(LinkCount::samples_repeated), 21);
  EXPECT_EQ(frames(LinkCount::samples_written), 22);
}

TEST_F(SorterTest, EachHoleIsWaitedForOnceAndThenStays) {
  add(2);
  pass(patience - 1ns);
  add(5);
  add(6);
  EXPECT_EQ(readable(), (Frames{0}));
  pass(1ns);
  add(1);
  add(3);
  EXPECT_EQ(readable(), (Frames{0, 2, 3}));
  pass(patience);
  EXPECT_EQ(readable(), (Frames{0, 2, 3, 5, 6}));
  EXPECT_EQ(frames(LinkCount::samples_lost), 2);
  EXPECT_EQ(frames(LinkCount::samples_late), 1);
}

TEST_F(SorterTest, ALinksLastPacketIsKeptAlsoAfterAHole) {
  add(2);
  pass(long_silence);
  EXPECT_EQ(readable(), (Frames{0, 2}));
}

TEST_F(SorterTest, ALonePacketFromTheFutureIsNeverBelieved) {
  add(22);
  pass(long_silence);
  add(1);
  EXPECT_EQ(readable(5), Frames{});
  EXPECT_EQ(readable(), (Frames{0, 1}));
  EXPECT_EQ(frames(LinkCount::samples_misstamped), 1);
}

TEST_F(SorterTest, AHoleIsGivenUpWhenNoMoreCanBeHeld) {
  set_clock(10'000);
  for (int64_t frame = 2; frame < 2'000; ++frame) {
    add(frame);
  }
  EXPECT_EQ(readable(1'997), (Frames{1'997, 1'998, 1'999}));
  EXPECT_EQ(frames(LinkCount::samples_lost), 1);
}

TEST_F(SorterTest, AWildTimestampDisturbsNothing) {
  add(1'000'000);
  add(1);
  EXPECT_EQ(readable(), (Frames{0, 1}));
  EXPECT_EQ(frames(LinkCount::samples_early), 1);
}

TEST_F(SorterTest, ItReturnsWithTheHostsClock) {
  set_clock(10'000);
  add(10'000);
  pass(long_silence);
  set_clock(20);
  add(4);
  pass(64ms);
  add(5);
  pass(long_silence);
  EXPECT_EQ(readable(1), (Frames{5}));
}

TEST_F(SorterTest, OverlappingPacketsOfAnyLengthGiveEachSampleOnce) {
  const SampleIndex first = samples_of(start + 1).begin;
  for (const Range<int64_t> part :
       {Range<int64_t>{30, 41}, {50, 60}, {20, 100}, {0, 11}, {5, 25}, {100, 130}}) {
    add({first + part.begin, first + part.end});
  }
  pass(long_silence);
  EXPECT_EQ(rings.readable(0, {first, first + 200}).ranges, (std::vector<SampleRange>{{first, first + 130}}));
}

TEST_F(SorterTest, ARepeatWithOtherValuesIsToldFromATrueOne) {
  add(0);
  sorter.add(samples_of(start), true_samples(rings.config, LinkId{1}, samples_of(start)), moment);
  EXPECT_EQ(frames(LinkCount::samples_repeated), 2);
  EXPECT_EQ(frames(LinkCount::samples_misstamped), 1);
}

/// A link in real time, with a packet each millisecond, of which some get a wrong timestamp.
struct Misstamping {
  int64_t shift = 0;  ///< In packets.
  int64_t burst = 1;
  bool place_is_lost = false;  ///< Whether the true packets for the stamped place never come.
  bool sender_pauses = false;

  int64_t wrong = 150;
  int64_t packets = 400;
  Duration lag{};  ///< Of the link behind its host.

  /// Reading them also checks every value.
  int64_t frames_missing() const {
    Config config = small_detector();
    config.detector.sample_period = Duration{1ms} / frame_samples;
    config.buffer = 4s;
    HeapRings rings(config);
    PacketSorter sorter(rings.layout, rings.memory, 0, 20ms);
    const FrameIndex first = start + 1'000'000'000'000;
    const Range<int64_t> wrong_ones{wrong, wrong + burst};
    for (int64_t packet = 0; packet < packets; ++packet) {
      const int64_t tick = packet + (sender_pauses && packet >= wrong_ones.end ? 150 : 0);
      const Moment moment{Instant{tick * 1ms}, config.detector.time_of(samples_of(first + tick).end) + lag};
      sorter.expire(moment);
      if (!place_is_lost || !wrong_ones.contains(packet - shift)) {
        sorter.add(samples_of(first + packet + (wrong_ones.contains(packet) ? shift : 0)),
                   true_samples(config, LinkId{0}, samples_of(first + packet)), moment);
      }
    }
    sorter.expire({never, config.detector.time_of(samples_of(first + packets).end) + lag + long_silence});
    EXPECT_TRUE(rings.readable(0, {samples_of(first + packets).begin, samples_of(first + packets + 200).end})
                    .empty());
    int64_t missing = 0;
    for (int64_t packet = 0; packet < packets; ++packet) {
      missing += rings.readable(0, samples_of(first + packet)).empty() ? 1 : 0;
    }
    return missing;
  }
};

TEST(Misstamping, OnePacketCostsItsOwnSamplesHoweverFarItIsOut) {
  for (int64_t shift = -120; shift <= 120; ++shift) {
    // One that is stamped as its successor cannot be told from it, so both go.
    const int64_t cost = shift == 0 ? 0 : shift == 1 ? 2 : 1;
    EXPECT_EQ((Misstamping{shift}).frames_missing(), cost) << shift;
    EXPECT_EQ((Misstamping{.shift = shift, .sender_pauses = true}).frames_missing(), cost) << shift;
  }
}

TEST(Misstamping, ABurstCostsItsOwnSamples) {
  for (int64_t shift = 10; shift <= 95; ++shift) {
    EXPECT_EQ((Misstamping{shift, 5}).frames_missing(), 5) << shift;
  }
}

TEST(Misstamping, ItDoesNotStandInForAPacketThatIsLost) {
  for (int64_t shift = 30; shift <= 95; ++shift) {
    EXPECT_EQ((Misstamping{.shift = shift, .place_is_lost = true}).frames_missing(), 2) << shift;
  }
}

TEST(Misstamping, ItDoesNotStandInForALostPacketThatItCouldHaveOvertaken) {
  for (int64_t shift = 4; shift < 30; ++shift) {
    EXPECT_EQ((Misstamping{.shift = shift, .place_is_lost = true}).frames_missing(), 2) << shift;
  }
}

TEST(Misstamping, AClockThatIsWrongForLongCostsOnlyTheSamplesOfThatTime) {
  for (const int64_t shift : {-300, -90, -20, -4, 4, 10, 50, 95}) {
    for (const int64_t burst : {30, 120, 900}) {
      const Misstamping link{.shift = shift, .burst = burst, .wrong = 400, .packets = 1500};
      EXPECT_EQ(link.frames_missing(), burst) << shift << " for " << burst;
    }
  }
}

TEST(Misstamping, ALaggingLinksLastPacketIsNotBelievedIfItLeaps) {
  for (const int64_t shift : {4, 20, 150}) {
    EXPECT_EQ((Misstamping{.shift = shift, .wrong = 399, .lag = 500ms}).frames_missing(), 1) << shift;
  }
}

/// A link with true values and a packet each millisecond, whose packets arrive as a test says.
struct PacedLink {
  static Config detector() {
    Config config = small_detector();
    config.detector.sample_period = Duration{1ms} / frame_samples;
    config.buffer = 4s;
    config.links.source = LinkSettings::Source::udp;
    return config;
  }
  SampleRange packets(Range<int64_t> numbers) const {
    return {samples_of(first + numbers.begin).begin, samples_of(first + numbers.end).begin};
  }
  /// Reading them also checks every value.
  SampleSet readable() { return rings.readable(0, packets({0, 2000})); }
  void send_stamped(Range<int64_t> numbers, int64_t shift) { send(numbers, 0ms, 0ms, shift); }
  void send(Range<int64_t> numbers, Duration lead, Duration queued = {}, int64_t shift = 0) {
    for (int64_t packet = numbers.begin; packet < numbers.end; ++packet) {
      const SampleRange range = samples_of(first + packet);
      now = std::max(now, Instant{packet * 1ms - lead + queued + 10s});
      sorter.expire({now, clock()});
      sorter.add(samples_of(first + packet + shift), true_samples(rings.config, LinkId{0}, range),
                 {now, clock(), queued});
    }
  }
  void restart() {
    std::destroy_at(&sorter);
    std::construct_at(&sorter, rings.layout, rings.memory, 0, 20ms);
  }
  /// Other values, at once.
  void send_rival(Range<int64_t> numbers) {
    for (int64_t packet = numbers.begin; packet < numbers.end; ++packet) {
      const SampleRange range = samples_of(first + packet);
      sorter.add(range, true_samples(rings.config, LinkId{1}, range), {now, clock()});
    }
  }
  DetectorTime clock() const {
    return rings.config.detector.time_of(samples_of(first).end) + (now - Instant{10s});
  }
  uint64_t frames_written() { return sorter.health()[LinkCount::samples_written].value() / frame_samples; }

  const FrameIndex first = start + 1'000'000'000'000;
  HeapRings rings{detector()};
  PacketSorter sorter{rings.layout, rings.memory, 0, 20ms};
  Instant now;
};
struct PacedLinkTest : testing::Test, PacedLink {};

TEST_F(PacedLinkTest, ALeadingLinkLosesNoMoreThanTheNetworkDoes) {
  send({0, 400}, 60ms);
  send({400, 500}, 60ms, 200ms);
  send({750, 900}, 60ms);
  send({950, 1000}, 60ms);
  EXPECT_EQ(frames_written(), 700);
}

TEST_F(PacedLinkTest, ALaggingLinkMayDropItsBacklog) {
  send({0, 400}, -500ms);
  send({900, 1000}, 0ms);
  EXPECT_EQ(frames_written(), 500);
}

TEST_F(PacedLinkTest, ADelayCoversNoLeapOfALeadingLinkBeyondAnyReordering) {
  send({0, 400}, 20ms);
  send({400, 3400}, -10ms);
  send({3400, 3500}, -10ms, 0ms, 26);
  send({3500, 3900}, -10ms);
  EXPECT_EQ(rings.readable(0, packets({3300, 3900})),
            (SampleSet{{packets({3300, 3400}), packets({3500, 3900})}}));
}

TEST_F(PacedLinkTest, AStrayCopyDoesNotStandInForALostPacket) {
  send({0, 400}, 0ms);
  send_stamped({399, 400}, 7);
  send({400, 406}, 0ms);
  send({407, 500}, 0ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 406}), packets({407, 500})}}));
}

TEST_F(PacedLinkTest, ASwappedStrayOfALeadingLinkDoesNotStandInForALostPacket) {
  send({0, 400}, 10ms);
  send({401, 402}, 10ms, 0ms, 7);
  send({400, 401}, 10ms);
  send({402, 408}, 10ms);
  send({409, 500}, 10ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 401}), packets({402, 408}), packets({409, 500})}}));
}

TEST(PacedLink, TwoPacketsMayChangePlacesJustAfterALoss) {
  for (const Duration lead : {0ms, 10ms}) {
    PacedLink link;
    link.send({0, 397}, lead);
    link.send({398, 400}, lead);
    link.send({413, 414}, lead + 13ms);
    link.send({401, 413}, lead);
    link.send({400, 401}, lead - 13ms);
    link.send({414, 500}, lead);
    EXPECT_EQ(link.readable(), (SampleSet{{link.packets({0, 397}), link.packets({398, 500})}}));
    EXPECT_EQ(link.sorter.health()[LinkCount::samples_misstamped].value(), 0);
  }
}

TEST_F(PacedLinkTest, AStrayDoesNotStandInThoughTheDuePacketComesInItsTurn) {
  send({0, 400}, 0ms);
  send({401, 402}, 0ms, 0ms, 7);
  send({402, 408}, 0ms);
  send({400, 401}, -8ms);
  send({409, 500}, 0ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 401}), packets({402, 408}), packets({409, 500})}}));
}

TEST_F(PacedLinkTest, APacketThatCameBeforeItsTimeDoesNotKeepOutItsRepeat) {
  send({0, 400}, 0ms);
  send({413, 414}, 14ms);
  send({400, 500}, 0ms);
  EXPECT_EQ(readable(), SampleSet{{packets({0, 500})}});
}

TEST_F(PacedLinkTest, StraysNowAndThenDoNotKeepANewTimeFromBeingBelieved) {
  send({0, 400}, 0ms);
  for (int64_t packet = 410; packet < 2010; packet += 100) {
    send({packet, packet + 99}, 10ms);
    send({packet + 99, packet + 100}, 10ms, 0ms, 80);
  }
  EXPECT_TRUE(readable().contains(packets({1550, 1551}).begin));
}

TEST_F(PacedLinkTest, BoardsThatAgreeInTheStartOfEachFrameAreNotMixed) {
  send({0, 400}, 0ms);
  for (int64_t packet = 400; packet < 800; ++packet) {
    const SampleRange range = packets({packet, packet + 1});
    std::vector<std::byte> rival = true_samples(rings.config, LinkId{0}, range);
    rival.back() ^= std::byte{1};
    const bool rival_is_first = packet > 410 && packet % 2 == 0;
    send(rival_is_first ? Range<int64_t>{} : Range{packet, packet + 1}, 0ms);
    sorter.add(range, rival, {now, clock()});
    send(rival_is_first ? Range{packet, packet + 1} : Range<int64_t>{}, 0ms);
  }
  EXPECT_LE(frames_written(), 410);
}

/// The packets that land in the second hole cannot be told from those that it lacks.
TEST(OpenHoles, AStepBackIntoOneReplacesNoTruePacket) {
  for (int64_t lost = 1; lost <= 6; ++lost) {
    for (int64_t after = 4; after <= 10; ++after) {
      PacedLink link;
      const int64_t step = 403 + lost + after;
      link.send({0, 400}, 0ms);
      link.send({401, 403}, 0ms);
      link.send({403 + lost, step}, 0ms);
      link.send_stamped({step, step + 300}, -lost - after);
      link.send({step + 300, 900}, 0ms);
      EXPECT_EQ(link.rings.readable(0, link.packets({403 + lost, 900})),
                (SampleSet{{link.packets({403 + lost, step}), link.packets({step + 300, 900})}}))
          << lost << " lost, and " << after << " after them";
    }
  }
}

TEST(OpenHoles, AStepBackOverTwoIsNotBelieved) {
  for (const Duration lead : {-10ms, 0ms, 10ms}) {
    PacedLink link;
    link.send({0, 394}, lead);
    link.send({395, 396}, lead);
    link.send({397, 400}, lead);
    link.send({400, 700}, lead, 0ms, -4);
    link.send({700, 900}, lead);
    const SampleSet kept = link.rings.readable(0, link.packets({397, 900}));
    EXPECT_EQ(kept - SampleSet{{link.packets({397, 400})}}, SampleSet{{link.packets({700, 900})}});
  }
}

TEST(ReorderingPath, ALeadingLinkMayStartOnOne) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    std::multimap<Duration, int64_t> arrivals;
    for (int64_t packet = 0; packet < 2000; ++packet) {
      arrivals.emplace(packet * 1ms + Duration{random() % 10'000'000}, packet);
    }
    PacedLink link;
    for (const auto& [at, packet] : arrivals) {
      link.send({packet, packet + 1}, 25ms - (at - packet * 1ms));
    }
    EXPECT_GT(length_of(link.rings.readable(0, link.packets({100, 1900}))), 1700 * frame_samples) << seed;
  }
}

TEST(ReorderingPath, ASlightlyLeadingLinkThatSendsBurstsMayStartOnOne) {
  constexpr int64_t burst = 8;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    std::multimap<Duration, int64_t> arrivals;
    for (int64_t packet = 0; packet < 2000; ++packet) {
      arrivals.emplace((packet / burst * burst + burst - 1) * 1ms + Duration{random() % 12'000'000}, packet);
    }
    PacedLink link;
    for (const auto& [at, packet] : arrivals) {
      link.send({packet, packet + 1}, 6ms - (at - packet * 1ms));
    }
    EXPECT_GT(length_of(link.rings.readable(0, link.packets({100, 1900}))), 1700 * frame_samples) << seed;
  }
}

TEST(ReorderingPath, TheEndOfADelayCostsNothing) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    std::multimap<Duration, int64_t> arrivals;
    for (int64_t packet = 0; packet < 5000; ++packet) {
      const Duration delay = std::clamp<Duration>(std::min(packet - 1000, 4000 - packet) * 500us, 0ms, 30ms);
      const Duration jitter{random() % 3 == 0 ? random() % 8'000'000 : 0};
      arrivals.emplace(packet * 1ms + delay + jitter, packet);
    }
    PacedLink link;
    for (const auto& [at, packet] : arrivals) {
      link.send({packet, packet + 1}, 20ms - (at - packet * 1ms));
    }
    EXPECT_EQ(link.rings.readable(0, link.packets({2000, 4900})), SampleSet{{link.packets({2000, 4900})}})
        << seed;
  }
}

TEST(ReorderingPath, AClocksReturnIsBelieved) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    std::multimap<Duration, int64_t> arrivals;
    for (int64_t packet = 400; packet < 1000; ++packet) {
      arrivals.emplace(packet * 1ms + Duration{random() % 3 == 0 ? random() % 4'000'000 : 0}, packet);
    }
    PacedLink link;
    link.send({0, 400}, 0ms);
    for (const auto& [at, packet] : arrivals) {
      link.send({packet, packet + 1}, packet * 1ms - at, 0ms, packet < 450 ? 60 : 0);
    }
    EXPECT_EQ(link.rings.readable(0, link.packets({400, 450})), SampleSet{}) << seed;
    EXPECT_EQ(link.rings.readable(0, link.packets({650, 950})), SampleSet{{link.packets({650, 950})}})
        << seed;
  }
}

TEST(ReorderingPath, CopiesDoNotKeepANewTimeFromBeingBelieved) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    std::multimap<Duration, int64_t> arrivals;
    for (int64_t packet = 400; packet < 2000; ++packet) {
      const Duration at = packet * 1ms + Duration{random() % 3 == 0 ? random() % 2'500'000 : 0};
      arrivals.emplace(at, packet + 50);
      arrivals.emplace(at + Duration{random() % 12'000'000}, packet + 50);
    }
    PacedLink link;
    link.send({0, 400}, 0ms);
    for (const auto& [at, packet] : arrivals) {
      link.send({packet, packet + 1}, packet * 1ms - at);
    }
    EXPECT_EQ(link.rings.readable(0, link.packets({1700, 2000})), SampleSet{{link.packets({1700, 2000})}})
        << seed;
  }
}

TEST(ReorderingPath, CopiesAcrossAStepBackAreNoSecondBoard) {
  constexpr int64_t copied_after = 40;
  PacedLink link;
  const auto send = [&](int64_t packet) { link.send_stamped({packet, packet + 1}, packet < 400 ? 0 : -30); };
  for (int64_t packet = 0; packet < 1800; ++packet) {
    send(packet);
    send(std::max<int64_t>(packet - copied_after, 0));
  }
  EXPECT_FALSE(link.rings.ring(0).has(link.packets({400, 401}).begin));
  EXPECT_FALSE(link.rings.ring(0).has(link.packets({1350, 1351}).begin));
  EXPECT_TRUE(link.rings.ring(0).has(link.packets({1450, 1451}).begin));
}

TEST(ReorderingPath, StragglersBehindABacklogCostNothing) {
  for (const int64_t stragglers : {2, 3, 10}) {
    for (const int64_t first : {400, 450}) {
      PacedLink link;
      link.send({0, 400}, 0ms);
      link.now += 200ms;
      link.send({400, first}, 0ms);
      link.send({first + stragglers, 603}, 0ms);
      link.send({first, first + stragglers}, 0ms);
      link.send({603, 700}, 0ms);
      EXPECT_EQ(link.readable(), SampleSet{{link.packets({0, 700})}}) << stragglers << " from " << first;
    }
  }
}

TEST_F(PacedLinkTest, ANearStrayDoesNotTakeADelayedTruePacketWithIt) {
  send({0, 400}, 0ms);
  send_stamped({400, 401}, 3);
  send({401, 500}, -2ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 400}), packets({401, 500})}}));
}

TEST_F(PacedLinkTest, LateCopiesOfDroppedPacketsAreNoReturn) {
  send({0, 400}, 0ms);
  send_stamped({400, 500}, 15);
  send_stamped({475, 495}, 15);
  send_stamped({500, 700}, 15);
  send({700, 900}, 0ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 400}), packets({700, 900})}}));
}

TEST_F(PacedLinkTest, AClockThatStaysAheadIsBelievedAfterASecond) {
  send({0, 400}, 0ms);
  send({450, 2000}, 50ms);
  EXPECT_NEAR(frames_written(), 400 + 550, 5);
}

TEST(BurstingLink, LossesAfterAStepBeginNoFurtherProbation) {
  constexpr int64_t burst = 8;
  constexpr int64_t step = 30;
  for (int64_t stepped = 400; stepped < 400 + burst; ++stepped) {
    PacedLink link;
    for (int64_t packet = 0; packet < 2000; ++packet) {
      // The last packet of a burst is lost now and then.
      if (packet < 1500 || packet % (10 * burst) != burst - 1) {
        const int64_t sent = packet + (packet >= stepped ? step : 0);
        link.send({sent, sent + 1}, (sent - (packet / burst + 1) * burst + 1) * 1ms);
      }
    }
    EXPECT_GT(length_of(link.rings.readable(0, link.packets({1500, 2000}))), 490 * frame_samples) << stepped;
  }
}

TEST_F(PacedLinkTest, FalseRepeatsNowAndThenCostNothing) {
  send({0, 400}, 0ms);
  for (int64_t packet = 400; packet < 600; packet += 10) {
    send({packet, packet + 10}, 0ms);
    send_rival({packet + 9, packet + 10});
  }
  EXPECT_EQ(frames_written(), 600);
}

TEST(TwoBoards, NeitherIsWrittenUntilOneHasBeenAloneForASecond) {
  for (const int64_t batch : {1, 2, 10}) {
    PacedLink link;
    link.send({0, 400}, 0ms);
    for (int64_t turn = 0; turn < 400 / batch; ++turn) {
      const Range<int64_t> numbers{400 + turn * batch, 400 + (turn + 1) * batch};
      const bool rival_is_first = turn > 4 && turn % 2 == 0;
      link.send_rival(rival_is_first ? numbers : Range<int64_t>{});
      link.send(numbers, 0ms);
      link.send_rival(rival_is_first ? Range<int64_t>{} : numbers);
    }
    link.send({800, 2000}, 0ms);
    EXPECT_EQ(link.readable() - SampleSet{{link.packets({400, 400 + 5 * batch})}},
              (SampleSet{{link.packets({0, 400}), link.packets({1799, 2000})}}))
        << batch;
  }
}

TEST_F(PacedLinkTest, NoLossOrSwapEndsTheDoubtOfAClockThatWentBack) {
  send({0, 400}, 0ms);
  send_stamped({400, 700}, -200);
  send_stamped({703, 750}, -200);
  send_stamped({751, 759}, -200);
  send_stamped({750, 751}, -200);
  send_stamped({759, 800}, -200);
  send_stamped({950, 1200}, -200);
  send({1200, 1300}, 0ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 400}), packets({1200, 1300})}}));
}

/// The link has been 60 ms late for seconds. Its queue drains at four times its pace, from packet 3030 on.
void send_as_a_delay_ends(PacedLink& link, Range<int64_t> wrong, int64_t shift, int64_t copied_at = -1) {
  for (int64_t packet = 0; packet < 3600; ++packet) {
    const Duration delay = std::clamp<Duration>((3110 - packet) * 750us, 0ms, 60ms);
    link.send({packet, packet + 1}, -delay, 0ms, wrong.contains(packet) ? shift : 0);
    if (packet == copied_at) {
      link.send({packet - 100, packet - 99}, 0ms);
    }
  }
}

TEST(DelayedLink, TheEndOfTheDelayIsNoReturnOfAClockThatWentBack) {
  for (const int64_t step : {4, 5, 8, 25, 60}) {
    for (const int64_t begin : {2900, 3000, 3025, 3040}) {
      PacedLink link;
      send_as_a_delay_ends(link, {begin, 3600}, -step);
      EXPECT_EQ(link.rings.readable(0, link.packets({begin, 3600})), SampleSet{}) << step << " " << begin;
    }
  }
}

TEST(DelayedLink, NoLostPacketsUndoAStepBack) {
  for (const int64_t step : {8, 25, 60}) {
    for (const int64_t every : {7, 20, 300}) {
      PacedLink link;
      for (int64_t packet = 0; packet < 3600; ++packet) {
        const Duration delay = std::clamp<Duration>((3110 - packet) * 750us, 0ms, 60ms);
        if (packet < 3000 || packet % every != 0) {
          link.send({packet, packet + 1}, -delay, 0ms, packet >= 2900 ? -step : 0);
        }
      }
      EXPECT_EQ(link.rings.readable(0, link.packets({2900, 3600})), SampleSet{}) << step << " " << every;
    }
  }
}

TEST(DelayedLink, ADelayedPaceIsNoReturn) {
  for (const bool steps_again : {false, true}) {
    PacedLink link;
    for (int64_t packet = 0; packet < 5000; ++packet) {
      const Duration delay = packet < 400 ? 0ms : std::clamp<Duration>((3110 - packet) * 750us, 0ms, 60ms);
      const bool is_wrong = packet >= 2900 && packet < 3800 && !(steps_again && packet / 100 == 33);
      const bool is_lost = !steps_again && packet >= 3200 && packet < 3500 && packet % 50 < 10;
      if (!is_lost) {
        link.send({packet, packet + 1}, -delay, 0ms, is_wrong ? -60 : 0);
      }
    }
    const SampleSet true_ones = steps_again ? SampleSet{{link.packets({3300, 3400})}} : SampleSet{};
    EXPECT_EQ(link.rings.readable(0, link.packets({2900, 3800})) - true_ones, SampleSet{}) << steps_again;
    EXPECT_EQ(link.rings.readable(0, link.packets({4850, 4950})), SampleSet{{link.packets({4850, 4950})}});
  }
}

/// Bug 365, which is open. The link is delayed from its first packet, and the wrong samples are expected.
TEST(DelayedLink, ASecondStepUnderAnUnknownDelayIsStillBelieved) {
  PacedLink link;
  for (int64_t packet = 0; packet < 3800; ++packet) {
    const Duration delay = std::clamp<Duration>((3110 - packet) * 750us, 0ms, 60ms);
    link.send({packet, packet + 1}, -delay, 0ms, packet >= 2900 && packet / 100 != 33 ? -60 : 0);
  }
  EXPECT_TRUE(link.rings.ring(0).has(link.packets({3600, 3601}).begin));
}

TEST(DelayedLink, AClockReturnsAtThePaceFromBeforeTheDelay) {
  PacedLink link;
  for (int64_t packet = 0; packet < 5000; ++packet) {
    const bool is_wrong = packet >= 2800 && packet % 700 < 10;
    link.send({packet, packet + 1}, packet >= 400 && packet < 3000 ? -5ms : 0ms, 0ms, is_wrong ? -60 : 0);
  }
  EXPECT_EQ(link.rings.readable(0, link.packets({3600, 4100})), SampleSet{{link.packets({3600, 4100})}});
}

TEST(DelayedLink, AnOvershootThatTheDelayCoversIsNoReturn) {
  PacedLink link;
  for (int64_t packet = 0; packet < 3500; ++packet) {
    const int64_t shift = packet < 2900 ? -60 : 30;
    link.send({packet, packet + 1}, packet < 400 ? 0ms : -30ms, 0ms, packet < 2800 ? 0 : shift);
  }
  EXPECT_EQ(link.rings.readable(0, link.packets({2800, 3600})), SampleSet{});
}

TEST(DelayedLink, ShortLivedProcessesAreBelievedAfterAStepBack) {
  PacedLink link;
  link.send({0, 400}, 0ms);
  link.send_stamped({400, 410}, -60);
  for (int64_t packet = 410; packet < 1910; packet += 500) {
    link.restart();
    link.send({packet, packet + 500}, 0ms);
  }
  EXPECT_EQ(link.rings.readable(0, link.packets({1000, 1400})), SampleSet{{link.packets({1000, 1400})}});
}

TEST(DelayedLink, ANewProcessRemembersAStepBackThroughASilence) {
  PacedLink link;
  for (int64_t packet = 0; packet < 3600; ++packet) {
    if (packet == 1950) {
      link.restart();
    }
    const Duration delay = std::clamp<Duration>((3110 - packet) * 750us, 0ms, 60ms);
    if (packet < 2000 || packet >= 2900) {
      link.send({packet, packet + 1}, -delay, 0ms, packet >= 1900 ? -60 : 0);
    }
  }
  EXPECT_EQ(link.rings.readable(0, link.packets({1900, 3600})), SampleSet{});
}

TEST(DelayedLink, ANewProcessRemembersAStepBack) {
  PacedLink link;
  for (int64_t packet = 0; packet < 5000; ++packet) {
    if (packet == 3300) {
      link.restart();
    }
    const Duration delay = std::clamp<Duration>((3110 - packet) * 750us, 0ms, 60ms);
    link.send({packet, packet + 1}, -delay, 0ms, packet >= 2900 && packet < 3800 ? -60 : 0);
  }
  EXPECT_EQ(link.rings.readable(0, link.packets({2900, 3800})), SampleSet{});
  EXPECT_EQ(link.rings.readable(0, link.packets({4850, 4950})), SampleSet{{link.packets({4850, 4950})}});
}

TEST(DelayedLink, NoLateCopyUndoesAStepBack) {
  for (const int64_t copied_at : {2899, 2950}) {
    PacedLink link;
    send_as_a_delay_ends(link, {2900, 3600}, -25, copied_at);
    EXPECT_EQ(link.rings.readable(0, link.packets({2900, 3600})), SampleSet{}) << copied_at;
  }
}

/// Bug 346, which is open. The loss is expected.
TEST_F(PacedLinkTest, ABriefLeapInAStallStillCostsASecond) {
  for (int64_t packet = 0; packet < 1500; ++packet) {
    const Duration delay = packet < 400 ? 0ms : std::max<Duration>(120ms - (packet - 400) * 750us, 0ms);
    send({packet, packet + 1}, -delay, 0ms, packet >= 410 && packet < 430 ? 60 : 0);
  }
  EXPECT_EQ(rings.readable(0, packets({700, 1400})), SampleSet{});
}

/// Bug 358, which is open. The loss is expected.
TEST_F(PacedLinkTest, ASwapAtASmallLeapsReturnStillCostsASecond) {
  send({0, 400}, 0ms);
  send_stamped({400, 420}, 5);
  send({421, 422}, 1ms);
  send({420, 421}, -1ms);
  send({422, 1600}, 0ms);
  EXPECT_EQ(rings.readable(0, packets({450, 1400})), SampleSet{});
}

TEST_F(PacedLinkTest, AClockMayReturnDuringAShortDelay) {
  send({0, 400}, 0ms);
  send_stamped({400, 500}, -30);
  now += 20ms;
  send({500, 700}, 0ms);
  EXPECT_EQ(rings.readable(0, packets({550, 700})), SampleSet{{packets({550, 700})}});
}

TEST_F(PacedLinkTest, NoStragglerEndsTheDoubtOfAClockThatWentAhead) {
  send({0, 400}, 0ms);
  send_stamped({400, 450}, 10);
  send_stamped({452, 470}, 10);
  send_stamped({450, 452}, 10);
  send_stamped({470, 600}, 10);
  send({600, 700}, 0ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 400}), packets({600, 700})}}));
}

TEST_F(PacedLinkTest, AClockThatStaysBackLeavesAGapBetweenItsPasses) {
  send({0, 2000}, 0ms);
  for (int64_t packet = 2000; packet < 6000; ++packet) {
    send_stamped({packet, packet + 1}, -1500);
  }
  EXPECT_FALSE(rings.ring(0).has(packets({2000, 2001}).begin));
  EXPECT_TRUE(rings.ring(0).has(packets({4400, 4401}).begin));
}

TEST_F(PacedLinkTest, APacketMayOvertakeOthersOnALinkWhoseClockIsAhead) {
  send({0, 400}, 10ms);
  send({410, 411}, 20ms);
  send({400, 410}, 10ms);
  send({411, 500}, 10ms);
  EXPECT_EQ(readable(), SampleSet{{packets({0, 500})}});
}

TEST_F(PacedLinkTest, APacketThatSeemsToOvertakeDoesNotStandInForALostOne) {
  send({0, 400}, 10ms);
  send({400, 401}, 10ms, 0ms, 10);
  send({401, 410}, 10ms);
  send({411, 500}, 10ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 400}), packets({401, 410}), packets({411, 500})}}));
}

TEST_F(PacedLinkTest, APacketThatCameTooEarlyIsDroppedHoweverLongItWasQueued) {
  send({0, 400}, 0ms);
  send_stamped({400, 2400}, 500);
  send({2400, 2800}, 0ms, 1s, 500);
  EXPECT_EQ(frames_written(), 400);
}

TEST_F(PacedLinkTest, ASilenceServesNoProbation) {
  send({0, 400}, 0ms);
  send_stamped({1500, 1900}, 80);
  send({1900, 2000}, 0ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 400}), packets({1900, 2000})}}));
}

TEST_F(PacedLinkTest, ANewProcessKnowsTheLinksPace) {
  send({0, 400}, 0ms);
  std::destroy_at(&sorter);
  std::construct_at(&sorter, rings.layout, rings.memory, 0, 20ms);
  send_stamped({500, 900}, 80);
  send({900, 1000}, 0ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 400}), packets({900, 1000})}}));
}

TEST_F(PacedLinkTest, ANewSendersBriefLeapIsNotBelieved) {
  send({0, 400}, 0ms);
  sorter.break_stream({now});
  send_stamped({700, 900}, 80);
  send({900, 1000}, 0ms);
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 400}), packets({900, 1000})}}));
}

TEST_F(PacedLinkTest, ALeapThatWasBelievedEarnsTheNextOneNoTrust) {
  send({0, 400}, 0ms);
  send_stamped({400, 1900}, 60);
  send({1900, 3200}, 0ms);
  send_stamped({3200, 3600}, 60);
  send({3600, 3700}, 0ms);
  EXPECT_EQ(rings.readable(0, packets({3000, 4000})),
            (SampleSet{{packets({3000, 3200}), packets({3600, 3700})}}));
}

TEST_F(PacedLinkTest, AStepBackIsSeenThoughAllPacketsComeTwice) {
  for (int64_t packet = 0; packet < 900; ++packet) {
    for (int copy = 0; copy < 2; ++copy) {
      send_stamped({packet, packet + 1}, 400 <= packet && packet < 800 ? -7 : 0);
    }
  }
  EXPECT_EQ(readable(), (SampleSet{{packets({0, 400}), packets({800, 900})}}));
}

/// Only a step back that begins just at the lost packet's place gives what a delay of that packet would.
TEST(Misstamping, AStepBackIsSeenWhereverAPacketWasLostBeforeIt) {
  for (const int64_t step : {5, 7, 30}) {
    for (int64_t lost = 401 - step; lost < 400; ++lost) {
      PacedLink link;
      link.send({0, lost}, 0ms);
      link.send({lost + 1, 400}, 0ms);
      link.send_stamped({400, 800}, -step);
      link.send({800, 900}, 0ms);
      EXPECT_FALSE(link.readable().overlaps(link.packets({400, 800}))) << step << " after " << lost;
      EXPECT_TRUE(link.readable().contains(link.packets({800, 801}).begin)) << step << " after " << lost;
    }
  }
}

TEST_F(PacedLinkTest, TheTimeInTheKernelsQueueHidesNoLeap) {
  send({0, 400}, 0ms);
  send({450, 500}, 50ms, 200ms);
  EXPECT_EQ(frames_written(), 400);
}

}  // namespace
}  // namespace pluck
