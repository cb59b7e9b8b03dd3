#include "client/run_search.h"

namespace pluck {
namespace {

/// A search does not complain of the unreadable parts of runs that were open further than this from its time.
constexpr Duration furthest_window = 1h;

RangeSet<RunNumber> runs_in(const PageContents& pages) {
  RangeSet<RunNumber> runs;
  for (const TriggerRange triggers : pages.accepted.ranges) {
    runs.add({run_of(triggers.begin), run_of(triggers.end - 1) + 1});
  }
  return runs;
}

/// Those of the runs that the catalog rules out, and that have no archived volume. It reads a few
/// pages for each of the others.
Result<RangeSet<RunNumber>> rule_out(Reader& reader, RangeSet<RunNumber> runs, const RecordQuery& query) {
  if (runs.empty()) {
    return runs;
  }
  const Result<RunInfo> latest = reader.find_run(runs.ranges.back().end - 1);
  PLUCK_TRY(latest);
  const Result<Head> before = reader.head_for(*latest);
  PLUCK_TRY(before);
  const auto keep = [&](const PageContents& pages) { runs = runs - runs_in(pages); };
  const auto is_worth_reading = [&](const PageContents& pages) {
    const bool may_match = query.may_match(pages.windows);
    if (may_match && pages.pages.end <= before->state.first_page) {
      keep(pages);  // Only other runs' volumes have these pages.
    }
    return may_match && runs.overlaps(runs_in(pages));
  };
  const Result<> read = reader.read_pages(
      *latest, {}, is_worth_reading,
      [&](const Page& page, const PageBody& /*body*/) { keep(page.header.contents); },
      [&](const Hole& hole) { keep(hole.contents); });
  const Result<Head> head = reader.head_for(*latest);
  PLUCK_TRY(head);
  if (!read && head->state.first_page != before->state.first_page) {
    return RangeSet<RunNumber>();
  }
  PLUCK_TRY(read);
  for (const Range<VolumeId> archived : head->state.volumes.archived.ranges) {
    runs.remove({run_of(archived.begin), run_of(archived.end - 1) + 1});
  }
  return runs;
}

std::optional<PageHeader> first_page_of(Reader& reader, RunNumber number) {
  std::optional<PageHeader> header;
  std::ignore = reader.find_run(number).and_then([&](const RunInfo& run) {
    return reader.read_pages(
        run, run.first_page, [&](const PageContents& pages) { return pages.pages.contains(run.first_page); },
        [&](const Page& page, const PageBody& /*body*/) { header = page.header; },
        [](const Hole& /*hole*/) {});
  });
  return header;
}

/// The earlier runs that are ruled out by the catalog of this run's first page. So a run whose volumes are
/// all away need not stand in the way of searches for other times.
RangeSet<RunNumber> ruled_out_before(Reader& reader, RunNumber number, const RecordQuery& query) {
  RangeSet<RunNumber> runs;
  if (const std::optional<PageHeader> page = first_page_of(reader, number)) {
    std::vector<CatalogEntry> entries = page->catalog;
    entries.push_back({.contents = page->contents});
    runs.add({RunNumber{1}, number});
    runs = runs - page->state.skipped - page->state.cut_short;
    for (const CatalogEntry& entry : entries) {
      runs = query.may_match(entry.contents.windows) ? runs - runs_in(entry.contents) : runs;
    }
  }
  return runs;
}

/// Lets through all that the query does under any of these runs' clock offsets.
RecordQuery for_all_offsets(const RecordQuery& query, std::span<const RunSummary> runs) {
  RecordQuery wide = query;
  const auto widen = [](TimeRange& range, TimeRange other) {
    range = {std::min(range.begin, other.begin), std::max(range.end, other.end)};
  };
  std::set<Duration> offsets;
  for (const RunSummary& run : runs) {
    offsets.insert(run.clock_offset.value_or(query.dates.clock_offset));
  }
  for (const Duration offset : offsets) {
    const RecordQuery own = query.with_clock_offset(offset);
    if (wide.time && own.time) {
      widen(*wide.time, *own.time);
    }
    widen(wide.excerpt.between, own.excerpt.between);
  }
  return wide;
}

bool may_have_match(const RunSummary& run, const RecordQuery& query) {
  RangeSet<DetectorTime> windows;
  windows.add(run.windows.value_or(Excerpt::all_time));
  if (!run.lacks.empty()) {
    windows.add({run.started_at.value_or(DetectorTime{}) - furthest_window,
                 run.stopped_at ? *run.stopped_at + furthest_window : DetectorTime::max()});
  }
  return query.may_match(windows);
}

bool may_gain_match(const RunSummary& run, const RecordQuery& query) {
  return query.unsaved == RecordQuery::Unsaved::stop && run.started_at &&
         (run.phase == RunPhase::running || run.phase == RunPhase::paused) &&
         query.may_match(RangeSet<DetectorTime>{{{*run.started_at - furthest_window, DetectorTime::max()}}});
}

/// What a salvage has cut off a run is in no catalog. It was taken before the next run began.
bool may_have_lost_match(const RunSummary& run, std::span<const RunSummary> all, const RecordQuery& query) {
  if (!run.is_cut_short) {
    return false;
  }
  const auto next = std::ranges::find_if(all, [&](const RunSummary& other) {
    return other.run > run.run && other.origin == run.origin && other.started_at;
  });
  return query.may_match(RangeSet<DetectorTime>{
      {{run.started_at.value_or(DetectorTime{}) - furthest_window,
        next == all.end() ? DetectorTime::max()
                          : std::max(next->started_at, run.started_at).value() + furthest_window}}});
}

/// Also if the run cannot be read well enough to tell.
bool has_match(Reader& reader, RunNumber number, RecordQuery query) {
  query.with_packs = false;
  query.as_saved = query.as_saved || !query.incomplete;
  const bool counts_unsaved = query.unsaved != RecordQuery::Unsaved::skip;
  query.unsaved = counts_unsaved ? RecordQuery::Unsaved::include : query.unsaved;
  // Whether a record is complete shows only once it is saved.
  const bool wants_gaps = counts_unsaved && std::exchange(query.incomplete, false);
  const auto stop = [=](const Record& record) {
    return wants_gaps && record.saved && record.complete() ? Result<>() : failure("found");
  };
  return !reader.find_run(number).and_then(
      [&](const RunInfo& run) { return reader.read_records(run, query, stop); });
}

}  // namespace

RangeSet<RunNumber> runs_between(Reader& reader, RunNumber earlier, RunNumber later) {
  if (earlier == RunNumber{} || later <= earlier + 1) {
    return {};
  }
  const Result<Head> head =
      reader.find_run(later).and_then([&](const RunInfo& run) { return reader.head_for(run); });
  return RangeSet<RunNumber>{{{earlier + 1, later}}} - (head ? head->state.skipped : RangeSet<RunNumber>());
}

Result<std::vector<RunNumber>> runs_to_search(Reader& reader, const RecordQuery& query) {
  const Result<std::vector<RunSummary>> all = reader.runs();
  PLUCK_TRY(all);
  const RecordQuery wide = for_all_offsets(query, *all);
  RangeSet<RunNumber> stored;
  for (const RunSummary& run : *all) {
    if (run.samples == RunSummary::Samples::stored) {
      stored.add({run.run, run.run + 1});
    }
  }
  Result<RangeSet<RunNumber>> ruled_out = rule_out(reader, std::move(stored), wide);
  PLUCK_TRY(ruled_out);
  for (RangeSet<RunNumber> away; const RunSummary& run : *all) {
    if (!run.started_at && run.samples == RunSummary::Samples::archived && run.origin.empty()) {
      away.add({run.run, run.run + 1});
    } else if (!away.empty()) {
      ruled_out->add(std::exchange(away, {}) & ruled_out_before(reader, run.run, wide));
    }
  }
  std::set<RunNumber> runs;
  for (RunNumber earlier; const RunSummary& run : *all) {
    RangeSet<RunNumber> absent = runs_between(reader, std::exchange(earlier, run.run), run.run);
    absent = absent.empty() ? absent : absent - ruled_out_before(reader, run.run, wide);
    for (const auto [first, end] : absent.ranges) {
      for (RunNumber each = first; each < end; ++each) {
        runs.insert(each);
      }
    }
    if (may_gain_match(run, wide) || may_have_lost_match(run, *all, wide) ||
        (!ruled_out->contains(run.run) && may_have_match(run, wide) && has_match(reader, run.run, query))) {
      runs.insert(run.run);
    }
  }
  return std::vector(runs.begin(), runs.end());
}

}  // namespace pluck
