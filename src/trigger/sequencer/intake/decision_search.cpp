#include "trigger/sequencer/intake/decision_search.h"

namespace pluck {
namespace {

constexpr uint64_t work_per_entry = 2;

}  // namespace

DecisionSearch::DecisionSearch(BlobSource& blobs, const BlobRef& head, std::vector<OldDecision> sought,
                               Instant now)
    : blobs_(blobs), head_(head), sought_(std::move(sought)), progressed_at_(now) {
  std::vector<DetectorTime> times;
  times.reserve(sought_.size());
  for (const OldDecision& decision : sought_) {
    times.push_back(decision.id.t);
  }
  std::ranges::sort(times);
  for (const DetectorTime t : times) {
    times_.add({t, t + 1ns});
  }
  scan([this](const PageContents& contents) { return times_.overlaps(contents.decision_times()); });
}

void DecisionSearch::scan(LogScan::Wanted wanted) {
  scan_ = std::make_unique<LogScan>(blobs_, head_, std::move(wanted),
                                    std::bind_front(&DecisionSearch::note_hole, this));
  scan_->pass_over_unreachable();
}

bool DecisionSearch::advance(Instant now, Duration patience, Budget& budget) {
  while (!budget.is_spent()) {
    if (const std::optional<Page> page = scan_->next()) {
      take(*page, budget);
    } else if (!scan_->finished() && now - progressed_at_ <= patience) {
      return false;
    } else if (!scan_->finished()) {
      scan_->stop_waiting();
    } else if (!scan_->error() && !seeks_records_ && !matches_.empty()) {
      search_for_records();
    } else {
      return true;
    }
    progressed_at_ = now;
  }
  return false;
}

void DecisionSearch::take(const Page& page, Budget& budget) {
  budget.spend(page.encoded_body.size() / Budget::decoded_bytes_per_unit);
  const bool is_sound = page.for_each_entry(
      [&](const Accepted& accepted) {
        budget.spend(work_per_entry);
        if (!seeks_records_ && times_.contains(accepted.decision.t)) {
          const DecisionId id = DecisionId::of(accepted.decision);
          matches_[accepted.trigger] = {id, fingerprint_of(accepted.decision)};
          unsaved_[id.hash] = accepted.trigger;
        }
      },
      [&](const Saved& saved) {
        budget.spend(work_per_entry);
        if (const auto match = matches_.find(saved.trigger); seeks_records_ && match != matches_.end()) {
          match->second.complete = saved.missing.empty();
          unsaved_.erase(match->second.id.hash);
        }
      });
  if (!is_sound) {
    note_hole({page.header.contents});
  }
}

void DecisionSearch::note_hole(const Hole& hole) {
  if (!seeks_records_) {
    (hole.unreachable ? unreachable_times_ : lost_times_).add(hole.contents.decision_times());
  } else if (hole.unreachable) {
    unreachable_records_.add(hole.contents.saved);
  }
}

void DecisionSearch::search_for_records() {
  RangeSet<TriggerId> triggers;
  for (const auto& [trigger, match] : matches_) {
    triggers.add({trigger, trigger + 1});
  }
  seeks_records_ = true;
  scan([triggers = std::move(triggers)](const PageContents& contents) {
    return triggers.overlaps(contents.saved);
  });
}

bool DecisionSearch::put_back(KeyIndex& keys, Budget& budget) {
  for (auto next = matches_.begin(); next != matches_.end() && !budget.is_spent();
       next = matches_.erase(next)) {
    const auto& [trigger, match] = *next;
    budget.spend(work_per_entry);
    if (match.complete && keys.find(match.id) == nullptr) {
      keys.add(match.id, trigger, match.fingerprint);
      keys.mark_saved(match.id, *match.complete);
    }
  }
  return matches_.empty();
}

DecisionSearch::Absence DecisionSearch::absence_of(const DecisionId& id) const {
  if (head_was_unreadable()) {
    return Absence::unreachable;
  }
  // The KeyIndex has every trigger that will still be saved, so this one has been given up.
  if (const auto found = unsaved_.find(id.hash); found != unsaved_.end()) {
    return unreachable_records_.contains(found->second) ? Absence::unreachable : Absence::may_be_lost;
  }
  if (unreachable_times_.contains(id.t)) {
    return Absence::unreachable;
  }
  return lost_times_.contains(id.t) ? Absence::may_be_lost : Absence::is_new;
}

}  // namespace pluck
