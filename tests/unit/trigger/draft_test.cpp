#include "trigger/sequencer/records/draft.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <bitset>
#include <map>
#include <ranges>

#include "support/made_rows.h"

namespace pluck {
namespace {

constexpr uint32_t links = 4;
constexpr int64_t samples = 6;

/// A bit for each sample of each link.
using Samples = std::bitset<links * samples>;

Samples samples_of(const RangeSet<LinkId>& some) {
  Samples all;
  for (size_t bit = 0; bit < all.size(); ++bit) {
    all[bit] = some.contains(LinkId{static_cast<uint32_t>(bit / samples)});
  }
  return all;
}

SharedLinks any_links() {
  RangeSet<LinkId> some;
  for (LinkId link; link.value < links; ++link) {
    if (*rc::gen::arbitrary<bool>()) {
      some.add({link, link + 1});
    }
  }
  return std::make_shared<const RangeSet<LinkId>>(some);
}

/// One row's fetches with random gaps, and what they have found between them.
class RowFetches {
 public:
  explicit RowFetches(uint32_t place) : place_(place) {}

  Findings fetch(Samples wanted) {
    const int gaps_in_ten = *rc::gen::element(0, 1, 5, 10);
    const PackRef pack{.blob = {.size = static_cast<uint32_t>(contents_.size())}};
    Samples& found = contents_.emplace_back();
    std::vector<Gap> missing;
    for (size_t bit = wanted.size(); bit-- > 0;) {
      if (wanted[bit] && *rc::gen::resize(100, rc::gen::inRange(0, 10)) >= gaps_in_ten) {
        found.set(bit);
      } else if (wanted[bit]) {
        const GapReason reason =
            *rc::gen::element(GapReason::readout_unreachable, GapReason::link_gap, GapReason::overwritten);
        const SampleIndex sample{static_cast<int64_t>(bit % samples)};
        missing.push_back({LinkId{static_cast<uint32_t>(bit / samples)}, {sample, sample + 1}, reason});
        GapReason& known = reasons_.try_emplace(bit, reason).first->second;
        known = known == GapReason::readout_unreachable ? reason : known;
      }
    }
    Findings pieces{{{std::make_shared<const std::vector<PackRef>>(1, pack), 1, 1, RowSet::only(place_)}}};
    pieces.add_gaps(place_, missing);
    return pieces;
  }

  size_t count() const { return contents_.size(); }
  Samples found(size_t first, size_t end) const {
    Samples all;
    for (; first < end; ++first) {
      all |= contents_[first];
    }
    return all;
  }

  /// The draft has the packs of just the fetches from `first` on, and one gap for each sample that none
  /// found.
  void check(const Draft& draft, size_t first) const {
    Findings own = draft.found.copy(RowSet::only(place_));
    std::vector<size_t> named;
    for (const PackUse& use : own.uses) {
      named.push_back(use.list->front().blob.size);
    }
    std::ranges::sort(named);
    RC_ASSERT(std::ranges::equal(named, std::views::iota(first, count())));
    Samples missing;
    for (const Gap& gap : own.take_gaps(place_)) {
      for (SampleIndex sample = gap.range.begin; sample < gap.range.end; ++sample) {
        const size_t bit = gap.link.value * samples + sample.value;
        RC_ASSERT(!missing.test(bit) && gap.reason == reasons_.at(bit));
        missing.set(bit);
      }
    }
    RC_ASSERT(missing == ~found(0, count()));
    RC_ASSERT(missing == ~found(first, count()));
  }

 private:
  uint32_t place_;
  std::vector<Samples> contents_;  ///< By a pack's size, which serves as its name.
  std::map<size_t, GapReason> reasons_;
};

RC_GTEST_PROP(Draft, LacksJustWhatNoFetchGotAndKeepsDoubtedPacksOnlyForWhatTheyAloneHave, ()) {
  Draft draft{rows_on({{}, {}, {}})};
  std::array rows{RowFetches(0), RowFetches(1), RowFetches(2)};
  const auto join = [&](Samples wanted) {
    Findings pieces;
    for (RowFetches& row : rows) {
      pieces.add(row.fetch(wanted));
    }
    draft.join(std::move(pieces));
  };
  const auto join_as_often_as_nodes_come_back = [&] {
    for (int left = *rc::gen::element(0, 1, 2); left > 0; --left) {
      draft.awaits = Draft::Awaits::returned_links;
      draft.links = any_links();
      join(samples_of(*draft.links));
    }
  };
  const Samples in_interim_record = samples_of(*any_links());
  join(in_interim_record);
  join(~in_interim_record);
  std::ranges::for_each(rows, [&](const RowFetches& row) { row.check(draft, 0); });
  join_as_often_as_nodes_come_back();
  std::ranges::for_each(rows, [&](const RowFetches& row) { row.check(draft, 0); });

  const size_t doubted = rows[0].count();
  draft.awaits = Draft::Awaits::second_fetch;
  draft.begin_again();
  RC_ASSERT(draft.links == nullptr);
  join(Samples().set());
  join_as_often_as_nodes_come_back();
  Draft middle = draft.take(RowSet::only(1));
  middle.end_second_fetch();
  draft.end_second_fetch();
  for (const RowFetches& row : rows) {
    const bool second_has_all = (row.found(0, doubted) & ~row.found(doubted, row.count())).none();
    RC_TAG(second_has_all);
    row.check(&row == &rows[1] ? middle : draft, second_has_all ? doubted : 0);
  }
}

}  // namespace
}  // namespace pluck
