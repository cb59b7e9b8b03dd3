#include "trigger/saved_gate.h"

#include <spdlog/spdlog.h>

namespace pluck {
namespace {

constexpr Duration round_interval = 10ms;

}  // namespace

void SavedGate::on_appended(const Trigger& trigger, RecordPacks packs) {
  appended_.push_back({trigger.id, trigger.packs_since, KeptPacks(packs)});
  has_pending_ = has_pending_ || blobs_.last_doubt() >= trigger.packs_since;
}

void SavedGate::on_committed(PageNumber page, std::span<const TriggerId> triggers) {
  for (const TriggerId id : triggers) {
    PLUCK_CHECK(appended_.at(committed_).id == id);
    appended_[committed_++].page = page;
  }
  if (!triggers.empty()) {
    left_in_page_[page] = triggers.size();
  }
}

void SavedGate::inherit(PageNumber page, TriggerId id, Instant packs_since, RecordPacks packs) {
  withheld_.push_back({id, packs_since, KeptPacks(packs), page});
  ++left_in_page_[page];
}

RangeSet<PageNumber> SavedGate::pages() const {
  RangeSet<PageNumber> pages;
  for (const auto& [page, left] : left_in_page_) {
    pages.add({page, page + 1});
  }
  return pages;
}

bool SavedGate::log_loss(TriggerId id) {
  if (!log_.state().damaged.may_have(id)) {
    log_.change_state().damaged.add(id);
  }
  return damaged().may_have(id);
}

PackMender::Verdict SavedGate::judge(const Record& record) {
  budget_.spend(1);
  return mender_.judge(record.packs, run_of(record.id), record.packs_since);
}

std::optional<SavedGate::Passed> SavedGate::try_to_pass(Record& record) {
  const PackMender::Verdict verdict = judge(record);
  if (verdict == PackMender::Verdict::pending ||
      (verdict == PackMender::Verdict::lost && !log_loss(record.id))) {
    withheld_.push_back(std::move(record));
    return std::nullopt;
  }
  if (verdict == PackMender::Verdict::lost && world_.now() >= next_warning_) {
    next_warning_ = world_.now() + 1s;
    spdlog::warn("a record of run {} has a pack of which no node has a copy", run_of(record.id));
  }
  if (--left_in_page_.at(record.page) == 0) {
    left_in_page_.erase(record.page);
  }
  return Passed{record.id, verdict != PackMender::Verdict::lost && !damaged().exact.contains(record.id)};
}

std::optional<SavedGate::Passed> SavedGate::take() {
  std::optional<Passed> passed;
  for (; !passed && committed_ > 0 && !budget_.is_spent(); --committed_) {
    passed = try_to_pass(appended_.front());
    appended_.pop_front();
    next_uncommitted_ -= next_uncommitted_ > 0 && next_uncommitted_ != SIZE_MAX ? 1 : 0;
  }
  for (; !passed && withheld_left_ > 0 && !budget_.is_spent(); --withheld_left_) {
    passed = try_to_pass(withheld_.front());
    withheld_.pop_front();
  }
  return passed;
}

Instant SavedGate::step() {
  for (; next_uncommitted_ < appended_.size(); ++next_uncommitted_) {
    if (budget_.is_spent()) {
      return world_.now();
    }
    has_pending_ = judge(appended_[next_uncommitted_]) == PackMender::Verdict::pending || has_pending_;
  }
  next_uncommitted_ = SIZE_MAX;
  if (!has_pending_ && withheld_.empty() && blobs_.last_doubt() < round_began_) {
    return never;
  }
  if (withheld_left_ == 0 && world_.now() >= round_began_ + round_interval) {
    round_began_ = world_.now();
    withheld_left_ = withheld_.size();
    next_uncommitted_ = 0;
    has_pending_ = false;
    return round_began_;
  }
  return round_began_ + round_interval;
}

}  // namespace pluck
