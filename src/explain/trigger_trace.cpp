#include "explain/trigger_trace.h"

namespace pluck {
namespace {

/// Each check has storage nodes read a whole blob, and data taking comes first.
constexpr size_t checks_at_once = 4;
/// The leader may log a wrong clock this much later than the first record that it has cost samples.
constexpr Duration time_to_log_clock = 1500ms;
constexpr uint64_t pages_to_log_clock = 2000;
/// Pages come fast for only the first seconds of a stall, and then one a second.
constexpr uint64_t pages_to_log_commit = 4000;

void note_entries(TriggerTrace& trace, const Page& page, const PageBody& body) {
  const TriggerId trigger = trace.record.accepted.trigger;
  const TriggerTrace::Entry entry{page.header.number, page.header.epoch, page.header.written_at};
  if (std::ranges::count(body.accepted, trigger, &Accepted::trigger) > 0) {
    trace.accepted = entry;
    trace.readout = page.header.state.readout;
    trace.arrived_at = entry.written_at;
    for (const DecisionsWait& arrival : page.header.arrivals) {
      trace.arrived_at = arrival.first <= trigger ? entry.written_at - arrival.waited : trace.arrived_at;
    }
    trace.blobs.push_back({TriggerTrace::Blob::Holds::decision, page.ref});
  }
  if (std::ranges::count(body.saved, trigger, &Saved::trigger) > 0) {
    trace.saved = entry;
    trace.blobs.push_back({TriggerTrace::Blob::Holds::record, page.ref});
  }
}

Result<> find_entries(Client& client, const RunInfo& run, TriggerTrace& trace) {
  const auto has_entry = [trigger = trace.record.accepted.trigger](const PageContents& pages) {
    return pages.accepted.contains(trigger) || pages.saved.contains(trigger);
  };
  return client.read_pages(run, run.first_page, has_entry, std::bind_front(note_entries, std::ref(trace)),
                           [](const Hole& /*hole*/) {});
}

Result<> find_archived_dump(Client& client, const RunInfo& run, TriggerTrace& trace) {
  const auto note = [&](const Page& page) {
    if (const Result<PageBody> body = page.body(); body && !trace.saved) {
      note_entries(trace, page, *body);
    }
  };
  std::optional<Result<>> outcome;
  const uint64_t number = trace.record.number();
  client.blobs_of(run).find_dump_pages({{{number, number + 1}}}, note,
                                       [&](const Result<>& result) { outcome = result; });
  client.work_until([&] { return outcome.has_value(); });
  return outcome.value();
}

/// A page cannot know when it will be committed, so a later one tells.
Result<> find_slow_commits(Client& client, const RunInfo& run, TriggerTrace& trace) {
  const auto find = [&](TriggerTrace::Entry& entry) {
    const auto may_tell = [&](const PageContents& pages) {
      return entry.commit_took == 0ns && pages.events.contains(run.number) &&
             pages.pages.begin <= entry.page + pages_to_log_commit;
    };
    const auto note = [&](const Page& page, const PageBody& /*body*/) {
      for (const SlowCommit& commit : page.header.slow_commits) {
        entry.commit_took = commit.page == entry.page ? commit.took : entry.commit_took;
      }
    };
    return client.read_pages(run, entry.page, may_tell, note, [](const Hole& /*hole*/) {});
  };
  PLUCK_TRY(find(trace.accepted));
  return trace.saved ? find(*trace.saved) : Result<>{};
}

/// Nothing if the event changes none. Those of a run end with it.
std::optional<std::vector<WrongClock>> wrong_clocks_after(const RunEvent& event, RunNumber in_force_in) {
  if (const auto* change = std::get_if<WrongClocksChanged>(&event.what)) {
    return change->clocks;
  }
  const auto* change = std::get_if<PhaseChanged>(&event.what);
  const bool has_stopped =
      change != nullptr && change->phase == RunPhase::stopped && event.run == in_force_in;
  return has_stopped || std::holds_alternative<RunStarted>(event.what)
             ? std::optional(std::vector<WrongClock>{})
             : std::nullopt;
}

/// A wrong clock matters if it was logged between the window and the record, by the times or by the order of
/// the pages, since the times may be wrong too. It is logged in the latest run, which may not be the
/// trigger's.
Result<> find_wrong_clocks(Client& client, const RunInfo& run, TriggerTrace& trace) {
  const TriggerTrace::Entry last = trace.saved.value_or(trace.accepted);
  const TimeRange life{trace.record.window().begin, last.written_at + time_to_log_clock};
  const RunInfo first = life.begin < run.started_at ? client.find_run(run.number - 1).value_or(run) : run;
  const Range<RunNumber> runs{first.number, RunNumber{max_run_number} + 1};
  std::vector<WrongClock> in_force;
  RunNumber in_force_in;
  const auto note = [&](const Page& page, const PageBody& body) {
    for (const RunEvent& event : body.events) {
      const std::optional<std::vector<WrongClock>> clocks = wrong_clocks_after(event, in_force_in);
      if (!clocks || !runs.contains(event.run) ||
          (page.header.number > last.page && !life.contains(event.at))) {
        continue;
      }
      if (page.header.number >= trace.accepted.page || life.contains(event.at)) {
        std::ranges::copy(in_force, std::back_inserter(trace.wrong_clocks));
      }
      in_force = *clocks;
      in_force_in = event.run;
    }
  };
  const auto has_events = [&](const PageContents& pages) {
    return pages.events.overlaps(runs) && pages.pages.begin <= last.page + pages_to_log_clock;
  };
  PLUCK_TRY(client.read_pages(run, first.first_page, has_events, note, [](const Hole& /*hole*/) {}));
  std::ranges::copy(in_force, std::back_inserter(trace.wrong_clocks));
  return {};
}

void find_copies(Client& client, const RunInfo& run, std::span<TriggerTrace::Blob> blobs) {
  size_t asked = 0;
  size_t answered = 0;
  client.work_until([&] {
    for (; asked < std::min(blobs.size(), answered + checks_at_once); ++asked) {
      client.blobs_of(run).check_copies(blobs[asked].ref, 0s, [&, place = asked](BlobSource::Copies copies) {
        std::ranges::sort(copies.good);
        blobs[place].copies = std::move(copies.good);
        blobs[place].unheard = std::move(copies.unheard);
        blobs[place].folders = std::move(copies.folders);
        ++answered;
      });
    }
    return answered == blobs.size();
  });
}

}  // namespace

Result<TriggerTrace> trace_trigger(Client& client, const RunInfo& run, Record record) {
  TriggerTrace trace{std::move(record)};
  trace.arrived_at = trace.record.accepted.decision.t;
  PLUCK_TRY(find_entries(client, run, trace));
  if (trace.record.dump && !trace.saved) {
    PLUCK_TRY(find_archived_dump(client, run, trace));
  }
  PLUCK_TRY(find_slow_commits(client, run, trace));
  if (!trace.record.missing.empty()) {
    PLUCK_TRY(find_wrong_clocks(client, run, trace));
  }
  if (!run.released) {
    for (const PackRef& pack : trace.record.packs) {
      trace.blobs.push_back({TriggerTrace::Blob::Holds::samples, pack.blob});
    }
    for (const ManifestRef& head :
         trace.record.dump ? trace.record.dump->manifests : std::span<const ManifestRef>()) {
      trace.blobs.push_back({TriggerTrace::Blob::Holds::manifest, head.blob});
    }
  }
  find_copies(client, run, trace.blobs);
  return trace;
}

}  // namespace pluck
