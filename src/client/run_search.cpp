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
  PLUCK_TRY(reader.read_pages(
      *latest, {},
      [&](const PageContents& pages) {
        return query.may_match(pages.windows) && runs.overlaps(runs_in(pages));
      },
      [&](const Page& page, const PageBody& /*body*/) { runs = runs - runs_in(page.header.contents); },
      [&](const Hole& hole) { runs = runs - runs_in(hole.contents); }));
  const Result<Head> head = reader.head_for(*latest);
  PLUCK_TRY(head);
  for (const Range<VolumeId> archived : head->state.volumes.archived.ranges) {
    runs.remove({run_of(archived.begin), run_of(archived.end - 1) + 1});
  }
  return runs;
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

/// Also if the run cannot be read well enough to tell.
bool has_match(Reader& reader, RunNumber number, RecordQuery query) {
  query.with_packs = false;
  const auto stop = [](const Record& /*record*/) -> Result<> { return failure("found"); };
  return !reader.find_run(number).and_then(
      [&](const RunInfo& run) { return reader.read_records(run, query, stop); });
}

}  // namespace

Result<std::vector<RunNumber>> runs_to_search(Reader& reader, const RecordQuery& query) {
  const Result<std::vector<RunSummary>> all = reader.runs();
  PLUCK_TRY(all);
  RangeSet<RunNumber> stored;
  for (const RunSummary& run : *all) {
    if (run.samples == RunSummary::Samples::stored) {
      stored.add({run.run, run.run + 1});
    }
  }
  const Result<RangeSet<RunNumber>> ruled_out = rule_out(reader, std::move(stored), query);
  PLUCK_TRY(ruled_out);
  std::set<RunNumber> runs;
  for (const RunSummary& run : *all) {
    if (!ruled_out->contains(run.run) && may_have_match(run, query) && has_match(reader, run.run, query)) {
      runs.insert(run.run);
    }
  }
  return std::vector(runs.begin(), runs.end());
}

}  // namespace pluck
