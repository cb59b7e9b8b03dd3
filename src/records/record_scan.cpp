#include "records/record_scan.h"

#include <algorithm>
#include <cstring>

#include "format/codec.h"
#include "records/entry_checks.h"
#include "records/later_losses.h"

namespace pluck {
namespace {

constexpr size_t max_held_bytes = 32U << 20;

RangeSet<TriggerId> triggers_of(RunNumber run, const RangeSet<uint64_t>& numbers) {
  constexpr Range<uint64_t> all{1, max_trigger_number + 1};
  const TriggerId zero = trigger_id(run, 0);
  RangeSet<TriggerId> triggers;
  for (const Range<uint64_t> asked : numbers.empty() ? std::vector{all} : numbers.ranges) {
    if (const Range<uint64_t> possible = asked & all; !possible.empty()) {
      triggers.add({zero + possible.begin, zero + possible.end});
    }
  }
  return triggers;
}

/// A page holds keys and types as they are, and looking for one is many times quicker than decoding it.
bool may_match(const Page& page, const RecordQuery& query) {
  const auto may_have = [&](const std::optional<std::string>& text) {
    const Bytes wanted = text ? encode(*text, stored_version) : Bytes();
    return !text || memmem(page.encoded_body.data(), page.encoded_body.size(), wanted.data(),
                           wanted.size()) != nullptr;
  };
  return may_have(query.key) && may_have(query.type);
}

size_t footprint_of_lists(const PageBody& body) {
  size_t bytes = body.packs.size() * sizeof(PackRef);
  for (const std::vector<uint32_t>& list : body.pack_lists) {
    bytes += sizeof(std::vector<uint32_t>) + list.size() * sizeof(uint32_t);
  }
  return bytes;
}

}  // namespace

RunLookup::RunLookup(BlobSource& blobs, const Head& head, RunNumber run, std::optional<RunSettings> stand_in)
    : blobs_(blobs),
      stand_in_(std::move(stand_in)),
      latest_(head.state.run),
      run_{.number = run,
           .head = head.page,
           .open = !has_stopped(head.state, run),
           .released = is_released(head.state, run),
           .lineage = head.state.lineage,
           .head_place = head.place,
           .open_dumps = open_dumps_of(head.state, run),
           .later_losses = later_losses_of(head, run)},
      head_state_(head.state) {
  if (run > RunNumber{0} && run <= latest_) {
    const PageNumber from = run == latest_ ? head.state.run_page : PageNumber{};
    // A run that has pages on the storage nodes repeats its start there, so it needs no archive.
    freed_start_ = from < head.state.first_page ? std::optional(from) : std::nullopt;
    scan_from(std::max(from, head.state.first_page));
  }
}

void RunLookup::scan_from(PageNumber page) {
  first_hole_.reset();
  scan_.emplace(
      blobs_, run_.head, page,
      [start = trigger_id(run_.number, 0)](const PageContents& pages) {
        return pages.accepted.contains(start);
      },
      [this](const Hole& hole) { first_hole_ = first_hole_.value_or(hole.contents.pages); });
}

std::optional<Result<RunInfo>> RunLookup::poll() {
  if (!scan_) {
    return latest_ == RunNumber{0} ? failure("there is no run {}: no run has been started", run_.number)
                                   : failure("there is no run {}; the latest is {}", run_.number, latest_);
  }
  while (const std::optional<Page> page = scan_->next()) {
    if (std::optional<Result<RunInfo>> found = find_start(*page)) {
      return found;
    }
  }
  if (!scan_->finished()) {
    return std::nullopt;
  }
  if (const std::optional<PageNumber> from = std::exchange(freed_start_, std::nullopt)) {
    scan_from(*from);
    return std::nullopt;
  }
  if (!(dumps_ ? *dumps_ : dumps_.emplace(blobs_, run_, head_state_)).poll()) {
    return std::nullopt;
  }
  if (const std::optional<RunEvent>& start = dumps_->run_start()) {
    run_.id = run_.lineage.id_of(run_.number);
    return with_start(*start);
  }
  if (scan_->error() || !first_hole_ || !stand_in_ || std::exchange(run_.start_is_lost, true)) {
    return tl::unexpected(
        scan_->error().value_or(failure("the log has no start of run {}", run_.number).value()));
  }
  run_.settings = *stand_in_;
  run_.first_page = first_hole_->begin;
  scan_.emplace(
      blobs_, run_.head, first_hole_->end, [](const PageContents& /*pages*/) { return true; },
      [](const Hole& /*hole*/) {});
  return std::nullopt;
}

std::optional<Result<RunInfo>> RunLookup::find_start(const Page& page) {
  run_.id = page.header.state.lineage.id_of(run_.number);
  if (run_.start_is_lost) {
    run_.started_at = page.header.written_at;
    return run_;
  }
  const Result<PageBody> body = page.body();
  PLUCK_TRY(body);
  for (const RunEvent& event : body->events) {
    const std::optional<RunEvent> restatement = as_restatement(event, page.header.number);
    if (restatement && event.run == run_.number) {
      return with_start(*restatement);
    }
  }
  return std::nullopt;
}

Result<RunInfo> RunLookup::with_start(const RunEvent& restatement) {
  const auto& [start, first_page] = std::get<RunRestated>(restatement.what);
  if (!is_possible(start.settings)) {
    return failure("the log gives run {} impossible settings", run_.number);
  }
  run_.settings = start.settings;
  run_.comment = start.comment;
  run_.started_at = restatement.at;
  run_.first_page = first_page;
  return run_;
}

RecordScan::RecordScan(BlobSource& blobs, const RunInfo& run, RecordQuery query)
    : blobs_(blobs),
      run_(run),
      query_(query.with_clock_offset(run.clock_offset)),
      triggers_(triggers_of(run.number, query_.numbers)),
      first_page_(run.first_page),
      next_page_(run.first_page),
      losses_{.settings = run.start_is_lost} {
  if (run.stands_alone()) {
    leave_out(run.archive->tail);
  }
  continue_to(run.head);
}

void RecordScan::leave_out(const Losses& tail) {
  const RangeSet<TriggerId> absent =
      tail.records.empty() ? RangeSet<TriggerId>{} : triggers_of(run_.number, tail.records) & triggers_;
  if (!absent.empty()) {
    unseen_.push_back({{}, absent, tail.has_open_end()});
    triggers_ = triggers_ - absent;
  }
}

void RecordScan::note_lost(const RangeSet<TriggerId>& lost, bool has_open_end) {
  const TriggerId zero = trigger_id(run_.number, 0);
  for (const TriggerRange triggers : lost.ranges) {
    losses_.records.add({triggers.begin - zero, triggers.end - zero});
  }
  if (has_open_end) {
    losses_.records.add({lost.ranges.back().begin - zero, max_trigger_number + 1});
  }
}

void RecordScan::continue_to(const BlobRef& head) {
  head_ = head;
  looked_up_through_ = searched_through_ = {};
  run_.head = head;
  dumps_.reset();
  gap_search_.reset();
  for (; !awaited_.empty(); awaited_.pop_back()) {
    held_bytes_ += footprint(awaited_.back());
    held_.push_front(std::move(awaited_.back()));
  }
  straggler_scan_.reset();
  accepted_scan_.emplace(
      blobs_, head_, next_page_,
      [this](const PageContents& pages) {
        return triggers_.overlaps(pages.accepted) && query_.may_match(pages.windows);
      },
      std::bind_front(&RecordScan::on_hole, this));
}

void RecordScan::on_hole(const Hole& hole) {
  next_page_ = hole.contents.pages.end;
  RangeSet<TriggerId> lost = hole.contents.accepted & triggers_;
  lost.remove({{}, unseen_from_});
  if (lost.empty()) {
    return;
  }
  head_state_ = accepted_scan_->head_state();
  unseen_.push_back({hole.contents.pages, std::move(lost),
                     hole.contents.accepted.contains(trigger_id(run_.number, max_trigger_number))});
}

bool RecordScan::needs_dump_search() const {
  if (!unseen_.empty() || !is_first_settled()) {
    return !unseen_.empty();
  }
  // If the head has been freed, the state is that of the run's last page, in which a saved dump may be open.
  const Record& first = held_.front();
  return first.is_dump() && !first.saved && first.accepted.trigger > searched_through_ &&
         (is_lost(first) || !run_.open_dumps.contains(first.number()));
}

bool RecordScan::search_dumps() {
  if (!(dumps_ ? *dumps_ : dumps_.emplace(blobs_, run_, head_state_, query_.from(1).numbers)).poll()) {
    return false;
  }
  error_ = dumps_->error();
  for (const auto& [trigger, found] : dumps_->found()) {
    Record* const held = find_held(trigger);
    if (held != nullptr && !held->saved && found.saved) {
      give_record(*held, found.missing, found.dump);
    }
    for (Unseen& unseen : unseen_) {
      if (held == nullptr && unseen.triggers.contains(trigger)) {
        recovered_.emplace(trigger, found);
      }
      unseen.triggers.remove({trigger, trigger + 1});
    }
  }
  for (const Unseen& unseen : std::exchange(unseen_, {})) {
    if (!unseen.triggers.empty()) {
      losses_.pages.add(unseen.pages);
      note_lost(unseen.triggers, unseen.has_open_end);
    }
  }
  searched_through_ = held_.empty() ? searched_through_ : held_.back().accepted.trigger;
  return true;
}

/// A release frees the manifests too.
bool RecordScan::lacks_gaps(const Record& record) const {
  return record.dump && record.dump->has_more_gaps && !run_.released &&
         record.accepted.trigger != has_all_gaps_;
}

bool RecordScan::search_gaps() {
  Record& dump = held_.front();
  std::optional<Result<DumpGapSearch::Found>> found =
      (gap_search_ ? *gap_search_ : gap_search_.emplace(blobs_, run_.settings.detector, dump)).poll();
  if (!found) {
    return false;
  }
  gap_search_.reset();
  has_all_gaps_ = dump.accepted.trigger;
  if (*found) {
    DumpEntry entry = *dump.dump;
    entry.has_more_gaps = !(*found)->are_all;
    give_record(dump, std::move((*found)->gaps), std::make_shared<const DumpEntry>(std::move(entry)));
  } else {
    error_ = found->error();
  }
  return true;
}

bool RecordScan::is_turn_of_recovered() const {
  return !recovered_.empty() && (held_.empty() ? accepted_scan_->finished()
                                               : recovered_.begin()->first <= held_.front().accepted.trigger);
}

/// The catalog may have taken a hole for wider than it is, so that the dump has been seen after all.
void RecordScan::hold_first_recovered() {
  Record found = std::move(recovered_.extract(recovered_.begin()).mapped());
  if (find_held(found.accepted.trigger) != nullptr || !is_wanted(found.accepted)) {
    return;
  }
  held_.push_front(
      {.accepted = std::move(found.accepted), .accepted_in = found.accepted_in, .excerpt = query_.excerpt});
  held_bytes_ += footprint(held_.front());
  if (found.saved) {
    give_record(held_.front(), std::move(found.missing), found.dump);
  }
}

RangeSet<uint64_t> RecordScan::awaited_dumps() const {
  RangeSet<uint64_t> numbers;
  for (const Record& dump : awaited_) {
    numbers.add({dump.number(), dump.number() + 1});
  }
  return numbers;
}

bool RecordScan::is_first_settled() const {
  return !held_.empty() && (held_.front().saved || held_.front().accepted.trigger <= looked_up_through_);
}

/// Only for a record that has been looked up. A volume is closed only once all its triggers are saved.
bool RecordScan::is_lost(const Record& record) const {
  return !record.saved &&
         (run_.stands_alone() || is_settled(head_state_, record.accepted.trigger, record.accepted_in));
}

std::optional<Record> RecordScan::next() {
  while (!finished()) {
    if (needs_dump_search()) {
      if (!search_dumps()) {
        break;
      }
    } else if (is_turn_of_recovered()) {
      hold_first_recovered();
    } else if (is_first_settled() && lacks_gaps(held_.front())) {
      if (!search_gaps()) {
        break;
      }
    } else if (is_first_settled()) {
      held_.front().lost = is_lost(held_.front());
      held_bytes_ -= footprint(held_.front());
      std::optional<Record> record = std::move(held_.front());
      held_.pop_front();
      write_out_lists(*record);
      record->is_suspect = run_.later_losses.suspects.contains(record->number());
      if (query_.incomplete && record->saved && record->complete()) {
        continue;
      }
      if (record->saved || query_.unsaved == RecordQuery::Unsaved::include) {
        return record;
      }
      if (record->is_dump()) {
        passed_dumps_.add({record->number(), record->number() + 1});
      }
      if (record->lost) {
        losses_.records.add({record->number(), record->number() + 1});
      } else if (query_.unsaved == RecordQuery::Unsaved::stop) {
        run_.open_dumps.add({record->number(), record->number() + 1});
        awaited_.push_back(std::move(*record));
      }
    } else if (!read_more()) {
      break;
    }
  }
  return std::nullopt;
}

void RecordScan::write_out_lists(Record& record) {
  const std::shared_ptr<const PageBody> body = std::exchange(record.lists_in, nullptr);
  if (!body) {
    return;
  }
  const std::vector<uint32_t> places = body->packs_in(std::exchange(record.lists, {}));
  record.packs.reserve(record.packs.size() + places.size());
  for (const uint32_t place : places) {
    record.packs.push_back(body->packs[place]);
  }
  if (body.use_count() == 1) {
    held_bytes_ -= footprint_of_lists(*body);
  }
}

bool RecordScan::finished() const {
  if (error_) {
    return true;
  }
  if (!unseen_.empty() || is_turn_of_recovered()) {
    return false;
  }
  if (held_.empty()) {
    return accepted_scan_->finished();
  }
  return query_.unsaved == RecordQuery::Unsaved::stop && !held_.front().saved && !held_.front().is_dump() &&
         held_.front().accepted.trigger <= looked_up_through_ && !is_lost(held_.front());
}

/// False if it has to wait for a page.
bool RecordScan::read_more() {
  if (straggler_scan_ && straggler_scan_->finished()) {
    looked_up_through_ = stragglers_.ranges.back().end - 1;
    head_state_ = straggler_scan_->head_state();
    straggler_scan_.reset();
    return true;
  }
  if (straggler_scan_) {
    return read_page(*straggler_scan_, false);
  }
  if (held_bytes_ < max_held_bytes && !accepted_scan_->finished()) {
    return read_page(*accepted_scan_, true);
  }
  look_up_stragglers();
  return true;
}

bool RecordScan::read_page(PatientScan& scan, bool take_accepted) {
  const std::optional<Page> page = scan.next();
  if (!page) {
    error_ = scan.error();
    return scan.finished();
  }
  if (take_accepted) {
    next_page_ = page->header.number + 1;
    unseen_from_ = std::max(unseen_from_, page->header.contents.accepted.ranges.back().end);
  }
  if (held_.empty() && !may_match(*page, query_)) {
    return true;
  }
  Result<PageBody> body = page->body();
  if (!body) {
    error_ = body.error();
    return true;
  }
  if (take_accepted) {
    hold(body->accepted, page->header.number);
  }
  gaps_.complete(page->header, *body);
  join(*body, page->header.number);
  return true;
}

void RecordScan::look_up_stragglers() {
  stragglers_ = {};
  for (const Record& record : held_) {
    if (!record.saved) {
      stragglers_.add({record.accepted.trigger, record.accepted.trigger + 1});
    }
  }
  straggler_scan_.emplace(
      blobs_, head_, first_page_,
      [this](const PageContents& pages) { return stragglers_.overlaps(pages.saved); },
      [](const Hole& /*hole*/) {});
}

void RecordScan::hold(std::span<Accepted> entries, PageNumber page) {
  for (Accepted& accepted : entries) {
    if (triggers_.contains(accepted.trigger) && is_wanted(accepted)) {
      held_.push_back({.accepted = std::move(accepted), .accepted_in = page, .excerpt = query_.excerpt});
      held_bytes_ += footprint(held_.back());
    }
  }
}

bool RecordScan::is_wanted(const Accepted& accepted) {
  if (!is_possible(accepted, run_.settings.detector)) {
    error_ = failure("the log gives trigger {} an impossible window or module", number_of(accepted.trigger))
                 .value();
    return false;
  }
  return query_.matches(accepted, run_.settings.detector);
}

Record* RecordScan::find_held(TriggerId trigger) {
  const auto trigger_of = [](const Record& record) { return record.accepted.trigger; };
  if (held_.empty() || trigger < trigger_of(held_.front()) || trigger > trigger_of(held_.back())) {
    return nullptr;
  }
  // Without a filter the numbers are consecutive.
  const uint64_t place = trigger - trigger_of(held_.front());
  if (place < held_.size() && trigger_of(held_[place]) == trigger) {
    return &held_[place];
  }
  const auto found = std::ranges::lower_bound(held_, trigger, {}, trigger_of);
  return found != held_.end() && trigger_of(*found) == trigger ? &*found : nullptr;
}

void RecordScan::give_record(Record& record, std::vector<Gap> missing,
                             std::shared_ptr<const DumpEntry> dump) {
  if (!is_possible(missing, record.accepted, run_.settings.detector)) {
    error_ = failure("the log gives record {} a gap outside its window", record.number()).value();
  }
  held_bytes_ -= footprint(record);
  record.saved = true;
  record.missing = std::move(missing);
  record.dump = std::move(dump);
  held_bytes_ += footprint(record);
}

void RecordScan::join(PageBody& body, PageNumber page) {
  const auto lists = body.pack_lists.empty() || !query_.with_packs
                         ? nullptr
                         : std::make_shared<const PageBody>(
                               PageBody{.packs = body.packs, .pack_lists = std::move(body.pack_lists)});
  for (Saved& saved : body.saved) {
    Record* const record = find_held(saved.trigger);
    if (record == nullptr || record->saved) {
      continue;
    }
    if (query_.with_packs) {
      for (const uint32_t pack : saved.packs) {
        record->packs.push_back(body.packs[pack]);
      }
      record->lists_in = saved.lists.empty() ? nullptr : lists;
      record->lists.assign(saved.lists.begin(), saved.lists.end());
    }
    held_bytes_ += record->packs.size() * sizeof(PackRef);
    give_record(*record, std::move(saved.missing),
                record->is_dump() ? find_dump_entry(body.events, page, saved.trigger) : nullptr);
  }
  // The lists count once, for as long as a held record shares them.
  if (lists.use_count() > 1) {
    held_bytes_ += footprint_of_lists(*lists);
  }
}

}  // namespace pluck
