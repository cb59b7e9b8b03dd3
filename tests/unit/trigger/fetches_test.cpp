#include "trigger/sequencer/records/fetches.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/made_rows.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

RowSet set_of(std::initializer_list<uint32_t> places) {
  RowSet set;
  std::ranges::for_each(places, [&](uint32_t place) { set.add(place); });
  return set;
}

SharedLinks link(uint32_t number) {
  return std::make_shared<const RangeSet<LinkId>>(RangeSet<LinkId>{{{LinkId{number}, LinkId{number + 1}}}});
}

Gap gap_on(uint32_t link) {
  return {LinkId{link}, {SampleIndex{0}, SampleIndex{1}}, GapReason::link_gap};
}

/// One fetch of three rows. The first is on shard 0, the last on shard 1, and the middle one on both.
class FetchesTest : public testing::Test {
 protected:
  FetchesTest() {
    RowsByShard parts;
    parts[0] = set_of({0, 1});
    parts[1] = set_of({1, 2});
    fetches_.add({rows_on({{}, {}, {}})}, parts, now_);
  }

  /// Other fetches, of so many rows in all.
  void add_others(size_t rows) {
    for (; rows > 0; --rows) {
      RowsByShard parts;
      parts[0] = set_of({0});
      fetches_.add({rows_on({{}})}, parts, now_);
    }
  }

  /// The rows have one pack, whose size serves as its name. The gaps are the first row's.
  void give(uint32_t shard, RowSet rows, uint32_t pack, const SharedLinks& awaited = {},
            const std::vector<Gap>& gaps = {}) {
    PackList& list = lists_[pack];
    list = list != nullptr ? list : std::make_shared<const std::vector<PackRef>>(1, PackRef{{.size = pack}});
    PieceBatch pieces{{{number_, rows, awaited, 1, gaps.empty() ? 0U : 1U}}, {{list, 1, 1, rows}}};
    if (!gaps.empty()) {
      pieces.gaps.push_back({rows.front(), gaps});
    }
    fetches_.take(shard, std::move(pieces));
  }

  /// A line for each row that is passed on: its place, its packs, its gaps and the links that it awaits.
  std::vector<std::string> passed(bool with_held = true) {
    std::vector<std::string> lines;
    const auto describe = [&](RowSet rows, Findings& found, const SharedLinks& awaited) {
      for (const uint32_t place : rows) {
        std::string& line = lines.emplace_back(std::to_string(place) + ":");
        for (const PackUse& use : found.take(RowSet::only(place)).uses) {
          line += " pack " + std::to_string(use.list->front().blob.size);
        }
        for (const Gap& gap : gaps_.take_gaps(place)) {
          line += " gap " + std::to_string(gap.link.value);
        }
        line += awaited == nullptr ? "" : " awaits " + std::to_string(length_of(*awaited));
      }
      EXPECT_THAT(found.uses, IsEmpty()) << "It has packs of other rows";
    };
    const auto on_fetched = [&](Draft&& draft, Findings&& found) {
      gaps_.gaps = found.gaps;
      describe(draft.rows.set(), found, nullptr);
    };
    fetches_.pass_on(now_, on_fetched,
                     [&](const Draft& /*all*/, RowSet rows, Findings&& found, const SharedLinks& awaited) {
                       gaps_.gaps = found.gaps;
                       describe(rows, found, awaited);
                     });
    if (with_held) {
      fetches_.pass_on_held(now_, on_fetched);
    }
    return lines;
  }

  Instant now_{1h};
  Fetches fetches_;

 private:
  FetchNumber number_ = fetches_.next_number();
  std::map<uint32_t, PackList> lists_;
  Findings gaps_;
};

TEST_F(FetchesTest, ARowGoesOnOnceAllOfItsOwnShardsHaveAnswered) {
  give(0, set_of({0, 1}), 10);
  EXPECT_THAT(passed(), ElementsAre("0: pack 10"));
  give(1, set_of({1}), 11, nullptr, {gap_on(4)});
  EXPECT_THAT(passed(), ElementsAre("1: pack 10 pack 11 gap 4"));
  give(1, set_of({2}), 11);
  EXPECT_THAT(passed(), ElementsAre("2: pack 11"));
}

TEST_F(FetchesTest, HeldRowsGoOnOnceWithTheLastOfTheirFetch) {
  give(0, set_of({0, 1}), 10);
  EXPECT_THAT(passed(false), IsEmpty());
  EXPECT_EQ(fetches_.held_rows_due(), now_);
  give(1, set_of({1, 2}), 11);
  EXPECT_THAT(passed(false), ElementsAre("0: pack 10", "1: pack 10 pack 11", "2: pack 11"));
  EXPECT_THAT(passed(), IsEmpty());
  EXPECT_EQ(fetches_.held_rows_due(), never);
}

TEST_F(FetchesTest, AtAHighRateRowsWaitForTheirFetchButNotForALaggard) {
  add_others(10'000);
  give(0, set_of({0, 1}), 10);
  EXPECT_THAT(passed(), IsEmpty());
  EXPECT_EQ(fetches_.held_rows_due(), now_ + Fetches::longest_hold);
  now_ += Fetches::longest_hold - 1ns;
  give(1, set_of({1}), 11);
  EXPECT_THAT(passed(), IsEmpty());
  now_ += 1ns;
  EXPECT_THAT(passed(), ElementsAre("0: pack 10", "1: pack 10 pack 11"));
  EXPECT_EQ(fetches_.held_rows_due(), never);
}

TEST_F(FetchesTest, AtAHighRateAFetchGoesOnAsSoonAsItIsWhole) {
  add_others(10'000);
  give(0, set_of({0, 1}), 10);
  EXPECT_THAT(passed(), IsEmpty());
  give(1, set_of({1, 2}), 11);
  EXPECT_THAT(passed(false), ElementsAre("0: pack 10", "1: pack 10 pack 11", "2: pack 11"));
  EXPECT_EQ(fetches_.held_rows_due(), never);
}

TEST_F(FetchesTest, NeitherAPastBurstNorALongRunAtALowRateMakesRowsWait) {
  add_others(20'000);
  for (int turn = 0; turn < 4; ++turn) {
    now_ += Fetches::longest_hold;
    add_others(8'000);
  }
  give(0, set_of({0, 1}), 10);
  EXPECT_THAT(passed(), ElementsAre("0: pack 10"));
}

TEST_F(FetchesTest, AnInterimRecordAwaitsJustWhatItsOwnShardsDoAndLeavesNothingInTheFinalOne) {
  give(1, set_of({1, 2}), 11, link(3), {gap_on(0), gap_on(4)});
  EXPECT_THAT(passed(), ElementsAre("2: pack 11 awaits 1"));
  give(0, set_of({0, 1}), 10, link(0));
  EXPECT_THAT(passed(), ElementsAre("0: pack 10 awaits 1", "1: pack 11 pack 10 gap 4 awaits 2"));
  give(0, set_of({0, 1}), 20);
  EXPECT_THAT(passed(), ElementsAre("0: pack 20"));
  give(1, set_of({1, 2}), 21);
  EXPECT_THAT(passed(), ElementsAre("1: pack 20 pack 21", "2: pack 21"));
}

TEST_F(FetchesTest, AShardsFinalPieceReplacesItsInterimOne) {
  give(0, set_of({1}), 10, link(0), {gap_on(1)});
  EXPECT_THAT(passed(), IsEmpty());
  give(0, set_of({1}), 20);
  give(1, set_of({1}), 11, link(3));
  EXPECT_THAT(passed(), ElementsAre("1: pack 20 pack 11 awaits 1"));
}

}  // namespace
}  // namespace pluck
