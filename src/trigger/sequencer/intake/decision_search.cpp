#include "trigger/sequencer/intake/decision_search.h"

#include "core/limit.h"

namespace pluck {
namespace {

constexpr uint64_t work_per_entry = 2;
constexpr uint64_t work_per_page = 64;
constexpr Limit most_readings{"pages that a search decodes at once", 16};

}  // namespace

DecisionSearch::DecisionSearch(World& world, BlobSource& blobs, const BlobRef& head,
                               std::vector<OldDecision> sought, Instant now)
    : world_(world), blobs_(blobs), head_(head), sought_(std::move(sought)), progressed_at_(now) {
  std::vector<DetectorTime> times;
  times.reserve(sought_.size());
  for (const OldDecision& decision : sought_) {
    times.push_back(decision.id.t);
  }
  std::ranges::sort(times);
  RangeSet<DetectorTime> ranges;
  for (const DetectorTime t : times) {
    ranges.add({t, t + 1ns});
  }
  times_ = std::make_shared<RangeSet<DetectorTime>>(std::move(ranges));
  scan([this](const PageContents& contents) { return times_->overlaps(contents.decision_times()); });
}

void DecisionSearch::scan(LogScan::Wanted wanted) {
  scan_ = std::make_unique<LogScan>(blobs_, head_, std::move(wanted),
                                    std::bind_front(&DecisionSearch::note_hole, this));
  scan_->pass_over_unreachable();
}

bool DecisionSearch::advance(Instant now, Duration patience, Budget& budget) {
  while (!budget.is_spent()) {
    if (!readings_.empty() && readings_.front()->is_done.load(std::memory_order_acquire)) {
      take(*readings_.front(), budget);
      readings_.pop_front();
    } else if (std::optional<Page> page = readings_.size() < most_readings() ? scan_->next() : std::nullopt) {
      budget.spend(work_per_page);
      read(std::move(*page));
    } else if (!readings_.empty() || (!scan_->finished() && now - progressed_at_ <= patience)) {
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

void DecisionSearch::Reading::find(const RangeSet<DetectorTime>& times, const RangeSet<TriggerId>& records) {
  is_sound = page.for_each_entry(
      [&](const Accepted& entry) {
        if (times.contains(entry.decision.t)) {
          accepted.emplace_back(entry.trigger,
                                Match{DecisionId::of(entry.decision), fingerprint_of(entry.decision)});
        }
      },
      [&](const Saved& entry) {
        if (records.contains(entry.trigger)) {
          saved.emplace_back(entry.trigger, entry.missing.empty());
        }
      });
  is_done.store(true, std::memory_order_release);
}

void DecisionSearch::read(Page page) {
  const auto reading = readings_.emplace_back(std::make_shared<Reading>());
  reading->page = std::move(page);
  world_.offload(Worker::any,
                 [reading, times = times_, records = records_] { reading->find(*times, *records); });
}

void DecisionSearch::take(const Reading& reading, Budget& budget) {
  budget.spend(work_per_entry * (reading.accepted.size() + reading.saved.size()));
  for (const auto& [trigger, match] : reading.accepted) {
    matches_[trigger] = match;
    unsaved_[match.id.hash] = trigger;
  }
  for (const auto& [trigger, is_complete] : reading.saved) {
    Match& match = matches_.at(trigger);
    match.complete = is_complete;
    unsaved_.erase(match.id.hash);
  }
  if (!reading.is_sound) {
    note_hole({reading.page.header.contents});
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
  times_ = std::make_shared<RangeSet<DetectorTime>>();
  records_ = std::make_shared<RangeSet<TriggerId>>(std::move(triggers));
  scan([this](const PageContents& contents) { return records_->overlaps(contents.saved); });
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
