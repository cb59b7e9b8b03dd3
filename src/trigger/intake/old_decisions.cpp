#include "trigger/intake/old_decisions.h"

namespace pluck {
namespace {

constexpr size_t max_waiting = 1U << 20;
constexpr size_t max_waiting_bytes = 256U << 20;

}  // namespace

OldDecisions::OldDecisions(BlobStore& blobs, KeyIndex& keys, Judge judge)
    : blobs_(blobs), keys_(keys), judge_(std::move(judge)) {}

bool OldDecisions::add(Waiter waiter, DetectorTime t, ByteView decision) {
  if (next_.size() >= max_waiting || next_bytes_ >= max_waiting_bytes) {
    return false;
  }
  next_bytes_ += decision.size();
  next_.push_back({waiter, t, Bytes::copy_of(decision)});
  return true;
}

void OldDecisions::start_search_if_needed(const BlobRef& head) {
  if (scan_ || (next_.empty() && sought_.empty())) {
    return;
  }
  if (sought_.empty()) {
    sought_ = std::exchange(next_, {});
    next_bytes_ = 0;
  }
  std::vector<DetectorTime> times;
  times.reserve(sought_.size());
  for (const Waiting& waiting : sought_) {
    times.push_back(waiting.t);
  }
  std::ranges::sort(times);
  times_ = {};
  for (const DetectorTime t : times) {
    times_.add({t, t + 1ns});
  }
  head_ = head;
  seeks_records_ = false;
  matches_.clear();
  scan_ = std::make_unique<LogScan>(
      blobs_, head_, [this](const PageContents& contents) { return times_.overlaps(contents.windows); });
}

/// After an error the decisions go on waiting, and the search starts again.
void OldDecisions::finish_search_if_ready() {
  while (scan_) {
    if (const std::optional<Page> page = scan_->next()) {
      if (!take(*page)) {
        scan_.reset();
      }
    } else if (!scan_->finished()) {
      return;
    } else if (scan_->error()) {
      scan_.reset();
    } else if (!seeks_records_ && !matches_.empty()) {
      search_for_records();
    } else {
      finish_search();
    }
  }
}

bool OldDecisions::take(const Page& page) {
  return page.for_each_entry(
      [this](const Accepted& accepted) {
        if (!seeks_records_ && times_.contains(accepted.decision.t)) {
          matches_[accepted.trigger] = {DecisionId::of(accepted.decision), fingerprint_of(accepted.decision)};
        }
      },
      [this](const Saved& saved) {
        if (const auto match = matches_.find(saved.trigger); seeks_records_ && match != matches_.end()) {
          match->second.complete = saved.missing.empty();
        }
      });
}

void OldDecisions::search_for_records() {
  RangeSet<TriggerId> triggers;
  for (const auto& [trigger, match] : matches_) {
    triggers.add({trigger, trigger + 1});
  }
  seeks_records_ = true;
  scan_ = std::make_unique<LogScan>(blobs_, head_,
                                    [triggers = std::move(triggers)](const PageContents& contents) {
                                      return triggers.overlaps(contents.saved);
                                    });
}

void OldDecisions::finish_search() {
  scan_.reset();
  for (const auto& [trigger, match] : matches_) {
    if (keys_.find(match.id) == nullptr) {
      keys_.add(match.id, trigger, match.fingerprint);
      keys_.mark_saved(match.id, match.complete);
    }
  }
  for (const Waiting& waiting : std::exchange(sought_, {})) {
    judge_(waiting.waiter, waiting.decision.view());
  }
}

}  // namespace pluck
