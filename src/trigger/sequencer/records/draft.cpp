#include "trigger/sequencer/records/draft.h"

#include "trigger/shard/planning/task_gaps.h"

namespace pluck {
namespace {

int64_t samples_in(const std::vector<Gap>& gaps) {
  int64_t samples = 0;
  for (const Gap& gap : gaps) {
    samples += gap.range.empty() ? 0 : gap.range.size();
  }
  return samples;
}

void tidy(std::vector<Gap>& gaps) {
  std::erase_if(gaps, [](const Gap& gap) { return gap.range.empty(); });
  merge_gaps(gaps);
}

/// What two fetches both lack, if the second was of these links, or of all. It must be tidy. The first reason
/// stands, unless it blames a node, which may have answered since.
std::vector<Gap> missing_in_both(const std::vector<Gap>& first, const std::vector<Gap>& second,
                                 const SharedLinks& links) {
  std::vector<Gap> missing;
  for (const Gap& gap : first) {
    if (links != nullptr && !links->contains(gap.link)) {
      missing.push_back(gap);
      continue;
    }
    const size_t known = missing.size();
    add_gaps(second, {gap.link, gap.link + 1}, gap.range, missing);
    for (Gap& added : std::span(missing).subspan(known)) {
      added.reason = gap.reason == GapReason::readout_unreachable ? added.reason : gap.reason;
    }
  }
  return missing;
}

}  // namespace

Draft Draft::take(RowSet set) {
  Draft part{rows & set, awaits, is_second, packs_since, mending_since, page, logged, {}, links};
  rows -= set;
  const auto split = [&](Findings& all) { return rows.empty() ? std::exchange(all, {}) : all.take(set); };
  part.found = split(found);
  if (first) {
    part.first = split(*first);
  }
  return part;
}

void Draft::join(Findings&& pieces) {
  if (awaits == Awaits::returned_links) {
    Findings again{.gaps = std::exchange(pieces.gaps, {})};
    for (auto& [place, missing] : found.gaps) {
      std::vector<Gap> still_missing = again.take_gaps(place);
      tidy(still_missing);
      missing = missing_in_both(missing, still_missing, links);
    }
    found.drop_empty_entries();
  }
  found.add(std::move(pieces));
}

void Draft::begin_again() {
  PLUCK_CHECK(!std::exchange(is_second, true));
  first = std::exchange(found, {});
  for (RowGaps& row : first->gaps) {
    tidy(row.missing);
  }
  links = nullptr;
}

void Draft::end_second_fetch() {
  Findings earlier = *std::exchange(first, std::nullopt);
  RowSet need_both;
  for (auto& [place, missing] : found.gaps) {
    const std::vector<Gap> missed_before = earlier.take_gaps(place);
    // So that many gaps cost little, only those are sorted whose links have some in the first fetch too.
    std::vector<Gap> comparable;
    std::ranges::copy_if(missing, std::back_inserter(comparable), [&](const Gap& gap) {
      return std::ranges::binary_search(missed_before, gap.link, {}, &Gap::link);
    });
    const bool has_no_others = samples_in(comparable) == samples_in(missing);
    tidy(comparable);
    missing = missing_in_both(missed_before, comparable, nullptr);
    need_both.add_if(!has_no_others || samples_in(comparable) != samples_in(missing), place);
  }
  found.drop_empty_entries();
  // Even if the second has nothing more, it may have the only copy of what was in a lost pack.
  Findings both{earlier.take(need_both).uses};
  both.add(std::move(found));
  found = std::move(both);
}

}  // namespace pluck
