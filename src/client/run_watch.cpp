#include "client/run_watch.h"

#include "records/later_losses.h"

namespace pluck {

RunWatch::RunWatch(Reader& reader, RunInfo run)
    : reader_(reader),
      run_(std::move(run)),
      history_(run_.number, run_.started_at, run_.settings.detector),
      losses_{.settings = run_.start_is_lost},
      next_page_(run_.first_page) {}

Result<RunWatch> RunWatch::open(Reader& reader, RunNumber run) {
  Result<RunInfo> found = reader.find_run(run);
  PLUCK_TRY(found);
  RunWatch watch(reader, std::move(*found));
  PLUCK_TRY(watch.refresh());
  return watch;
}

Result<> RunWatch::refresh() {
  const Result<Head> head = reader_.head_for(run_);
  PLUCK_TRY(head);
  if (head->state.lineage != run_.lineage && !head->state.lineage.includes(run_.position())) {
    return failure(
        "the storage folders have been emptied or restored, so run {} is no longer the one that was being "
        "read",
        run_.number);
  }
  if (head->state.lineage != run_.lineage && !is_placed(run_.head_place)) {
    return failure("run {} was being read while the end of the log was unknown, and may have changed since",
                   run_.number);
  }
  run_.is_cut_short = head->state.cut_short.contains(run_.number);
  run_.head = head->page;
  run_.lineage = head->state.lineage;
  run_.head_place = head->place;
  run_.released = run_.released || (!run_.stands_alone() && is_released(head->state, run_.number));
  run_.open_dumps = run_.stands_alone() ? RangeSet<uint64_t>() : open_dumps_of(head->state, run_.number);
  if (!run_.stands_alone()) {
    run_.later_losses = later_losses_of(*head, run_.number);
  }
  as_of_ = head->run_clock;
  PLUCK_TRY(read_events());
  // A head without a place calls every run stopped, whether or not it was.
  if (is_placed(head->place) && pluck::has_stopped(head->state, run_.number) && !history_.has_stopped() &&
      !losses_.pages.empty() && !run_.stands_alone()) {
    PLUCK_TRY(stop_at_last_hole());
  }
  if (run_.stands_alone()) {
    end_with_archive(*run_.archive);
  }
  run_.open = !history_.has_stopped();
  return {};
}

/// Its head may be short of the run's end, and the manifest knows more.
void RunWatch::end_with_archive(const InArchive& archive) {
  losses_.pages.add(archive.tail.pages);
  if (archive.stopped_at && !history_.has_stopped()) {
    history_.add({run_.number, *archive.stopped_at, PhaseChanged{RunPhase::stopped}});
  }
}

Result<> RunWatch::check_can_follow() const {
  if (!has_stopped() && run_.stands_alone()) {
    return failure("run {} cannot be followed further: {}", run_.number, run_.archive->lacks());
  }
  if ((has_stopped() && run_.open_dumps.empty()) || is_placed(run_.head_place)) {
    return {};
  }
  return failure(
      "run {} cannot be followed further, since the end of the log is unknown; see `pluck salvage`",
      run_.number);
}

Result<Losses> RunWatch::lost_tail(uint64_t from, const RangeSet<uint64_t>& among) const {
  if (!run_.is_cut_short) {
    return Losses{};
  }
  const RecordQuery rest{.numbers = {{{from, max_trigger_number + 1}}},
                         .unsaved = RecordQuery::Unsaved::include,
                         .with_packs = false,
                         .as_saved = true};
  const auto pass = [&](const Record& record) {
    from = record.number() + 1;
    return Result<>();
  };
  Losses in_holes;
  PLUCK_TRY(reader_.read_records(run_, rest, pass, &in_holes));
  in_holes.records.add({from, max_trigger_number + 1});
  return Losses{.records = among.empty() ? in_holes.records : in_holes.records & among};
}

/// The run's end was in a hole, so the first page after it has to date that.
Result<> RunWatch::stop_at_last_hole() {
  const auto until_stopped = [this](const PageContents& /*pages*/) { return !history_.has_stopped(); };
  const auto stop = [this](const Page& page, const PageBody& /*body*/) {
    history_.add({run_.number, page.header.written_at, PhaseChanged{RunPhase::stopped}});
  };
  return reader_.read_pages(run_, losses_.pages.ranges.back().end, until_stopped, stop,
                            [](const Hole& /*hole*/) {});
}

Result<> RunWatch::read_events() {
  const auto has_events = [run = run_.number](const PageContents& pages) {
    return pages.events.contains(run);
  };
  const auto on_page = [&](const Page& page, const PageBody& body) {
    next_page_ = page.header.number + 1;
    if (page.header.state.run == run_.number) {
      least_triggers_ = page.header.state.counts.accepted;
    }
    std::ranges::for_each(body.events, [&](const RunEvent& event) { history_.add(event); });
  };
  return reader_.read_pages(run_, next_page_, has_events, on_page, [this](const Hole& hole) {
    next_page_ = hole.contents.pages.end;
    losses_.pages.add(hole.contents.pages);
  });
}

}  // namespace pluck
