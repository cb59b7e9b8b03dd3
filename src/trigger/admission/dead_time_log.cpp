#include "trigger/admission/dead_time_log.h"

namespace pluck {

DeadTimeLog::DeadTimeLog(LogWriter& log, const RunClock& clock, const Config& config)
    : log_(log), clock_(clock), run_(log.state().run) {
  for (const TypeShare& share : config.shares) {
    shared_types_.push_back(share.type);
  }
}

void DeadTimeLog::take_over(DetectorTime leaderless_since) {
  if (is_open(log_.state().phase)) {
    log_.append({run_, clock_.now(), DeadTime{DeadCause::leaderless, {leaderless_since, clock_.now()}}});
    restate(clock_.now());
  }
}

void DeadTimeLog::restate(DetectorTime at) {
  log_.append({run_, at, AccountingBegan{shared_types_}});
}

void DeadTimeLog::update(const Inhibits& inhibits, Instant now) {
  // The end of a run ends its spells.
  if (!is_open(log_.state().phase)) {
    return;
  }
  if (std::exchange(run_, log_.state().run) != log_.state().run) {
    spells_.clear();
    if (!shared_types_.empty()) {
      restate(DetectorTime{});  // From before the run's start.
    }
  }
  // On full disks each page takes from the room that stop and release need, and no later cause would count.
  const auto disks_stay_full = [&](const auto& spell) {
    return spell.first.cause == DeadCause::storage && inhibits.contains(spell.first);
  };
  if (std::ranges::any_of(spells_, disks_stay_full)) {
    return;
  }
  const DetectorTime time = clock_.at(now);
  std::erase_if(spells_, [&](const auto& spell) {
    const auto& [inhibit, began] = spell;
    if (inhibits.contains(inhibit)) {
      return false;
    }
    log_.append({run_, time, DeadTime{inhibit.cause, {began, time}, inhibit.module, inhibit.type}});
    return true;
  });
  for (const auto& [inhibit, since] : inhibits) {
    if (spells_.try_emplace(inhibit, clock_.at(since)).second) {
      log_.append({run_, clock_.at(since), DeadTimeBegan{inhibit}});
    }
  }
}

}  // namespace pluck
