// A ClaimBook against one readout node's KeepAssembler, over a network that loses, repeats and reorders.
#include "trigger/shard/claims/claim_book.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "readout/keep_assembler.h"
#include "support/made_rows.h"
#include "support/sim_config.h"

namespace pluck {
namespace {

constexpr uint32_t modules = 2;
using Frames = std::array<SampleSet, modules>;

class ClaimBookTest : public testing::Test {
 protected:
  void claim(int64_t frame, int64_t frames, uint32_t module) {
    const SampleIndex begin{frame * frame_samples};
    book_.claim(
        unsaved_.emplace_back(one_row(++last_, {begin, begin + frames * frame_samples}, {ModuleId{module}})));
  }

  void release(size_t place) {
    std::swap(unsaved_[place], unsaved_.back());
    book_.release(unsaved_.back());
    unsaved_.pop_back();
  }

  Frames needed() const {
    std::array<std::vector<SampleRange>, modules> ranges;
    for (const Rows& rows : unsaved_) {
      ranges[rows.front().modules.front().value].push_back(rows.front().samples);
    }
    return {union_of(ranges[0]), union_of(ranges[1])};
  }

  Frames in_force() const {
    Frames frames;
    for (const ModuleRanges& claim : in_force_.claims) {
      frames[claim.module.value].ranges = claim.ranges;
    }
    return frames;
  }

  std::optional<Kept> deliver(const Keep& keep) {
    if (keep.serial < in_force_.serial || assembler_.is_outdated(keep)) {
      return std::nullopt;
    }
    const bool has_base = assembler_.has_base(keep, in_force_);
    if (has_base) {
      in_force_ = assembler_.add(keep, in_force_).value_or(in_force_);
    }
    return Kept{.serial = keep.serial, .through = in_force_.through, .lacks_base = !has_base};
  }

  /// Returns the number of ranges in the Keep.
  size_t exchange(Duration after = 1s) {
    book_.review(now_ += after);
    const Keep keep = book_.next_keep(0);
    book_.on_kept(0, deliver(keep).value());
    size_t ranges = 0;
    for (const ModuleRanges& claim : keep.claims) {
      ranges += claim.ranges.size();
    }
    return ranges;
  }

  static SampleRange frames(int64_t from, int64_t to) {
    return {SampleIndex{from * frame_samples}, SampleIndex{to * frame_samples}};
  }

  /// The present is frame 1,000,000, and the buffer begins at 843,750.
  void begin_heavy_load() {
    for (int64_t number = 0; number < 2048; ++number) {
      claim(999'000, 1, 1);
    }
    exchange();
    book_.set_endangered(SampleIndex{845'000 * frame_samples});
    book_.set_recent(frames(995'000, 1'002'000));
  }

  Instant now_;
  Config config_{.detector = {modules, 1, 1, 1us},
                 .buffer = 10s,
                 .hold = 1s,
                 .nodes = sim_nodes({{Role::link, 1}, {Role::readout, 1}})};
  std::vector<uint32_t> readouts_{0};
  ClaimBook book_{config_, readouts_, Epoch{2}};
  std::vector<Rows> unsaved_;
  TriggerId last_;
  KeepAssembler assembler_;
  /// What an earlier leader has left.
  Keep in_force_{.epoch = Epoch{1}, .claims = {{ModuleId{1}, {{SampleIndex{640}, SampleIndex{6400}}}}}};
};

TEST_F(ClaimBookTest, ABacklogGoesInPartsAndIsNotSentAgain) {
  for (int64_t number = 0; number < 400'000; ++number) {
    claim(2 * number, 1, number % modules);
  }
  const Frames inherited = in_force();
  EXPECT_LT(exchange(), 140'000);
  EXPECT_EQ(in_force(), inherited);
  for (int part = 0; part < 3; ++part) {
    EXPECT_TRUE(book_.is_urgent(0));
    EXPECT_EQ(in_force_.through, TriggerId{});
    EXPECT_LT(exchange(), 140'000);
  }
  EXPECT_TRUE(in_force() == needed());
  EXPECT_EQ(exchange(), 0);
  EXPECT_EQ(in_force_.through, last_);

  release(0);
  claim(900'000, 1'000'000, 0);
  EXPECT_LT(exchange(), 64);
  EXPECT_TRUE(in_force() == needed());
}

TEST_F(ClaimBookTest, ManyRecentWindowsAreClaimedAsOneRangeUntilTheyGrowOld) {
  for (int64_t number = 0; number < 2048; ++number) {
    claim(0, 1, 1);
  }
  exchange();
  book_.set_recent(frames(1000, 2000));
  for (int64_t frame = 1100; frame < 1500; frame += 2) {
    claim(frame, 1, 0);
  }
  EXPECT_EQ(exchange(), 1);
  EXPECT_EQ(in_force()[0], SampleSet{{frames(1000, 1499)}});
  book_.set_recent(frames(1400, 2400));
  exchange();
  EXPECT_EQ(in_force()[0].ranges.size(), 151);
  book_.set_recent(frames(2000, 3000));
  exchange();
  EXPECT_TRUE(in_force() == needed());
}

TEST_F(ClaimBookTest, ALateWindowIsClaimedOnlyIfItStaysUnsavedAndNoKeepSpeaksForItBefore) {
  begin_heavy_load();
  const TriggerId before = last_;
  const int64_t size = book_.size();
  for (int64_t frame = 900'000; frame < 900'200; frame += 2) {
    claim(frame, 1, 0);
  }
  EXPECT_EQ(book_.size(), size + 100 * frame_samples);
  EXPECT_EQ(exchange(5ms), 0);
  EXPECT_EQ(in_force_.through, before);

  while (unsaved_.size() > 2049) {
    release(2048 + (unsaved_[2048].front().id == before + 50 ? 1 : 0));
  }
  EXPECT_EQ(exchange(100ms), 0);
  EXPECT_EQ(in_force_.through, before + 49);
  EXPECT_EQ(exchange(150ms), 1);
  EXPECT_EQ(in_force_.through, last_);
  EXPECT_EQ(in_force(), needed());
  EXPECT_EQ(book_.size(), size + frame_samples);
}

TEST_F(ClaimBookTest, VeryManyLateWindowsArePutOffForLonger) {
  begin_heavy_load();
  for (int64_t frame = 900'000; frame < 910'000; frame += 2) {
    claim(frame, 1, 0);
  }
  exchange(5ms);
  EXPECT_EQ(exchange(700ms), 0);
  EXPECT_EQ(exchange(50ms), 5000);
  EXPECT_EQ(in_force_.through, last_);
}

TEST_F(ClaimBookTest, NoWindowIsPutOffThatItsRingsMayLoseSoon) {
  begin_heavy_load();
  claim(860'000, 1, 0);
  EXPECT_EQ(exchange(5ms), 1);
  book_.note_own_time(0, true);
  book_.set_recent(frames(995'000, 1'002'000));
  claim(900'000, 1, 0);
  exchange(5ms);
  EXPECT_EQ(in_force(), needed());
}

TEST_F(ClaimBookTest, AWindowIsPutOffOnlyWhileItWouldOutlastATakeoverOfTwoSeconds) {
  begin_heavy_load();
  for (const Duration spare : {-400ms, 0ms, 90ms, 100ms, 180ms, 200ms, 370ms, 400ms, 740ms, 760ms}) {
    for (int count = 0; count < 5000; ++count) {
      claim(900'000, 1, 1);
    }
    claim(845'000 + config_.detector.frames_in(2s + spare), 1, 0);
    const Instant since = now_;
    for (exchange(0ms); in_force()[0] != needed()[0] && now_ < since + 1s;) {
      exchange(5ms);
    }
    EXPECT_LE(now_ - since, std::max(spare, 0ns));
    EXPECT_GE(now_ - since, spare < 100ms ? 0ns : spare / 2);
    while (unsaved_.size() > 2048) {
      release(unsaved_.size() - 1);
    }
    exchange();
  }
}

TEST_F(ClaimBookTest, NoKeepSpeaksForAWindowThatIsPutOffForAShortTime) {
  begin_heavy_load();
  const TriggerId before = last_;
  claim(845'000 + config_.detector.frames_in(2100ms), 1, 0);
  claim(900'000, 1, 0);
  EXPECT_EQ(exchange(5ms), 0);
  EXPECT_EQ(in_force_.through, before);
  EXPECT_EQ(exchange(95ms), 1);
  EXPECT_EQ(in_force_.through, before + 1);
}

TEST_F(ClaimBookTest, EachRowOfABatchIsClaimedInItsOwnWayAndLeavesByItself) {
  begin_heavy_load();
  const TriggerId before = last_;
  const ModuleList module{ModuleId{0}};
  TriggerBatchMaker maker;
  for (const int64_t frame : {996'000, 900'000, 850'000, 901'000, 997'000}) {
    maker.add({.id = ++last_, .samples = frames(frame, frame + 1), .modules = module});
  }
  const Rows rows = maker.finish({}, false);
  book_.claim(rows);
  exchange(5ms);
  EXPECT_EQ(in_force()[0], (SampleSet{{frames(850'000, 850'001), frames(995'000, 997'001)}}));
  EXPECT_EQ(in_force_.through, before + 1);

  book_.release(rows & RowSet::below(3));
  exchange(5ms);
  EXPECT_EQ(in_force()[0], SampleSet{{frames(995'000, 997'001)}});
  EXPECT_EQ(in_force_.through, before + 3);

  book_.set_recent(frames(900'000, 907'000));  // The clock has gone back.
  exchange();
  EXPECT_EQ(in_force()[0], (SampleSet{{frames(901'000, 901'001), frames(997'000, 997'001)}}));
  book_.release(rows & (rows.set() - RowSet::below(3)));
  exchange();
  EXPECT_TRUE(in_force()[0].empty());
  EXPECT_EQ(book_.windows(), 2048);
}

TEST_F(ClaimBookTest, ScatteredChangesCostNoMoreForALargerBacklogAndStillComeIntoForce) {
  std::mt19937 random(1);
  const auto claim_any = [&] {
    claim(2 * static_cast<int64_t>(500'000 + random() % 1'000'000), 1, random() % modules);
  };
  while (unsaved_.size() < 250'000) {
    claim_any();
  }
  size_t ranges = 0;
  std::deque<TriggerId> numbered;
  for (int round = 0; round < 100; ++round) {
    for (int change = 0; change < 1000; ++change) {
      release(random() % unsaved_.size());
      claim_any();
    }
    numbered.push_back(last_);
    ranges += exchange(50ms);
    if (numbered.size() > 21) {
      ASSERT_GE(in_force_.through, numbered.front()) << "in round " << round;
      numbered.pop_front();
    }
  }
  EXPECT_LT(ranges, 2'000'000);
}

TEST_F(ClaimBookTest, AWindowThatTheRestWouldEndangerShortensIt) {
  for (int64_t number = 0; number < 100'000; ++number) {
    claim(900'000 + number, 1, number % modules);
  }
  book_.set_endangered(SampleIndex{845'000 * frame_samples});
  exchange();
  claim(890'000, 1, 0);
  EXPECT_EQ(exchange(250ms), 0);
  claim(847'000, 1, 0);
  EXPECT_TRUE(book_.is_urgent(0));
  exchange(5ms);
  EXPECT_EQ(in_force_.through, last_);
}

TEST(ClaimBook, AWrongClockOrANarrowedTriggerEndsCoarseClaimsOnlyOnItsNode) {
  const Config config{
      .detector = {3, 1, 1, 1us}, .hold = 1s, .nodes = sim_nodes({{Role::link, 3}, {Role::readout, 3}})};
  const std::vector<uint32_t> readouts{0, 1, 2};
  ClaimBook book(config, readouts, Epoch{1});
  TriggerId last;
  const auto claim = [&](int64_t frame, uint32_t module) {
    const SampleIndex begin{frame * frame_samples};
    const Rows part = one_row(++last, {begin, begin + frame_samples}, {ModuleId{module}});
    book.claim(part);
    return part;
  };
  for (int number = 0; number < 2048; ++number) {
    claim(0, number % 3);
  }
  book.note_own_time(0, true);
  book.review({});
  book.narrow(claim(0, 1),
              std::make_shared<const RangeSet<LinkId>>(RangeSet<LinkId>{{{LinkId{1}, LinkId{2}}}}));
  book.set_recent({SampleIndex{1000 * frame_samples}, SampleIndex{2000 * frame_samples}});
  for (int64_t frame = 1200; frame < 1500; ++frame) {
    claim(frame, frame % 3);
  }
  const auto ranges_on = [&](uint32_t readout) { return book.next_keep(readout).claims.at(0).ranges.size(); };
  EXPECT_EQ(ranges_on(0), 101);
  EXPECT_EQ(ranges_on(1), 101);
  EXPECT_EQ(ranges_on(2), 2);
}

TEST_F(ClaimBookTest, ASilentNodeGetsLittleUntilItAnswers) {
  for (int64_t number = 0; number < 50'000; ++number) {
    claim(2 * number, 1, number % modules);
  }
  book_.pass_over(0, true);
  EXPECT_LE(exchange(), 256);
  EXPECT_FALSE(book_.is_urgent(0));
  book_.pass_over(0, false);
  EXPECT_TRUE(book_.is_urgent(0));
  exchange();
  EXPECT_TRUE(in_force() == needed());
}

TEST_F(ClaimBookTest, AnOverfullNodeKeepsItsClaimsAndAcknowledgesNoMoreUntilTheyFit) {
  const int64_t frames = config_.detector.frames_in(config_.hold) * 2 / 3;
  claim(0, frames, 0);
  book_.narrow(unsaved_.back(),
               std::make_shared<const RangeSet<LinkId>>(RangeSet<LinkId>{{{LinkId{0}, LinkId{1}}}}));
  claim(1, frames, 0);
  exchange();
  const Frames promised = needed();
  ASSERT_EQ(in_force(), promised);

  claim(2 * frames, frames / 2 + 2, 0);
  exchange();
  EXPECT_EQ(in_force(), promised);
  EXPECT_EQ(in_force_.through, last_ - 1);

  release(0);
  release(1);
  exchange();
  EXPECT_EQ(in_force(), needed());
  EXPECT_EQ(in_force_.through, last_);
}

TEST_F(ClaimBookTest, TheClaimsInForceAreAlwaysWhatWasNeededWhenTheirKeepWasWritten) {
  std::mt19937 random(1);
  std::map<uint64_t, Frames> needed_at;
  std::deque<Keep> keeps;
  std::deque<Kept> answers;
  std::set<uint64_t> came_into_force;
  for (int turn = 0; turn < 4000; ++turn) {
    for (auto changes = random() % 8 == 0 ? random() % 1000 : random() % 4; changes > 0; --changes) {
      if (random() % 3000 < unsaved_.size()) {
        release(random() % unsaved_.size());
      } else {
        claim(random() % 100'000, 1 + (random() % 500 == 0 ? random() % 5000 : 0), random() % modules);
      }
    }
    // A silent node's Keep has room for few ranges. A rest lasts some turns.
    book_.pass_over(0, turn / 100 % 4 > 0);
    book_.review(now_ += 2ms);
    needed_at[keeps.emplace_back(book_.next_keep(0)).serial] = needed();
    if (const auto kept = deliver(random() % 4 > 0 ? keeps.back() : keeps[random() % keeps.size()])) {
      answers.push_back(*kept);
    }
    if (!answers.empty()) {
      book_.on_kept(0, random() % 4 > 0 ? answers.back() : answers[random() % answers.size()]);
    }
    if (in_force_.serial > 0 && came_into_force.insert(in_force_.serial).second) {
      ASSERT_TRUE(in_force() == needed_at[in_force_.serial]) << "in turn " << turn;
    }
    if (random() % 30 == 0) {
      assembler_ = {};  // The process restarts, and now and then its host.
      in_force_ = random() % 4 == 0 ? Keep{} : in_force_;
    }
    keeps.erase(keeps.begin(), keeps.end() - std::min<ptrdiff_t>(std::ssize(keeps), 4));
    answers.erase(answers.begin(), answers.end() - std::min<ptrdiff_t>(std::ssize(answers), 4));
  }
  EXPECT_GT(came_into_force.size(), 200);
}

}  // namespace
}  // namespace pluck
