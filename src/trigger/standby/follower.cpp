#include "trigger/standby/follower.h"

#include "trigger/intake/candidate.h"

namespace pluck {
namespace {

/// A ledger that is more pages behind than this is quicker to build afresh.
constexpr uint64_t max_lag = 4096;

}  // namespace

bool Follower::advance_to(const std::optional<BlobRef>& head) {
  while (scan_) {
    std::optional<Page> page = scan_->next();
    if (!page && !scan_->finished()) {
      return false;
    }
    const Result<> taken = page ? take(*page) : tl::unexpected(scan_->error().value_or(Error{}));
    if (!taken) {
      error_ = taken.error();
      scan_.reset();
      ledger_ = {};
    }
  }
  if (ledger_.head == head) {
    error_.reset();
    return true;
  }
  if (!head) {
    ledger_ = {};
    return true;
  }
  target_ = {.ref = *head};
  stage_ = Stage::reading_head;
  scan_ = std::make_unique<LogScan>(LogScan::OnePage{}, blobs_, *head);
  return false;
}

void Follower::scan(Stage stage, LogScan::Wanted wanted) {
  stage_ = stage;
  scan_ = std::make_unique<LogScan>(blobs_, target_.ref, std::move(wanted));
}

Result<> Follower::take(const Page& page) {
  switch (stage_) {
    case Stage::reading_head:
      return on_head(page);
    case Stage::finding_start:
      start_afresh_from(page.header.number);
      return {};
    case Stage::applying:
      return apply(page);
  }
  return {};
}

Result<> Follower::on_head(const Page& page) {
  target_ = page;
  const PageNumber known = ledger_.header.number;
  if (ledger_.head && known < page.header.number && page.header.number - known <= max_lag) {
    scan(Stage::applying, [known](const PageContents& contents) { return contents.pages.end > known + 1; });
    return {};
  }
  ledger_ = {};
  const DetectorTime horizon = page.header.written_at - retention_;
  ledger_.keys.forget(page.header.written_at, retention_);
  const PageNumber needed = std::min(page.header.state.unsaved_from, page.header.number);
  scan(Stage::finding_start, [horizon, needed](const PageContents& contents) {
    return contents.pages.end > needed || contents.windows.overlaps(TimeRange{horizon, DetectorTime::max()});
  });
  return {};
}

void Follower::start_afresh_from(PageNumber first) {
  first_page_ = first;
  scan(Stage::applying, [first, run_page = target_.header.state.run_page](const PageContents& contents) {
    return contents.pages.end > first || contents.pages.contains(run_page);
  });
}

Result<> Follower::apply(const Page& page) {
  Result<PageBody> body = page.body();
  PLUCK_TRY(body);
  for (RunEvent& event : body->events) {
    if (auto* started = std::get_if<RunStarted>(&event.what)) {
      ledger_.settings = std::move(started->settings);
    }
  }
  if (page.header.number < first_page_) {
    return {};
  }
  if (ledger_.head &&
      (page.header.catalog.empty() || page.header.catalog.back().last_page.id != ledger_.head->id)) {
    return failure("log page {} does not follow the page that was read before it", page.header.number);
  }
  for (Accepted& accepted : body->accepted) {
    Trigger& trigger = ledger_.unsaved.add(accepted.trigger);
    trigger.decision = DecisionId::of(accepted.decision);
    trigger.page = page.header.number;
    trigger.window = accepted.decision.window();
    trigger.modules = std::move(accepted.modules);
    trigger.share = share_of(accepted.decision.type, config_);
    ledger_.keys.add(trigger.decision, trigger.id, fingerprint_of(accepted.decision));
  }
  for (const Saved& saved : body->saved) {
    if (const Trigger* trigger = ledger_.unsaved.find(saved.trigger)) {
      ledger_.keys.mark_saved(trigger->decision, saved.missing.empty());
      ledger_.unsaved.erase(saved.trigger);
    }
  }
  ledger_.keys.forget(page.header.written_at, retention_);
  ledger_.head = page.ref;
  ledger_.header = page.header;
  if (page.ref.id == target_.ref.id) {
    scan_.reset();
  }
  return {};
}

}  // namespace pluck
