#include "trigger/admission/dead_time_log.h"

namespace pluck {
namespace {

/// The skips of a module that keeps losing samples are logged this often, as one stretch of their length.
constexpr Duration skip_interval = 1s;
/// A shorter gap that is learnt of after its run's end does not change figures that may have been exported.
constexpr Duration least_late_gap = 250ms;

std::optional<RunNumber> open_run_of(const LogState& state) {
  return is_open(state.phase) ? std::optional(state.run) : std::nullopt;
}

DeadTime dead_time(const Inhibit& inhibit, TimeRange during) {
  return {inhibit.cause, during, inhibit.module, inhibit.type};
}

}  // namespace

DeadTimeLog::DeadTimeLog(LogWriter& log, const RunClock& clock, const Config& config)
    : log_(log), clock_(clock) {
  for (const TypeShare& share : config.shares) {
    shared_types_.push_back(share.type);
  }
}

void DeadTimeLog::take_over(DetectorTime leaderless_since) {
  open_run_ = open_run_of(log_.state());
  if (open_run_) {
    const DetectorTime time = clock_.now();
    log_.append({*open_run_, time, DeadTime{DeadCause::leaderless, {leaderless_since, time}}});
    restate(time);
  }
}

void DeadTimeLog::restate(DetectorTime at) {
  log_.append({*open_run_, at, AccountingBegan{shared_types_}});
}

void DeadTimeLog::update(const Inhibits& inhibits, Instant now) {
  follow_run(clock_.at(now));
  // On full disks each page takes from the room that stop and release need, and no later cause would count.
  const auto disks_stay_full = [&](const auto& spell) {
    return spell.first.cause == DeadCause::storage && inhibits.contains(spell.first);
  };
  if (std::ranges::any_of(spells_, disks_stay_full)) {
    skips_.clear();
    return;
  }
  update_spells(inhibits, clock_.at(now));
  log_skips(now);
}

/// The end of a run ends its spells.
void DeadTimeLog::follow_run(DetectorTime time) {
  const std::optional<RunNumber> before = std::exchange(open_run_, open_run_of(log_.state()));
  if (before == open_run_) {
    return;
  }
  spells_.clear();
  if (before) {
    ended_run_ = *before;
    ended_at_ = time;
  }
  if (open_run_ && !shared_types_.empty()) {
    restate(DetectorTime{});  // From before the run's start.
  }
}

void DeadTimeLog::update_spells(const Inhibits& inhibits, DetectorTime time) {
  std::erase_if(spells_, [&](const auto& spell) {
    const auto& [inhibit, began] = spell;
    const bool has_ended = !inhibits.contains(inhibit);
    if (has_ended && open_run_) {
      log_.append({*open_run_, time, dead_time(inhibit, {began, time})});
    }
    return has_ended;
  });
  for (const auto& [inhibit, since] : inhibits) {
    const DetectorTime began = clock_.at(since);
    if (!spells_.try_emplace(inhibit, began).second) {
      continue;
    }
    if (open_run_) {
      log_.append({*open_run_, began, DeadTimeBegan{inhibit}});
    }
    if (inhibit.cause == DeadCause::readout || inhibit.cause == DeadCause::link) {
      log_in_ended_run(dead_time(inhibit, {began, time}));
    }
  }
}

void DeadTimeLog::log_skips(Instant now) {
  std::erase_if(skips_, [now](const auto& entry) {
    return entry.second.unlogged.empty() && now >= entry.second.quiet_until;
  });
  for (auto& [module, skips] : skips_) {
    if (now < skips.quiet_until) {
      continue;
    }
    skips.quiet_until = now + skip_interval;
    const RangeSet<DetectorTime> lost = std::exchange(skips.unlogged, {});
    const DetectorTime end = lost.ranges.back().end;
    const DeadTime dead{DeadCause::link, {end - length_of(lost), end}, module};
    // While the module has a spell of this cause, a DeadTime would end that.
    if (open_run_ && !spells_.contains({DeadCause::link, module})) {
      log_.append({*open_run_, clock_.at(now), dead});
    }
    if (lost.ranges.front().size() >= least_late_gap) {
      log_in_ended_run({DeadCause::link, lost.ranges.front(), module});
    }
  }
}

void DeadTimeLog::flush_skips(Instant now) {
  for (auto& [module, skips] : skips_) {
    skips.quiet_until = now;
  }
  log_skips(now);
}

void DeadTimeLog::log_in_ended_run(const DeadTime& dead) {
  if (dead.during.begin < ended_at_) {
    log_.append({ended_run_, ended_at_, dead});
  }
}

}  // namespace pluck
