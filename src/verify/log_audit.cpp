#include "verify/log_audit.h"

#include <fmt/ranges.h>

#include "records/dump_search.h"

namespace pluck {
namespace {

constexpr size_t max_checks = 256;
/// Over a link whose queue many readers have filled, dialling a node takes several seconds.
constexpr Duration check_patience = 15s;
/// Records share a pack only for the length of the buffer, in which far fewer than this are written.
constexpr size_t remembered_packs = 1U << 20;

std::string describe_too_few(BlobSource::Copies found) {
  std::vector<StorageId>& copies = found.good;
  std::ranges::sort(copies);
  if (copies.size() > 1) {
    return fmt::format("good copies on one host only, on storage-{}{}{}", fmt::join(copies, " and storage-"),
                       found.unheard.empty() ? "" : ", unless there is one on the silent storage-",
                       fmt::join(found.unheard, " or storage-"));
  }
  if (!found.unheard.empty()) {
    return fmt::format("copies that could not be checked: no answer came from storage-{}{}",
                       fmt::join(found.unheard, ", storage-"),
                       copies.empty() ? "" : fmt::format(", and storage-{} has a good one", copies[0]));
  }
  return copies.empty() ? "no good copy" : fmt::format("only one good copy, on storage-{}", copies[0]);
}

}  // namespace

LogAudit::LogAudit(BlobSource& blobs, const RunInfo& run, VerifyPart part, VerifyReport& report,
                   RangeSet<uint64_t> released, std::span<const Record> dumps)
    : blobs_(blobs),
      run_(run),
      part_(part),
      report_(report),
      released_(std::move(released)),
      dumps_(dumps),
      dump_blobs_(blobs),
      scan_(
          blobs, run.head, run.first_page, [this](const PageContents& pages) { return is_wanted(pages); },
          std::bind_front(&LogAudit::note_hole, this)) {
  for (const Record& dump : dumps) {
    if (!run.released && !released_.contains(dump.number())) {
      dump_blobs_.add(dump.dump->manifests);
    }
  }
}

bool LogAudit::is_wanted(const PageContents& pages) const {
  const TriggerRange triggers{trigger_id(run_.number, 0), trigger_id(run_.number + 1, 0)};
  return !past_the_run_ || pages.accepted.overlaps(triggers) || pages.saved.overlaps(triggers);
}

bool LogAudit::poll() {
  for (std::optional<Page> page; unchecked_.size() < max_checks && (page = scan_.next());) {
    check_page(*page);
  }
  for (std::optional<BlobRef> blob; unchecked_.size() < max_checks && (blob = dump_blobs_.next());) {
    note_blob({*blob, {}, true});
  }
  for (; checking_ < max_checks && !unchecked_.empty(); unchecked_.pop_front()) {
    check_unless_archived(unchecked_.front());
  }
  if (!scan_.finished() || !dump_blobs_.idle() || checking_ > 0) {
    return false;
  }
  if (const std::optional<Error> error = scan_.error() ? scan_.error() : dump_blobs_.error()) {
    report_.faults.add(error->message);
  } else {
    check_totals();
  }
  return true;
}

void LogAudit::note_hole(const Hole& hole) {
  report_.losses.pages.add(hole.contents.pages);
  const TriggerId zero = trigger_id(run_.number, 0);
  const RangeSet<TriggerId> due{{{zero + last_accepted_ + 1, zero + max_trigger_number + 1}}};
  for (const TriggerRange lost : (hole.contents.accepted & due).ranges) {
    lost_decisions_.add({lost.begin - zero, lost.end - zero});
  }
}

void LogAudit::check_page(const Page& page) {
  note_blob({page.ref, page.header.number, false});
  const LogState& state = page.header.state;
  past_the_run_ = state.run > run_.number || state.phase == RunPhase::stopped;
  // After a roll, the log no longer counts the old run's entries.
  if (state.run == run_.number) {
    logged_counts_ = state.counts;
  }
  Result<PageBody> body = page.body();
  if (!body) {
    report_.faults.add(body.error().message);
    return;
  }
  for (const Accepted& accepted : body->accepted) {
    if (run_of(accepted.trigger) == run_.number) {
      check_accepted(accepted);
    }
  }
  for (const Saved& saved : body->saved) {
    if (run_of(saved.trigger) == run_.number) {
      check_saved(number_of(saved.trigger), saved.missing.empty());
      if (state.damaged.exact.contains(saved.trigger) &&
          find_dump_entry(body->events, page.header.number, saved.trigger)) {
        report_.faults.add(
            fmt::format("dump {} has gaps, and may have been saved with those samples before the salvage",
                        number_of(saved.trigger)));
      }
    }
  }
  std::erase_if(body->saved,
                [this](const Saved& saved) { return released_.contains(number_of(saved.trigger)); });
  for (const uint32_t pack : body->packs_of(run_.number)) {
    if (!run_.released && is_new_pack(body->packs[pack].blob.id)) {
      note_blob({body->packs[pack].blob, page.header.number, true});
    }
  }
}

void LogAudit::check_accepted(const Accepted& accepted) {
  ++report_.accepted;
  const uint64_t number = number_of(accepted.trigger);
  if (number != last_accepted_ + 1 && (number <= last_accepted_ || !lost_decisions_.contains(number - 1))) {
    report_.faults.add(fmt::format("trigger {} was accepted where {} was due", number, last_accepted_ + 1));
  }
  last_accepted_ = std::max(last_accepted_, number);
}

void LogAudit::check_saved(uint64_t number, bool is_complete) {
  if (lost_decisions_.contains(number)) {
    return;
  }
  if (number == 0 || number > last_accepted_) {
    report_.faults.add(fmt::format("trigger {} has a record, but had not been accepted", number));
  } else if (saved_.contains(number)) {
    report_.faults.add(fmt::format("trigger {} has a second record", number));
  } else {
    saved_.add({number, number + 1});
    ++report_.records;
    report_.records_checked += part_.has_trigger(number) ? 1 : 0;
    report_.incomplete += is_complete ? 0 : 1;
  }
}

void LogAudit::note_blob(const Blob& blob) {
  if (part_.has_page(blob.page == PageNumber{} ? blob.ref.id.serial : blob.page.value)) {
    ++(blob.is_pack ? report_.packs : report_.pages);
    unchecked_.push_back(blob);
  }
}

bool LogAudit::is_new_pack(const BlobId& id) {
  if (packs_.size() == remembered_packs) {
    earlier_packs_ = std::exchange(packs_, {});
  }
  return packs_.insert(id).second && !earlier_packs_.contains(id);
}

void LogAudit::check_unless_archived(const Blob& blob) {
  ++checking_;
  blobs_.check_archived(blob.ref, lifetime_.guard([this, blob](bool is_archived) {
    if (is_archived) {
      --checking_;
    } else {
      check_copies(blob);
    }
  }));
}

/// One that is in folders now has been archived meanwhile.
void LogAudit::check_copies(const Blob& blob) {
  blobs_.check_copies(
      blob.ref, check_patience, lifetime_.guard([this, blob](const BlobSource::Copies& copies) {
        --checking_;
        report_.single_rack_blobs += copies.share_a_rack ? 1 : 0;
        if (copies.folders.empty() && !blobs_.are_apart(copies.good)) {
          report_.faults.add(
              fmt::format("{}{} has {}", blob.is_pack ? "a pack of " : "",
                          blob.page == PageNumber{} ? "a dump" : fmt::format("log page {}", blob.page),
                          describe_too_few(copies)));
        }
      }));
}

void LogAudit::check_totals() {
  for (const Record& dump : dumps_) {
    if (!saved_.contains(dump.number()) && dump.number() <= last_accepted_) {
      check_saved(dump.number(), dump.complete());
    }
  }
  // What holes have cost is named by those who read the records.
  if (!report_.losses.pages.empty()) {
    return;
  }
  if (logged_counts_ &&
      (logged_counts_->accepted > report_.accepted || logged_counts_->saved > report_.records)) {
    report_.faults.add(fmt::format("the log counts {} accepted and {} saved, but its pages hold {} and {}",
                                   logged_counts_->accepted, logged_counts_->saved, report_.accepted,
                                   report_.records));
  }
  if (run_.open) {
    return;
  }
  RangeSet<uint64_t> accepted;
  accepted.add({1, last_accepted_ + 1});
  if (const RangeSet<uint64_t> dumps = run_.open_dumps - saved_; !dumps.empty()) {
    report_.faults.add(not_saved_yet(dumps));
  }
  const RangeSet<uint64_t> unsaved = accepted - saved_ - run_.open_dumps;
  for (const Range<uint64_t> range : unsaved.ranges) {
    report_.faults.add(range.size() == 1
                           ? fmt::format("trigger {} has no record", range.begin)
                           : fmt::format("triggers {} to {} have no record", range.begin, range.end - 1));
  }
}

}  // namespace pluck
