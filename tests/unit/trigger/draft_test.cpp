#include "trigger/sequencer/records/draft.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <bitset>
#include <map>
#include <ranges>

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

/// Fetches with random gaps, and what they have found between them.
class Fetches {
 public:
  void join_to(Draft& draft, Samples wanted) {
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
    draft.join({{hold(std::make_shared<const std::vector<PackRef>>(1, pack)), 1}}, missing);
  }

  /// As often as nodes come back.
  void join_returned_links_to(Draft& draft) {
    for (int left = *rc::gen::element(0, 1, 2); left > 0; --left) {
      draft.awaits = Draft::Awaits::returned_links;
      draft.links = any_links();
      join_to(draft, samples_of(*draft.links));
    }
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
    std::vector<size_t> named;
    for (const ListedPacks& listed : draft.packs) {
      named.push_back(listed.list->packs->front().blob.size);
    }
    std::ranges::sort(named);
    RC_ASSERT(std::ranges::equal(named, std::views::iota(first, count())));
    Samples missing;
    for (const Gap& gap : draft.missing) {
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
  std::vector<Samples> contents_;  ///< By a pack's size, which serves as its name.
  std::map<size_t, GapReason> reasons_;
};

RC_GTEST_PROP(Draft, LacksJustWhatNoFetchGotAndKeepsDoubtedPacksOnlyForWhatTheyAloneHave, ()) {
  Draft draft;
  Fetches fetches;
  const Samples in_interim_record = samples_of(*any_links());
  fetches.join_to(draft, in_interim_record);
  fetches.join_to(draft, ~in_interim_record);
  fetches.check(draft, 0);
  fetches.join_returned_links_to(draft);
  fetches.check(draft, 0);

  const size_t doubted = fetches.count();
  draft.awaits = Draft::Awaits::second_fetch;
  draft.begin_again();
  RC_ASSERT(draft.links == nullptr);
  fetches.join_to(draft, Samples().set());
  fetches.join_returned_links_to(draft);
  draft.end_second_fetch();
  const bool second_has_all = (fetches.found(0, doubted) & ~fetches.found(doubted, fetches.count())).none();
  RC_TAG(second_has_all);
  fetches.check(draft, second_has_all ? doubted : 0);
}

}  // namespace
}  // namespace pluck
