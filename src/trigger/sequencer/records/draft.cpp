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

void Draft::join(KeptPacks&& piece_packs, std::vector<Gap> piece_missing) {
  add_packs(packs, std::move(piece_packs));
  if (awaits == Awaits::returned_links) {
    tidy(piece_missing);
    missing = missing_in_both(missing, piece_missing, links);
  } else if (!piece_missing.empty()) {
    piece_missing.insert(piece_missing.end(), missing.begin(), missing.end());
    missing = std::move(piece_missing);
  }
}

void Draft::begin_again() {
  PLUCK_CHECK(!std::exchange(is_second, true));
  first = std::make_unique<Draft>();
  std::swap(first->packs, packs);
  std::swap(first->missing, missing);
  tidy(first->missing);
  links = nullptr;
}

void Draft::end_second_fetch() {
  const std::unique_ptr<Draft> earlier = std::move(first);
  // So that many gaps cost little, only those are sorted whose links have some in the first fetch too.
  std::vector<Gap> comparable;
  std::ranges::copy_if(missing, std::back_inserter(comparable), [&](const Gap& gap) {
    return std::ranges::binary_search(earlier->missing, gap.link, {}, &Gap::link);
  });
  const bool has_no_others = samples_in(comparable) == samples_in(missing);
  tidy(comparable);
  missing = missing_in_both(earlier->missing, comparable, nullptr);
  if (!has_no_others || samples_in(comparable) != samples_in(missing)) {
    // Even if the second has nothing more, it may have the only copy of what was in a lost pack.
    add_packs(earlier->packs, std::move(packs));
    packs = std::move(earlier->packs);
  }
}

}  // namespace pluck
