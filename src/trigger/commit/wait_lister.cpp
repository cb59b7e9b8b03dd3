#include "trigger/commit/wait_lister.h"

#include <ranges>

#include "core/limit.h"
#include "trigger/model/hull.h"

namespace pluck {
namespace {

/// To read fewer costs a starting node less than its keys do.
constexpr Limit least_skipped_pages{"pages that a wait list skips", 64};
/// Every page repeats the list.
constexpr Limit most_stretches{"stretches of a wait list", 64};
/// Some microseconds for each page.
constexpr Limit most_visited_batches{"batches that a wait list visits for a page", 128};

void join(InterimPages& earlier, const InterimPages& later) {
  earlier = {hull_of(earlier.pages, later.pages), hull_of(earlier.triggers, later.triggers)};
}

void join_nearest(std::vector<InterimPages>& all) {
  const auto pages_before = [&](size_t place) { return all[place].pages.begin - all[place - 1].pages.end; };
  const size_t nearest = std::ranges::min(std::views::iota(size_t{1}, all.size()), {}, pages_before);
  join(all[nearest - 1], all[nearest]);
  all.erase(all.begin() + static_cast<ptrdiff_t>(nearest));
}

void add(std::vector<InterimPages>& all, const InterimPages& added) {
  if (!all.empty() && added.pages.begin < all.back().pages.end + least_skipped_pages()) {
    join(all.back(), added);
  } else {
    all.push_back(added);
  }
  if (all.size() > most_stretches()) {
    join_nearest(all);
  }
}

}  // namespace

void WaitLister::update(LogState& state, PageNumber page, TriggerRange interim) {
  const UnsavedTriggers::Found first = unsaved_.first();
  if (!first || page < first.entry->page + least_skipped_pages()) {
    state.wait_list.reset();
    last_ = {};
    return;
  }
  if (!state.wait_list) {
    const TriggerRange so_far{first->id, trigger_id(state.run, state.counts.accepted) + 1};
    state.wait_list = {.interim = {{{first.entry->page, page + 1}, so_far}}};
  }
  WaitList& list = *state.wait_list;
  if (!interim.empty()) {
    add(list.interim, {{page, page + 1}, interim});
  }
  list.settled.add({TriggerId{}, first->id});
  find_settled(list.settled);
  std::erase_if(list.interim, [this](const InterimPages& each) {
    const UnsavedTriggers::Found next = unsaved_.after(each.triggers.begin - 1);
    return !next || next->id >= each.triggers.end;
  });
}

void WaitLister::find_settled(RangeSet<TriggerId>& settled) {
  for (size_t left = most_visited_batches(); left > 0; --left) {
    const UnsavedTriggers::Found next = unsaved_.after(last_);
    if (!next) {
      last_ = {};
      break;
    }
    if (last_ != TriggerId{} && next.entry->page >= last_page_ + least_skipped_pages()) {
      settled.add({last_ + 1, next->id});
    }
    last_ = next.entry->rows.back().id;
    last_page_ = next.entry->page;
  }
  while (settled.ranges.size() > 1 + most_stretches()) {
    settled.ranges.erase(std::ranges::min_element(settled.ranges, {}, &TriggerRange::size));
  }
}

bool concern_waiters(const LogState& state, const PageContents& contents) {
  if (contents.pages.end <= state.unsaved_from) {
    return false;
  }
  const std::optional<WaitList>& list = state.wait_list;
  return !list || !(contents.accepted - list->settled).empty() || !(contents.saved - list->settled).empty() ||
         std::ranges::any_of(list->interim,
                             [&](const InterimPages& each) { return each.pages.overlaps(contents.pages); });
}

}  // namespace pluck
