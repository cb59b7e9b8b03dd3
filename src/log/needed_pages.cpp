#include "log/needed_pages.h"

#include "log/catalog.h"
#include "log/volumes.h"

namespace pluck {
namespace {

template <class Id>
RangeSet<RunNumber> runs_of(const RangeSet<Id>& ids) {
  RangeSet<RunNumber> runs;
  for (const auto [begin, end] : ids.ranges) {
    runs.add({run_of(begin), run_of(end - 1) + 1});
  }
  return runs;
}

/// Those that may yet gain entries.
RangeSet<RunNumber> unfinished_runs(const LogState& state) {
  RangeSet<RunNumber> runs = state.draining;
  for (const OpenDump& dump : state.dumps.open) {
    runs.add({run_of(dump.accepted.trigger), run_of(dump.accepted.trigger) + 1});
  }
  return runs;
}

constexpr PageNumber beyond_all_pages{UINT64_MAX};

}  // namespace

RangeSet<RunNumber> staying_runs(const LogState& state) {
  const RangeSet<RunNumber> gone = whole_runs_in(state.volumes.archived) - runs_of(state.volumes.lacking());
  return RangeSet<RunNumber>{{{RunNumber{1}, state.run + 1}}} - state.skipped - gone;
}

RangeSet<PageNumber> spare_pages(const LogState& state, PageNumber prefix_end) {
  PageNumber end =
      std::min({state.run_page, state.configured_page, state.archived_runs_page, state.unsaved_from});
  for (const OpenDump& dump : state.dumps.open) {
    end = std::min(end, dump.accepted_in);
  }
  RangeSet<PageNumber> pages = state.archived_pages - state.freed_stretches;
  pages.remove({PageNumber{}, std::max({prefix_end, state.first_page, PageNumber{1}})});
  pages.remove({end, beyond_all_pages});
  for (const auto* volumes : {&state.volumes.waiting, &state.volumes.dumps, &state.volumes.unsettled}) {
    for (const LoggedVolume& volume : *volumes) {
      pages.remove({volume.first_page, volume.end ? volume.end->position.place.page + 1 : beyond_all_pages});
    }
  }
  return pages;
}

NeededPages::NeededPages(LogState state, RangeSet<PageNumber> spare)
    : state_(std::move(state)), spare_(std::move(spare)), staying_(staying_runs(state_)) {
  for (const Range<RunNumber> runs : staying_.ranges) {
    const auto later = RangeSet<RunNumber>{{{runs.end, RunNumber{UINT32_MAX}}}} - state_.skipped;
    extents_.push_back({.next_run = later.ranges.front().begin});
  }
}

RangeSet<RunNumber> NeededPages::staying_in(const PageContents& contents) const {
  RangeSet<RunNumber> runs = contents.events;
  runs.add(runs_of(contents.accepted));
  runs.add(runs_of(contents.saved));
  return runs & staying_;
}

bool NeededPages::wants(const PageContents& contents) {
  const auto has_next_start = [&](const Extent& extent) {
    return contents.accepted.contains(trigger_id(extent.next_run, 0));
  };
  if (contents.pages.size() > 1 && spare_.overlaps(contents.pages)) {
    return !staying_in(contents).empty() || std::ranges::any_of(extents_, has_next_start);
  }
  note(contents);
  return false;
}

void NeededPages::note(const PageContents& contents) {
  const RangeSet<RunNumber> runs = staying_in(contents);
  for (size_t place = 0; place < extents_.size(); ++place) {
    Extent& extent = extents_[place];
    if (runs.overlaps(staying_.ranges[place])) {
      extent.pages.add(contents.pages);
      extent.pages.coarsen(1);
    }
    // Later pages only repeat that start.
    if (contents.accepted.contains(trigger_id(extent.next_run, 0))) {
      extent.next_start_before =
          std::min(contents.pages.end, extent.next_start_before.value_or(beyond_all_pages));
    }
  }
}

RangeSet<PageNumber> NeededPages::freeable() const {
  const RangeSet<RunNumber> unfinished = unfinished_runs(state_);
  RangeSet<PageNumber> unneeded = spare_;
  for (size_t place = 0; place < extents_.size(); ++place) {
    const Extent& extent = extents_[place];
    if (extent.pages.empty()) {
      return state_.freed_stretches;
    }
    const auto [begin, end] = extent.pages.ranges.front();
    // The configuration is logged just before the start.
    unneeded.remove({begin - 1, unfinished.overlaps(staying_.ranges[place])
                                    ? beyond_all_pages
                                    : std::max(end, extent.next_start_before.value_or(end))});
  }
  unneeded.add(state_.freed_stretches);
  RangeSet<PageNumber> freed = state_.freed_stretches;
  for (const Range<PageNumber> stretch : unneeded.ranges) {
    RangeSet<PageNumber> more =
        RangeSet<PageNumber>{{stretch}} - pages_that_lead_to(stretch.begin - 1, stretch.end);
    more.add(freed);
    if (more.ranges.size() <= max_freed_stretches) {
      freed = std::move(more);
    }
  }
  return freed;
}

}  // namespace pluck
