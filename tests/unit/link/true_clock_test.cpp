// Random leaps, corrections, losses, delays and restarts on one link, judged by the true time of each sample.
//
// The rule is the manual's. A sample may be kept under a wrong timestamp only if its clock had stayed at that
// time for a second of packets, or if a loss or a delay would have given the same packets at the same times.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "link/packet_sorter.h"
#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

// Each packet is a frame and lasts a millisecond, so all of these count both.
constexpr int64_t slack = ordinary_disorder;
constexpr int64_t reorder = 20;
constexpr int64_t second = 1000;
constexpr int64_t calm = 3500;
constexpr FrameIndex first_frame{1'028'000'000'000};

struct Sent {
  int64_t number = 0;  ///< Its true time.
  int64_t arrival = 0;
  size_t spell = 0;  ///< Of the clock.
};

/// A time for which the link's clock is off by one amount.
struct Spell {
  Range<int64_t> numbers;
  int64_t error = 0;
};

/// A calm start, a storm, and a calm end.
class Story {
 public:
  Story(uint64_t seed, bool keeps_order) : random_(seed) {
    lead = one_in(3) ? between(5, 15) : 0;
    add_spell(between(400, 1500), 0);
    if (one_in(8)) {
      add_spell(calm, some_error());
      add_spell(2 * calm, 0);
    }
    storm.begin = spells.back().numbers.end;
    for (int64_t steps = between(1, 5); steps > 0; --steps) {
      add_spell(one_in(4) ? between(1, 20) : between(20, 950), one_in(5) ? 0 : some_error());
    }
    storm.end = spells.back().numbers.end;
    add_spell(calm, 0);
    for (size_t spell = 0; spell < spells.size(); ++spell) {
      for (int64_t number = spells[spell].numbers.begin; number < spells[spell].numbers.end; ++number) {
        packets.push_back({number, number, spell});
      }
    }
    for (int64_t mishaps = between(0, 6); mishaps > 0; --mishaps) {
      add_mishap(keeps_order);
    }
    std::ranges::stable_sort(packets, {}, &Sent::arrival);
  }

  int64_t lead = 0;  ///< Of the link's true time over its host's.
  std::vector<Spell> spells;
  Range<int64_t> storm;
  std::vector<Sent> packets;
  std::multimap<int64_t, bool> restarts;  ///< By time: whether of the sender, and not of the receiver.

 private:
  int64_t between(int64_t least, int64_t most) {
    return least + static_cast<int64_t>(random_() % static_cast<uint64_t>(most - least + 1));
  }
  bool one_in(int64_t count) { return between(1, count) == 1; }
  /// Any two differ by more than twice the slack, or not at all.
  int64_t some_error() {
    const int64_t size = 8 * (one_in(4) ? between(13, 80) : between(1, 10));
    return one_in(2) ? size : -size;
  }
  void add_spell(int64_t length, int64_t error) {
    if (!spells.empty() && spells.back().error == error) {
      spells.back().numbers.end += length;
      return;
    }
    const int64_t begin = spells.empty() ? 0 : spells.back().numbers.end;
    spells.push_back({{begin, begin + length}, error});
  }

  /// Half of them are close to a step of the clock.
  void add_mishap(bool keeps_order) {
    const int64_t step = spells[between(1, std::ssize(spells)) - 1].numbers.begin;
    const int64_t begin =
        step >= storm.begin && one_in(2) ? step + between(-12, 12) : between(storm.begin - 100, storm.end);
    const Range<int64_t> hit{begin, begin + (one_in(2) ? between(1, 6) : between(1, 250))};
    const auto is_hit = [&](const Sent& packet) { return hit.contains(packet.number); };
    switch (between(0, keeps_order ? 3 : 6)) {
      case 0:
        std::erase_if(packets, is_hit);
        break;
      case 1:
        std::erase_if(packets, [&](const Sent& packet) { return is_hit(packet) && one_in(4); });
        break;
      case 2:
        delay(hit, between(1, 150));
        break;
      case 3:
        restarts.emplace(begin, !keeps_order && one_in(2));
        break;
      case 4:
        for (Sent& packet : packets) {
          packet.arrival += is_hit(packet) && one_in(8) ? between(1, 15) : 0;
        }
        break;
      case 5:
        for (size_t place = packets.size(); place-- > 0;) {
          if (is_hit(packets[place])) {
            packets.insert(packets.begin() + static_cast<ptrdiff_t>(place), packets[place]);
          }
        }
        break;
      default:
        delay({begin, begin + 1}, hit.size());
    }
  }
  /// Later packets queue behind them.
  void delay(Range<int64_t> hit, int64_t by) {
    for (Sent& packet : packets) {
      if (packet.number >= hit.begin) {
        packet.arrival = std::max(packet.arrival, std::min(packet.number, hit.end - 1) + by);
      }
    }
  }

  std::mt19937_64 random_;
};

/// Knows the truth, and notes what the packets that have come could show to one who does not.
class Witness {
 public:
  explicit Witness(const Story& story) : story_(story), seen_(story.spells.size()) {}

  void note(const Sent& packet, bool contradicts_ring) {
    const int64_t error = story_.spells[packet.spell].error;
    const int64_t earliness = error - (packet.arrival - packet.number);
    if (packet.number == latest_.number) {
      return;
    }
    const bool is_next = packet.number == latest_.number + 1 && packet.spell == latest_.spell;
    Seen& seen = seen_[packet.spell];
    seen.packets += 1 + (seen.packets == 0 ? inherited(packet, earliness) : 0);
    const bool is_evident = error < 0 ? contradicts_ring : earliness > 2 * slack;
    evident_in_a_row_ = !is_evident ? 0 : is_next ? evident_in_a_row_ + 1 : 1;
    seen.is_shown = seen.is_shown || evident_in_a_row_ > slack;
    const bool is_of_earlier_spell = furthest_ >= story_.spells[packet.spell].numbers.end;
    // What was believed, or came at the true pace, may have been the true clock.
    const bool may_be_true = error == 0 || seen.packets > second || (error > 0 && !seen.is_shown);
    const bool is_doubtful = !may_be_true && (is_in_doubt_ || seen.is_shown);
    is_in_doubt_ = is_of_earlier_spell ? is_in_doubt_ : is_doubtful;
    // A lone early packet may have overtaken others.
    const bool has_excuse =
        error > 0 ? (!seen.is_shown || is_of_earlier_spell) && earliness <= reorder + slack : !is_doubtful;
    if (error == 0 || seen.packets > second || has_excuse) {
      allowed_.insert(packet.number);
    }
    // A clock that was ahead may have returned unseen, or a late run of its packets may feign that.
    const bool is_behind_others = packet.number < furthest_;
    behind_in_a_row_ = is_behind_others ? behind_in_a_row_ + 1 : 0;
    seen.is_shown = seen.is_shown && (error < 0 || behind_in_a_row_ <= slack);
    furthest_ = std::max(furthest_, packet.number);
    latest_ = packet;
  }
  /// What is left of the evidence is that the link is in doubt, but not in which direction.
  void note_restart() {
    evident_in_a_row_ = 0;
    Seen& seen = seen_[latest_.spell];
    seen.is_shown = seen.is_shown && story_.spells[latest_.spell].error < 0;
  }
  bool allows(int64_t number) const { return allowed_.contains(number); }

 private:
  struct Seen {
    int64_t packets = 0;
    bool is_shown = false;
  };

  /// The packets of earlier spells that cannot be told from those of the one that this packet begins.
  int64_t inherited(const Sent& packet, int64_t earliness) const {
    const size_t spell = packet.spell;
    if (spell >= 2 && story_.spells[spell - 2].error == story_.spells[spell].error &&
        seen_[spell - 1].packets <= slack) {
      return seen_[spell - 2].packets;
    }
    return is_disguised(packet, earliness) ? seen_[latest_.spell].packets : 0;
  }
  /// Whether the step before a spell's first packet looks like a loss or a delay.
  bool is_disguised(const Sent& packet, int64_t earliness) const {
    const int64_t before = story_.spells[latest_.spell].error;
    const int64_t error = story_.spells[packet.spell].error;
    const int64_t jump = packet.number + error - (latest_.number + before + 1);
    return error < before ? jump >= -2 * slack : earliness <= before + slack;
  }

  const Story& story_;
  std::vector<Seen> seen_;
  Sent latest_{-1};
  int64_t furthest_ = 0;
  int64_t evident_in_a_row_ = 0;
  int64_t behind_in_a_row_ = 0;
  bool is_in_doubt_ = false;
  std::set<int64_t> allowed_;
};

Config detector(LinkSettings::Source source) {
  Config config = small_detector();
  config.detector = {
      .modules = 1, .links_per_module = 1, .channels = 1, .sample_period = Duration{1ms} / frame_samples};
  config.buffer = 20s;
  config.links.source = source;
  return config;
}

/// The receiving side, in which every sample's value is its packet's true number.
class Receiver {
 public:
  explicit Receiver(LinkSettings::Source source) : rings_(detector(source)), current_(rings_.layout) {
    current_.replace({rings_.memory});
    restart();
  }

  void restart() {
    if (rings_.config.links.source == LinkSettings::Source::udp) {
      sorter_.emplace(rings_.layout, rings_.memory, 0, reorder * 1ms);
    } else {
      writer_.emplace(current_, 0, nullptr);
    }
  }
  void change_sender(int64_t time) { sorter_->break_stream(moment(time)); }
  void take(int64_t stamp, int64_t number, int64_t time, int64_t frames = 1) {
    const std::vector<uint16_t> values(frames * frame_samples, static_cast<uint16_t>(number));
    const SampleRange range{samples_of(first_frame + stamp).begin,
                            samples_of(first_frame + stamp + frames).begin};
    const Moment now = moment(time);
    if (sorter_) {
      sorter_->expire(now);
      sorter_->add(range, std::as_bytes(std::span(values)), now);
    } else {
      writer_->write(range.begin, std::as_bytes(std::span(values)), {now.clock, now.now});
    }
  }
  std::optional<int64_t> number_under(int64_t stamp) {
    std::array<uint16_t, frame_samples> values{};
    const Memory room = std::as_writable_bytes(std::span(values));
    return rings_.ring(0).copy(samples_of(first_frame + stamp), room.data()) > 0
               ? std::optional<int64_t>(values[0])
               : std::nullopt;
  }

 private:
  Moment moment(int64_t time) const {
    return {Instant{1h + time * 1ms}, rings_.config.detector.time_of(samples_of(first_frame + time).end)};
  }

  HeapRings rings_;
  CurrentRings current_;
  std::optional<PacketSorter> sorter_;
  std::optional<RingWriter> writer_;
};

/// With the packets near `number` that came out of turn.
std::string describe(const Story& story, int64_t number) {
  std::string text = fmt::format("lead {};", story.lead);
  for (const Spell& spell : story.spells) {
    text += fmt::format(" {:+} from {};", spell.error, spell.numbers.begin);
  }
  for (const auto& [time, is_of_sender] : story.restarts) {
    text += fmt::format(" new {} at {};", is_of_sender ? "sender" : "receiver", time);
  }
  Sent before{-1, -1};
  for (const Sent& packet : story.packets) {
    const bool is_in_turn = packet.number == before.number + 1 && packet.arrival <= before.arrival + 1;
    if (!is_in_turn && std::abs(packet.number - number) < 40) {
      text += fmt::format(" {} at {};", packet.number, packet.arrival);
    }
    before = packet;
  }
  return text;
}

void tell(const Story& story, Witness& witness, Receiver& receiver) {
  auto restart = story.restarts.begin();
  for (const Sent& packet : story.packets) {
    for (; restart != story.restarts.end() && restart->first <= packet.arrival; ++restart) {
      restart->second ? receiver.change_sender(packet.arrival - story.lead) : receiver.restart();
      witness.note_restart();
    }
    const int64_t stamp = packet.number + story.spells[packet.spell].error;
    witness.note(packet, receiver.number_under(stamp).value_or(packet.number) != packet.number);
    receiver.take(stamp, packet.number, packet.arrival - story.lead);
  }
}

testing::AssertionResult keeps_the_rule(uint64_t seed, LinkSettings::Source source) {
  const Story story(seed, source != LinkSettings::Source::udp);
  Witness witness(story);
  Receiver receiver(source);
  tell(story, witness, receiver);
  const int64_t end = story.spells.back().numbers.end;
  for (int64_t stamp = 0; stamp < end; ++stamp) {
    const std::optional<int64_t> number = receiver.number_under(stamp);
    if (number ? !witness.allows(*number) : stamp >= end - second / 2) {
      return testing::AssertionFailure() << "seed " << seed << ": under " << stamp << " is "
                                         << (number ? std::to_string(*number) : "nothing") << ". "
                                         << describe(story, number.value_or(stamp));
    }
  }
  return testing::AssertionSuccess();
}

/// `--gtest_random_seed` gives other stories.
void try_stories(LinkSettings::Source source) {
  constexpr uint64_t stories = 500;
  const uint64_t first = GTEST_FLAG_GET(random_seed) * stories;
  for (uint64_t seed = first; seed < first + stories; ++seed) {
    EXPECT_TRUE(keeps_the_rule(seed, source));
  }
}

TEST(TrueClock, NoPacketIsKeptUnderATimeThatWasShownToBeWrong) {
  try_stories(LinkSettings::Source::udp);
}

TEST(TrueClock, NoPieceOfAnOutsideSourceIsKeptUnderATimeThatWasShownToBeWrong) {
  try_stories(LinkSettings::Source::external);
}

TEST(TrueClock, AStepBackWhileABacklogDrainsIsNoRepeat) {
  EXPECT_TRUE(keeps_the_rule(16730, LinkSettings::Source::external));
}

TEST(TrueClock, AStepBackOverALostPacketBeginsTheSecondAgain) {
  EXPECT_TRUE(keeps_the_rule(25113, LinkSettings::Source::udp));
}

TEST(TrueClock, AFewStragglersBeforeADelayAreNoReturn) {
  EXPECT_TRUE(keeps_the_rule(12112, LinkSettings::Source::udp));
}

/// Bug 319, which is open. These stories are expected to break the rule.
TEST(TrueClock, AfterSeveralStepsANewTimeIsStillBelievedTooSoon) {
  EXPECT_FALSE(keeps_the_rule(35802, LinkSettings::Source::external));
  EXPECT_FALSE(keeps_the_rule(40390, LinkSettings::Source::udp));
}

/// A link that is ahead of its host, on a network whose queue fills, overflows and empties again and again.
/// Its clock is true, or is stepped once and for good. Soon after that, every packet that comes must be kept.
testing::AssertionResult outlasts_a_varying_delay(uint64_t seed, LinkSettings::Source source) {
  std::mt19937_64 random(seed);
  const auto between = [&](int64_t least, int64_t most) {
    return least + static_cast<int64_t>(random() % static_cast<uint64_t>(most - least + 1));
  };
  const int64_t lead = between(0, 40);
  const int64_t step = seed % 2 == 0 ? 0 : between(10, 50);
  const int64_t delay = between(5, 60);
  const int64_t longest = between(0, 1) == 0 ? 500 : 3 * second;
  constexpr int64_t end = 12 * second;
  Receiver receiver(source);
  Range<int64_t> delayed;
  Range<int64_t> lost;
  std::vector<int64_t> expected;
  for (int64_t number = 0, arrival = 0; number < end + second / 2; ++number) {
    if (number >= std::max(second, delayed.end + 2 * delay)) {
      delayed.begin = number + between(100, 400);
      delayed.end = delayed.begin + between(200, longest);
      lost.begin = between(delayed.begin + 10, delayed.end - 100);
      lost.end = lost.begin + between(0, 30);
    }
    arrival = std::max(arrival, number + (delayed.contains(number) ? delay : 0));
    if (!lost.contains(number)) {
      receiver.take(number + (number >= second ? step : 0), number, arrival - lead);
      if (number < end && (step == 0 || number >= second + calm)) {
        expected.push_back(number);
      }
    }
  }
  for (const int64_t number : expected) {
    if (receiver.number_under(number + step) != number) {
      return testing::AssertionFailure() << "seed " << seed << ": " << number << " is missing";
    }
  }
  return testing::AssertionSuccess();
}

TEST(TrueClock, AVaryingDelayCostsNoPackets) {
  constexpr uint64_t stories = 100;
  const uint64_t first = GTEST_FLAG_GET(random_seed) * stories;
  for (uint64_t seed = first; seed < first + stories; ++seed) {
    EXPECT_TRUE(outlasts_a_varying_delay(seed, LinkSettings::Source::udp));
    EXPECT_TRUE(outlasts_a_varying_delay(seed, LinkSettings::Source::external));
  }
}

TEST(TrueClock, AClockFromBeyondTheRingIsBelievedOnlyWhenItIsRight) {
  for (const auto source : {LinkSettings::Source::udp, LinkSettings::Source::external}) {
    for (const int64_t far_for : {int64_t{300}, 3 * second}) {
      Receiver receiver(source);
      const Range<int64_t> far{second, second + far_for};
      const Range<int64_t> near{far.end, far.end + 300};
      for (int64_t number = 0; number < near.end + 100; ++number) {
        const int64_t error = far.contains(number) ? -3600 * second : near.contains(number) ? -64 : 0;
        receiver.take(number + error, number, number);
      }
      for (int64_t stamp = 0; stamp < near.end + 50; ++stamp) {
        const bool was_sent = stamp < far.begin || stamp >= near.end;
        ASSERT_EQ(receiver.number_under(stamp), was_sent ? std::optional(stamp) : std::nullopt) << stamp;
      }
    }
  }
}

/// A sample is given as soon as it is taken, so a piece's end is up to a whole sample ahead of the clock.
TEST(TrueClock, AnOutsideSourceWithSlowSamplesLosesNoneOfThemAfterARestart) {
  Config config = detector(LinkSettings::Source::external);
  config.detector.sample_period = 10ms;
  HeapRings rings(config);
  CurrentRings current(rings.layout);
  current.replace({rings.memory});
  SampleIndex next = samples_of(FrameIndex{2'000'000'000}).begin;
  const auto run = [&](Duration delay) {
    RingWriter writer(current, 0, nullptr);
    const SampleRange all{next, next + 3 * frame_samples};
    for (; next < all.end; ++next) {
      writer.write(next, true_samples(config, LinkId{0}, {next, next + 1}),
                   never_set(config.detector.time_of(next) + delay));
    }
    EXPECT_EQ(rings.readable(0, all), SampleSet{{all}});
    next = next + frame_samples;
  };
  run(9ms);
  run(1ms);
}

TEST(TrueClock, OneMisstampedPieceCostsAnOutsideSourceNoSecond) {
  constexpr int64_t length = 10;
  Receiver receiver(LinkSettings::Source::external);
  for (int64_t number = 0; number < 3 * second; number += length) {
    receiver.take(number + (number == 2 * second ? length / 2 : 0), number, number + 2 * length, length);
  }
  EXPECT_EQ(receiver.number_under(2 * second + 50), 2 * second + 50);
}

/// Bug 347, which is open. The loss is expected.
TEST(TrueClock, APieceThatIsStampedAWholePieceAheadStillCostsASecond) {
  constexpr int64_t length = 10;
  Receiver receiver(LinkSettings::Source::external);
  for (int64_t number = 0; number < 4 * second; number += length) {
    receiver.take(number + (number == 2 * second ? length : 0), number, number + 2 * length, length);
  }
  EXPECT_EQ(receiver.number_under(2 * second + 50), std::nullopt);
  EXPECT_EQ(receiver.number_under(3 * second + 500), 3 * second + 500);
}

TEST(TrueClock, AnOutsideSourcesStepBackByOnePieceIsNotBelievedAsItCatchesUp) {
  constexpr int64_t length = 10;
  constexpr int64_t step = 3 * second;
  Receiver receiver(LinkSettings::Source::external);
  for (int64_t number = 0; number < step + second / 2; number += length) {
    const int64_t lag = number < step ? length : 0;
    receiver.take(number - length + lag, number, number + length + lag, length);
  }
  EXPECT_EQ(receiver.number_under(step - length), step - length);
  EXPECT_EQ(receiver.number_under(step + 100), std::nullopt);
}

TEST(TrueClock, AnOutsideSourceThatGoesBackForGoodLeavesAGapBetweenItsPasses) {
  constexpr int64_t step = 3 * second;
  Receiver receiver(LinkSettings::Source::external);
  for (int64_t number = 0; number < 2 * step; ++number) {
    receiver.take(number < step ? number : number - 3 * second / 2, number, number);
  }
  EXPECT_EQ(receiver.number_under(step - 1), step - 1);
  EXPECT_EQ(receiver.number_under(step), std::nullopt);
  EXPECT_EQ(receiver.number_under(step + 1), step + 1 + 3 * second / 2);
}

}  // namespace
}  // namespace pluck
