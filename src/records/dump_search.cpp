#include "records/dump_search.h"

namespace pluck {

Record* DumpSearch::note(const auto& dump) {
  const TriggerId trigger = dump.accepted.trigger;
  if (run_of(trigger) != run_ || !numbers_.contains(number_of(trigger))) {
    return nullptr;
  }
  run_start_ = RunEvent{run_, dump.run_started_at, dump.run};
  return &(found_[trigger] = {.accepted = dump.accepted, .accepted_in = dump.accepted_in});
}

DumpSearch::DumpSearch(BlobSource& blobs, const RunInfo& run, const LogState& state,
                       RangeSet<uint64_t> numbers)
    : blobs_(blobs),
      run_(run.number),
      numbers_(std::move(numbers)),
      is_done_(!run.stands_alone() && state.dumps.volumes == 0) {
  if (run.stands_alone() || is_done_) {
    return;
  }
  std::ranges::for_each(state.dumps.open, [this](const OpenDump& dump) { note(dump); });
  scan_.emplace(
      blobs, run.head, state.first_page,
      [sign = trigger_id(run_, 0)](const PageContents& pages) { return pages.saved.contains(sign); },
      [](const Hole& /*hole*/) {});
}

bool DumpSearch::poll() {
  if (scan_) {
    while (const std::optional<Page> page = scan_->next()) {
      take(*page);
    }
    if (!scan_->finished()) {
      return false;
    }
    error_ = error_ ? error_ : scan_->error();
    scan_.reset();
  }
  if (!is_done_ && !std::exchange(has_asked_archive_, true)) {
    blobs_.find_dump_pages(numbers_, lifetime_.guard([this](const Page& page) { take(page); }),
                           lifetime_.guard([this](const Result<>& result) {
                             error_ = result ? error_ : result.error();
                             is_done_ = true;
                           }));
  }
  return is_done_;
}

void DumpSearch::take(const Page& page) {
  Result<PageBody> body = page.body();
  if (!body) {
    error_ = body.error();
    return;
  }
  for (Saved& saved : body->saved) {
    const auto entry = find_dump_entry(body->events, page.header.number, saved.trigger);
    if (Record* record = entry ? note(*entry) : nullptr) {
      record->saved = true;
      record->missing = std::move(saved.missing);
      record->dump = entry;
    }
  }
}

std::shared_ptr<const DumpEntry> find_dump_entry(std::span<const RunEvent> events, PageNumber page,
                                                 TriggerId trigger) {
  for (const RunEvent& event : events) {
    if (const auto* dump = std::get_if<DumpSaved>(&event.what);
        dump != nullptr && dump->accepted.trigger == trigger) {
      return std::make_shared<const DumpEntry>(DumpEntry{*dump, page});
    }
  }
  return nullptr;
}

}  // namespace pluck
