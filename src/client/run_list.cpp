#include "client/run_list.h"

#include <ranges>
#include <set>

#include "client/archived_summary.h"
#include "log/archive_places.h"
#include "log/clock_offsets.h"
#include "log/freed_pages.h"
#include "log/volumes.h"
#include "recall/run_volumes.h"

namespace pluck {
namespace {

constexpr uint64_t first_reach = 16;
constexpr uint64_t reach_factor = 4;

/// Of a volume that lists a loss, the storage nodes keep what they have until that is accepted.
bool has_gone_to_archive(const LogState& state, RunNumber run) {
  RangeSet<VolumeId> gone = state.volumes.lacking();
  gone.add(state.volumes.freed.volumes);
  return state.archived.contains(run) || whole_runs_in(gone).contains(run);
}

class RunLister {
 public:
  RunLister(Reader& reader, const Head& head, Range<RunNumber> wanted)
      : reader_(reader), head_(head), wanted_(wanted), log_{.head = head.page} {
    // One more, whose start tells where the last ends.
    for (RunNumber run = wanted.begin; run <= head.state.run && runs_.lower_bound(wanted.end) == runs_.end();
         ++run) {
      if (!head.state.skipped.contains(run)) {
        runs_[run].summary.run = run;
      }
    }
  }

  Result<std::vector<RunSummary>> list() {
    PLUCK_TRY(find_starts());
    runs_.erase(runs_.lower_bound(wanted_.end), runs_.end());
    PLUCK_TRY(count_records());
    PLUCK_TRY(find_ends());
    PLUCK_TRY(recall_freed());
    std::vector<RunSummary> summaries;
    summaries.reserve(runs_.size());
    for (auto& [number, run] : runs_) {
      summaries.push_back(finish(std::move(run.summary)));
    }
    return summaries;
  }

  /// After list(): whether the run's summary may be wrong if the pages before this one were freed meanwhile.
  bool may_have_missed(RunNumber number, PageNumber first_page) const {
    const Run& run = runs_.at(number);
    if (run.first_page >= head_.state.first_page) {
      return run.first_page < first_page;
    }
    return run.lacks_late_pages || !(run.is_recalled || number < first_line_);
  }

 private:
  struct Run {
    RunSummary summary;
    std::optional<PageNumber> first_page;
    /// The page that starts the next run, or else the one after the head. The run ends there at the latest.
    std::optional<PageNumber> next_start;
    bool has_end = false;  ///< Whether no earlier page can change `stopped_at`.
    bool is_recalled = false;
    bool lacks_late_pages = false;  ///< That saved records after the next run had started.
    /// The page of each dump that was saved after the next run had started, and whether it has gaps.
    std::vector<std::pair<PageNumber, bool>> late_dumps;
  };

  using Visit = std::function<void(const Page&, const PageBody&)>;
  Result<> read(LogScan::Wanted wanted, const Visit& visit, OnHole on_hole = [](const Hole& /*hole*/) {}) {
    const auto unless_freed = [this, wanted = std::move(wanted)](const PageContents& pages) {
      return !head_.state.freed_stretches.contains(pages.pages.end - 1) && wanted(pages);
    };
    return reader_.read_pages(log_, head_.state.first_page, unless_freed, visit, std::move(on_hole));
  }

  Run* find(RunNumber run) {
    const auto found = runs_.find(run);
    return found == runs_.end() ? nullptr : &found->second;
  }

  Result<> find_starts() {
    RangeSet<TriggerId> starts;
    for (const auto& [number, run] : runs_) {
      starts.add({trigger_id(number, 0), trigger_id(number, 1)});
    }
    PageNumber end;
    const auto has_start = [&](const PageContents& pages) {
      end = std::max(end, pages.pages.end);
      return starts.overlaps(pages.accepted);
    };
    PLUCK_TRY(read(has_start, [&](const Page& page, const PageBody& body) {
      for (const RunEvent& event : body.events) {
        const std::optional<RunEvent> start = as_restatement(event, page.header.number);
        if (Run* run = find(event.run); start && run != nullptr) {
          run->summary.started_at = event.at;
          run->summary.comment = std::get<RunRestated>(start->what).start.comment;
          run->first_page = std::get<RunRestated>(start->what).first_page;
        }
      }
    }));
    std::optional<PageNumber> next_start = end;
    for (auto run = runs_.rbegin(); run != runs_.rend(); ++run) {
      run->second.next_start = std::exchange(next_start, run->second.first_page);
    }
    return {};
  }

  /// Pages count only the latest run, so each run has the counts of the page before the next one's start, and
  /// the records that were saved from there on.
  Result<> count_records() {
    RangeSet<PageNumber> last_pages;
    for (auto& [number, run] : runs_) {
      if (run.next_start && run.next_start == run.first_page) {
        run.summary.saved = run.summary.incomplete = 0;
      } else if (run.next_start) {
        last_pages.add({*run.next_start - 1, *run.next_start});
      }
    }
    const auto runs_saved_late = [&](const PageContents& pages) {
      std::vector<Run*> late;
      for (auto each = pages.saved.empty() ? runs_.end()
                                           : runs_.lower_bound(run_of(pages.saved.ranges[0].begin));
           each != runs_.end() && each->second.next_start < pages.pages.end; ++each) {
        if (pages.saved.overlaps(TriggerRange{trigger_id(each->first, 0), trigger_id(each->first + 1, 0)})) {
          late.push_back(&each->second);
        }
      }
      return late;
    };
    const auto is_wanted = [&](const PageContents& pages) {
      return last_pages.overlaps(pages.pages) || !runs_saved_late(pages).empty();
    };
    return read(is_wanted, std::bind_front(&RunLister::count_in, this), [&](const Hole& hole) {
      for (Run* run : runs_saved_late(hole.contents)) {
        run->summary.saved = run->summary.incomplete = std::nullopt;
        run->lacks_late_pages = true;
      }
    });
  }

  void count_in(const Page& page, const PageBody& body) {
    const LogState& state = page.header.state;
    if (Run* run = find(state.run); run != nullptr && run->next_start == page.header.number + 1) {
      run->summary.saved = state.counts.saved;
      run->summary.incomplete = state.counts.incomplete;
      run->summary.bytes = state.counts.bytes_fetched;
    }
    for (const Saved& saved : body.saved) {
      Run* run = run_of(saved.trigger) < state.run ? find(run_of(saved.trigger)) : nullptr;
      if (run != nullptr && find_dump_entry(body.events, page.header.number, saved.trigger)) {
        run->late_dumps.emplace_back(page.header.number, !saved.missing.empty());
      }
      if (run != nullptr) {
        count_one(run->summary, !saved.missing.empty());
      }
    }
  }

  /// A run may have dead time in millions of pages, so this looks back from the next start in growing steps.
  Result<> find_ends() {
    for (uint64_t searched = 0, reach = first_reach;; searched = reach, reach *= reach_factor) {
      RangeSet<PageNumber> stretches;
      RangeSet<RunNumber> sought;
      for (const auto& [number, run] : runs_) {
        const uint64_t length =
            run.next_start ? *run.next_start + 1 - run.first_page.value_or(PageNumber{}) : 0;
        if (!run.has_end && searched < length && !is_open(phase_of(number))) {
          stretches.add({*run.next_start + 1 - std::min(reach, length), *run.next_start + 1 - searched});
          sought.add({number, number + 1});
        }
      }
      if (sought.empty()) {
        return {};
      }
      const auto is_wanted = [&](const PageContents& pages) {
        return stretches.overlaps(pages.pages) && sought.overlaps(pages.events);
      };
      PLUCK_TRY(read(is_wanted, std::bind_front(&RunLister::note_ends_in, this)));
    }
  }

  void note_ends_in(const Page& page, const PageBody& body) {
    for (const RunEvent& event : body.events) {
      const auto* change = std::get_if<PhaseChanged>(&event.what);
      if (Run* run = find(event.run); run != nullptr && change != nullptr && !is_open(change->phase)) {
        const DetectorTime at = std::max(event.at, run->summary.started_at.value_or(event.at));
        run->summary.stopped_at = std::min(at, run->summary.stopped_at.value_or(at));
        run->has_end = run->has_end || change->phase == RunPhase::stopping;
      }
    }
    if (Run* run = find(page.header.state.run); run != nullptr && is_open(page.header.state.phase)) {
      run->has_end = run->has_end || run->summary.stopped_at;
    }
  }

  Result<> recall_freed() {
    const auto has_them = [this](const PageContents& pages) {
      return pages.pages.contains(head_.state.archived_runs_page);
    };
    return read(has_them, [this](const Page& /*page*/, const PageBody& body) {
      for (const RunEvent& event : body.events) {
        if (const auto* archived = std::get_if<ArchivedRuns>(&event.what)) {
          first_line_ = archived->runs.empty() ? RunNumber{} : archived->runs.front().run;
          std::ranges::for_each(archived->runs, std::bind_front(&RunLister::recall, this));
        }
      }
    });
  }

  void recall(const ArchivedRun& kept) {
    const LogState& state = head_.state;
    const PageNumber whole = is_wholly_archived(state, kept.run) ? whole_from(state) : state.first_page;
    if (Run* run = find(kept.run); run != nullptr && run->first_page.value_or(PageNumber{}) < whole) {
      run->is_recalled = true;
      RunSummary& summary = run->summary;
      summary.started_at = kept.started_at;
      summary.stopped_at = kept.stopped_at;
      // A dump may have been saved since, and the pages that are left know of it.
      if (summary.saved <= kept.saved) {
        recall_counts(kept, *run);
      }
      summary.comment = kept.comment;
      summary.windows = kept.windows;
    }
  }

  static void recall_counts(const ArchivedRun& kept, Run& run) {
    run.summary.saved = kept.saved;
    run.summary.incomplete = kept.incomplete;
    for (const auto& [page, has_gaps] : run.late_dumps) {
      if (page > kept.as_of) {
        count_one(run.summary, has_gaps);
      }
    }
  }

  static void count_one(RunSummary& summary, bool has_gaps) {
    if (summary.saved && summary.incomplete) {
      ++*summary.saved;
      *summary.incomplete += has_gaps ? 1 : 0;
    }
  }

  RunPhase phase_of(RunNumber run) const {
    return run == head_.state.run          ? head_.state.phase
           : has_stopped(head_.state, run) ? RunPhase::stopped
                                           : RunPhase::stopping;
  }

  RunSummary finish(RunSummary summary) const {
    using enum RunSummary::Samples;
    const LogState& state = head_.state;
    const RunPhase phase = phase_of(summary.run);
    summary.phase = phase;
    summary.clock_offset = clock_offset_of(state, summary.run);
    summary.samples = is_released(state, summary.run)           ? released
                      : has_gone_to_archive(state, summary.run) ? archived
                                                                : stored;
    summary.is_cut_short = state.cut_short.contains(summary.run);
    if (!summary.started_at || !summary.saved || (!summary.stopped_at && !is_open(phase))) {
      summary.lacks =
          summary.samples != stored && whole_from(state) > PageNumber{}
              ? "the log no longer has its start, its end or its counts; `pluck runs --archive` may"
              : "the log has lost the pages that tell its start, its end or its counts";
    }
    return summary;
  }

  Reader& reader_;
  const Head& head_;
  Range<RunNumber> wanted_;
  RunInfo log_;
  std::map<RunNumber, Run> runs_;
  RunNumber first_line_;  ///< The oldest of the archived runs that the log sums up, once that page is read.
};

/// From the catalog, so it may be wider than the truth.
Result<TimeRange> windows_of(Client& client, RunNumber run) {
  const Result<Head> head = client.readable_head();
  PLUCK_TRY(head);
  const RangeSet<TriggerId> own{{{trigger_id(run, 0), trigger_id(run + 1, 0)}}};
  RangeSet<DetectorTime> windows;
  const auto note_unless_mixed = [&](const PageContents& pages) {
    if (!own.overlaps(pages.accepted)) {
      return false;
    }
    if (pages.pages.size() > 1 && pages.pages.end > head->state.first_page &&
        !(pages.accepted - own).empty()) {
      return true;
    }
    windows.add(pages.windows);
    return false;
  };
  PLUCK_TRY(client.read_pages(
      {.head = head->page}, {}, note_unless_mixed, [](const Page& /*page*/, const PageBody& /*body*/) {},
      [&](const Hole& hole) { windows.add(hole.contents.windows); }));
  return windows.empty() ? TimeRange{} : TimeRange{windows.ranges.front().begin, windows.ranges.back().end};
}

/// Pages that are freed during the listing pass for lost ones, so the runs that needed them are listed again.
Result<std::vector<RunSummary>> list_runs(Client& client, Range<RunNumber> runs, Head& as_of) {
  std::map<RunNumber, RunSummary> settled;
  Result<Head> head = client.readable_head();
  do {
    PLUCK_TRY(head);
    as_of = *head;
    RunLister lister(client, as_of, runs);
    const Result<std::vector<RunSummary>> summaries = lister.list();
    if (!as_of.state.archives.empty() || !summaries ||
        !std::ranges::all_of(*summaries, &std::string::empty, &RunSummary::lacks)) {
      head = client.readable_head().value_or(as_of);
    }
    const bool was_freed = head->state.first_page != as_of.state.first_page;
    if ((!summaries && was_freed) || !(head->state.freed_stretches - as_of.state.freed_stretches).empty()) {
      continue;
    }
    PLUCK_TRY(summaries);
    runs = {};
    for (const RunSummary& summary : *summaries) {
      if (!was_freed || !lister.may_have_missed(summary.run, head->state.first_page)) {
        settled.emplace(summary.run, summary);
      } else if (!settled.contains(summary.run)) {
        runs = {runs.empty() ? summary.run : runs.begin, summary.run + 1};
      }
    }
  } while (!runs.empty());
  const auto summaries = settled | std::views::values;
  return std::vector(summaries.begin(), summaries.end());
}

/// The log has room for the lines of only so many archived runs. A folder that fails is not asked again.
void recall_from_folders(RunSummary& summary, const LogState& state,
                         std::set<std::filesystem::path>& failed) {
  for (const std::filesystem::path folder : folders_of(state, summary.run)) {
    if (failed.contains(folder)) {
      continue;
    }
    const std::vector<FolderSearch> search =
        search_folders({&folder, 1}, summary.run, Client::default_patience, [] {});
    if (!search.front().volumes) {
      failed.insert(folder);
      continue;
    }
    RunSummary found =
        summarise(own_candidate(candidates_among(search, state.lineage), state.lineage), search.front());
    if (found.started_at && found.lacks.empty()) {
      found.origin.clear();
      found.samples = summary.samples;
      summary = std::move(found);
      return;
    }
  }
}

}  // namespace

Result<std::vector<RunSummary>> list_runs(Client& client, Range<RunNumber> runs) {
  Head as_of;
  Result<std::vector<RunSummary>> summaries = list_runs(client, runs, as_of);
  PLUCK_TRY(summaries);
  std::set<std::filesystem::path> failed;
  for (RunSummary& summary : *summaries) {
    if (!summary.lacks.empty() && summary.samples != RunSummary::Samples::stored) {
      recall_from_folders(summary, as_of.state, failed);
    }
  }
  return summaries;
}

Result<ArchivedRun> sum_up(Client& client, RunNumber run) {
  Head as_of;
  const Result<std::vector<RunSummary>> summaries = list_runs(client, {run, run + 1}, as_of);
  PLUCK_TRY(summaries);
  if (summaries->empty()) {
    return failure("there is no run {}", run);
  }
  const RunSummary& summary = summaries->front();
  return windows_of(client, run).map([&](TimeRange windows) {
    return ArchivedRun{run,           summary.started_at, summary.stopped_at,
                       summary.saved, summary.incomplete, summary.comment,
                       windows,       as_of.place.page};
  });
}

}  // namespace pluck
