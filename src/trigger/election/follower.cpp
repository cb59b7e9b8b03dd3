#include "trigger/election/follower.h"

#include <spdlog/spdlog.h>

#include "log/freed_pages.h"
#include "log/volumes.h"
#include "trigger/commit/wait_lister.h"
#include "trigger/model/dump_hits.h"

namespace pluck {
namespace {

/// A ledger that is more pages behind than this may be quicker to build afresh.
constexpr uint64_t max_lag = 4096;
constexpr Duration longest_usual_lag = 3s;
/// A sweep visits all slices of the keys.
constexpr uint64_t pages_between_sweeps = 8;

/// One that has no page loses nothing by it, and is as current as before.
void empty(Ledger& ledger) {
  const std::optional<Instant> current_at = ledger.head ? std::nullopt : ledger.current_at;
  ledger = {};
  ledger.current_at = current_at;
}

/// A fresh ledger takes all that this page and the later ones have.
PageNumber needed_whole_from(const PageHeader& head) {
  return head.state.wait_list ? head.number : std::min(head.state.unsaved_from, head.number);
}

/// The settings that stand in for lost ones may be of a smaller detector.
void give_up_on_absent_modules(Ledger& ledger) {
  for (auto next = ledger.unsaved.first(); next;) {
    const TriggerId id = next->id;
    if (!next->modules.empty() && next->modules.back().value >= ledger.settings.detector.modules) {
      ledger.give_up({id, id + 1});
    }
    next = ledger.unsaved.after(id);
  }
}

/// A hole's contents may be wider than the truth.
void abandon_what_it_lacks(Ledger& ledger) {
  LogState& state = ledger.header.state;
  const TriggerId last = trigger_id(state.run, state.counts.accepted);
  for (const TriggerRange range : ledger.in_holes.ranges) {
    for (TriggerRange rest = range & TriggerRange{TriggerId{1}, last + 1}; !rest.empty();) {
      const auto known = ledger.unsaved.after(rest.begin - 1);
      const TriggerId end = known ? std::min(known->id, rest.end) : rest.end;
      state.abandoned.add({rest.begin, end});
      rest.begin = end + 1;
    }
  }
}

}  // namespace

void Ledger::give_up(TriggerRange triggers) {
  const TriggerId before = std::max(triggers.begin, TriggerId{1}) - 1;
  for (auto next = unsaved.after(before); next && next->id < triggers.end;) {
    const TriggerId id = next->id;
    keys.give_up(next->decision);
    unsaved.erase(*next.entry, next.set());
    interim.erase(id);
    next = unsaved.after(id);
  }
}

bool Follower::advance_to(const std::optional<BlobRef>& head, Instant now) {
  while (scan_) {
    const std::optional<Result<>> taken = stage_ == Stage::applying ? apply_next() : take_next();
    if (!taken && (!scan_->finished() || !decoding_.empty())) {
      return false;
    }
    if (!taken && !scan_->error() && stage_ == Stage::finding_settings) {
      finish();
      break;
    }
    if (!taken || !*taken) {
      error_ = taken ? taken->error() : scan_->error().value_or(Error{});
      scan_.reset();
      decoding_.clear();
      ledger_ = {};
    }
  }
  if (ledger_.head == head) {
    error_.reset();
    ledger_.current_at = now;
    return true;
  }
  if (!head) {
    ledger_ = {};
    ledger_.current_at = now;
    return true;
  }
  target_ = {.ref = *head};
  aimed_at_ = now;
  stage_ = Stage::reading_head;
  scan_ = std::make_unique<LogScan>(LogScan::OnePage{}, blobs_, *head);
  return false;
}

Ledger Follower::take_ledger() {
  restore_hits(ledger_.header.state, ledger_.with_hits);
  abandon_what_it_lacks(ledger_);
  return std::exchange(ledger_, {});
}

bool Follower::keeps_up(Instant now) const {
  return ledger_.current_at && now < *ledger_.current_at + longest_usual_lag;
}

const LogState* Follower::newest_state() const {
  if (scan_ && stage_ != Stage::reading_head) {
    return &target_.header.state;
  }
  return ledger_.head ? &ledger_.header.state : nullptr;
}

void Follower::scan(Stage stage, LogScan::Wanted wanted) {
  stage_ = stage;
  const auto unless_freed = [this, wanted = std::move(wanted)](const PageContents& contents) {
    const bool is_freed = contents.pages.end <= whole_from(target_.header.state);
    if (is_freed && stage_ == Stage::finding_start && wanted(contents)) {
      skipped_times_.add(contents.decision_times());
    }
    return !is_freed && wanted(contents);
  };
  const auto in_its_turn = [this](const Hole& hole) {
    if (stage_ == Stage::applying) {
      decoding_.add(hole);
    } else {
      on_hole(hole);
    }
  };
  decoding_.clear();
  scan_ = std::make_unique<LogScan>(blobs_, target_.ref, unless_freed, in_its_turn);
}

std::optional<Result<>> Follower::take_next() {
  const std::optional<Page> page = scan_->next();
  if (!page) {
    return std::nullopt;
  }
  if (stage_ == Stage::reading_head) {
    return on_head(*page);
  }
  if (stage_ == Stage::finding_start) {
    if (!passes_over(*page)) {
      on_start(std::min(first_page_, page->header.number));
    }
    return Result<>{};
  }
  return page->body().map([&](const PageBody& body) {
    note_settings(*page, body);
    if (knows_settings()) {
      finish();
    }
  });
}

std::optional<Result<>> Follower::apply_next() {
  for (std::optional<Page> page; !decoding_.is_full() && (page = scan_->next());) {
    decoding_.add(std::move(*page));
  }
  const std::shared_ptr<const DecodingQueue::Item> item = decoding_.take();
  if (item == nullptr) {
    return std::nullopt;
  }
  if (item->hole) {
    on_hole(*item->hole);
    return Result<>{};
  }
  return item->body.and_then([&](const DecodedPage& body) { return apply(item->page, body); });
}

Result<> Follower::on_head(const Page& page) {
  target_ = page;
  const PageNumber known = ledger_.header.number;
  if (!ledger_.head || known >= page.header.number || known + 1 < whole_from(page.header.state)) {
    empty(ledger_);
  } else if (page.header.number - known <= max_lag) {
    read_on();
    return {};
  }
  first_page_ = page.header.number;
  skipped_times_ = {};
  const PageNumber needed = needed_whole_from(page.header);
  scan(Stage::finding_start, [horizon = horizon(), needed](const PageContents& contents) {
    return contents.pages.end > needed || contents.windows.overlaps(TimeRange{horizon, DetectorTime::max()});
  });
  return {};
}

/// A dump's window may reach the horizon from a page that is minutes old. Doubting its time is enough.
bool Follower::passes_over(const Page& page) {
  if (page.header.state.dumps.open.empty() || page.header.number >= needed_whole_from(target_.header)) {
    return false;
  }
  bool is_needed = false;
  const auto look_at = [&](const Accepted& accepted) {
    if (const Decision& decision = accepted.decision; decision.dump) {
      skipped_times_.add({decision.t, decision.t + 1ns});
    } else {
      is_needed = is_needed || decision.t >= horizon();
    }
  };
  return page.for_each_entry(look_at, [](const Saved& /*saved*/) {}) && !is_needed;
}

void Follower::read_on() {
  first_page_ = {};
  scan(Stage::applying, [next = ledger_.header.number + 1](const PageContents& contents) {
    return contents.pages.end > next;
  });
}

/// A fresh ledger would need the pages from `first` on. The one in hand is kept unless that saves pages, or a
/// standby that reads slowly would begin again for ever.
void Follower::on_start(PageNumber first) {
  if (ledger_.head && first <= ledger_.header.number + 1 + waiters_pages_) {
    read_on();
  } else {
    start_afresh_from(first);
  }
}

void Follower::start_afresh_from(PageNumber first) {
  const bool has_holes = ledger_.has_holes;
  empty(ledger_);
  ledger_.has_holes = has_holes;
  ledger_.keys.doubt({{{DetectorTime::min(), horizon()}}});
  ledger_.keys.doubt(skipped_times_);
  first_page_ = first;
  waiters_pages_ = 0;
  const LogState& state = target_.header.state;
  RangeSet<PageNumber> earlier = target_.header.ungated;
  for (const PageNumber page :
       {state.dumps.hits_page, state.run_page, state.configured_page, state.archived_runs_page}) {
    earlier.add({page, page + 1});
  }
  scan(Stage::applying, [first, earlier, &state](const PageContents& contents) {
    return contents.pages.end > first || earlier.overlaps(contents.pages) || concern_waiters(state, contents);
  });
}

Result<> Follower::apply(const Page& page, const DecodedPage& body) {
  note_settings(page, body.rest);
  if (page.header.number < first_page_) {
    if (const LogState& state = target_.header.state;
        state.wait_list && concern_waiters(state, page.header.contents)) {
      apply_decisions(page.header.number, body, state.wait_list->settled);
      ++waiters_pages_;
    }
    apply_records(page, body.saved);
    return {};
  }
  if (!std::exchange(follows_hole_, false) && ledger_.head &&
      (page.header.catalog.empty() || page.header.catalog.back().last_page.id != ledger_.head->id)) {
    return failure("log page {} does not follow the page that was read before it", page.header.number);
  }
  apply_decisions(page.header.number, body, {});
  apply_records(page, body.saved);
  if (page.ref.id == target_.ref.id || page.header.number.value % pages_between_sweeps == 0) {
    ledger_.keys.forget(page.header.written_at, retention_);
  }
  ledger_.head = page.ref;
  ledger_.header = page.header;
  if (page.ref.id != target_.ref.id) {
    return {};
  }
  if (knows_settings() || ledger_.lacks_settings_of == page.header.state.run) {
    finish();
  } else {
    scan(Stage::finding_settings,
         [start = trigger_id(page.header.state.run, 0)](const PageContents& contents) {
           return contents.accepted.contains(start);
         });
  }
  return {};
}

void Follower::apply_decisions(PageNumber page, const DecodedPage& body, const RangeSet<TriggerId>& settled) {
  constexpr size_t keys_ahead = 8;
  for (size_t place = 0; const DecodedPage::Key& key : body.keys) {
    ledger_.keys.prefetch(body.keys[std::min(place++ + keys_ahead, body.keys.size() - 1)].decision);
    if (settled.contains(key.trigger)) {
      continue;
    }
    ledger_.keys.add(key.decision, key.trigger, key.fingerprint);
    // The log's state has it while it is open, and afterwards its trace leads to a search.
    if (key.is_dump) {
      ledger_.keys.give_up(key.decision);
    }
  }
  const auto is_open = [&](const TriggerRow& row) { return !settled.contains(row.id); };
  for (const Rows& rows : body.accepted) {
    if (const RowSet open = settled.empty() ? rows.set() : rows.where(is_open); !open.empty()) {
      ledger_.unsaved.add(rows & open, {page});
    }
  }
  for (auto& [trigger, record] : interim_records_of(body.rest, last_awaited_)) {
    if (ledger_.unsaved.find(trigger)) {
      ledger_.interim[trigger] = std::move(record);
    }
  }
}

void Follower::apply_records(const Page& page, std::span<const DecodedPage::Record> records) {
  std::optional<DetectorTime> earliest_window = DetectorTime::max();
  for (const DecodedPage::Record& saved : records) {
    const auto trigger = ledger_.unsaved.find(saved.trigger);
    if (!trigger) {
      earliest_window.reset();
      continue;
    }
    earliest_window = std::min(earliest_window, std::optional(trigger->window.begin));
    ledger_.keys.mark_saved(trigger->decision, saved.is_complete);
    ledger_.unsaved.erase(*trigger.entry, trigger.set());
    ledger_.interim.erase(saved.trigger);
  }
  if (!records.empty()) {
    ledger_.ungated[page.header.number] = {page, earliest_window};
  }
  std::erase_if(ledger_.ungated, [this](const auto& entry) {
    return entry.first != target_.header.number && !target_.header.ungated.contains(entry.first);
  });
}

void Follower::on_hole(const Hole& hole) {
  const PageContents& lost = hole.contents;
  ledger_.has_holes = true;
  if (stage_ == Stage::finding_start) {
    first_page_ = std::min(first_page_, lost.pages.begin);
  } else if (stage_ == Stage::applying &&
             (lost.pages.end > first_page_ || concern_waiters(target_.header.state, lost))) {
    spdlog::error("log pages {} to {} are lost", lost.pages.begin, lost.pages.end - 1);
    follows_hole_ = true;
    ledger_.in_holes.add(lost.accepted);
    ledger_.in_holes.add(lost.saved);
    ledger_.keys.doubt(lost.decision_times());
    for (const TriggerRange triggers : lost.saved.ranges) {
      ledger_.give_up(triggers);
    }
  }
}

void Follower::note_settings(const Page& page, const PageBody& body) {
  if (const DumpLog& dumps = page.header.state.dumps;
      dumps.hits_page == page.header.number && dumps.hits_page > ledger_.with_hits.hits_page) {
    ledger_.with_hits = dumps;
  }
  for (const RunEvent& event : body.events) {
    if (std::optional<RunEvent> restatement = as_restatement(event, page.header.number)) {
      ledger_.settings = std::get<RunRestated>(restatement->what).start.settings;
      ledger_.restatement = std::move(restatement);
    } else if (const auto* configured = std::get_if<Configured>(&event.what);
               configured != nullptr && page.header.number >= ledger_.configured_page) {
      ledger_.configured = *configured;
      ledger_.configured_page = page.header.number;
    } else if (const auto* runs = std::get_if<ArchivedRuns>(&event.what);
               runs != nullptr && stage_ == Stage::applying) {
      ledger_.archived_runs = *runs;
    }
  }
}

bool Follower::knows_settings() const {
  const RunNumber run = ledger_.header.state.run;
  return run == RunNumber{0} || (ledger_.restatement && ledger_.restatement->run == run);
}

void Follower::finish() {
  scan_.reset();
  ledger_.current_at = aimed_at_;
  const LogState& state = ledger_.header.state;
  if (ledger_.configured_page != state.configured_page) {
    ledger_.configured.reset();
  }
  if (!knows_settings()) {
    ledger_.lacks_settings_of = state.run;
    ledger_.restatement.reset();
    ledger_.settings = settings_of(config_);
    give_up_on_absent_modules(ledger_);
  }
  // A leader that met a hole may have given up triggers that this node, having read those pages, still has.
  for (const TriggerRange triggers : state.abandoned.ranges) {
    ledger_.give_up(triggers);
  }
  for (auto next = ledger_.unsaved.first(); next;) {
    const TriggerId id = next->id;
    if (is_settled(state, id, next.entry->page) || is_in_closed_volume(state, id)) {
      ledger_.give_up({id, id + 1});
      next = ledger_.unsaved.after(id);
    } else {
      // A later volume may be closed before this one.
      const LoggedVolume* volume = find_volume(state, unarchived_volume_of(state, id).value());
      const bool is_cut = volume != nullptr && volume->is_cut();
      next = ledger_.unsaved.after(
          std::max(id, trigger_id(run_of(id), is_cut ? volume->triggers.end - 1 : max_trigger_number)));
    }
  }
}

}  // namespace pluck
