#include "trigger/control/dead_time_log.h"

#include <algorithm>

namespace pluck {
namespace {

/// The skips of a module that keeps losing samples are logged this often, as one stretch of their length.
constexpr Duration skip_interval = 1s;
/// They are logged sooner once they add up to this, which bounds what a dying leader takes with it.
constexpr Duration most_unlogged = 100ms;
/// A gap that was known this long before the log ended is in it.
constexpr Duration longest_report = 1s;
constexpr Duration arrears_interval = 200ms;

}  // namespace

DeadTimeLog::DeadTimeLog(LogWriter& log, const RunClock& clock, const Config& config)
    : log_(log),
      clock_(clock),
      modules_(config.detector.modules),
      longest_wait_(config.longest_lag() + config.link_wait) {
  for (const TypeShare& share : config.shares) {
    shared_types_.push_back(share.type);
  }
}

void DeadTimeLog::begin_run(RunNumber run, DetectorTime at) {
  Account& account = accounts_[run];
  account.origin = clock_.at(Instant{});
  account.span.begin = account.instant_of(at);
  if (!shared_types_.empty()) {
    log_.append({run, at, AccountingBegan{shared_types_}});
  }
}

void DeadTimeLog::end_run(RunNumber run, DetectorTime at) {
  if (const auto found = accounts_.find(run); found != accounts_.end()) {
    Account& account = found->second;
    account.span.end = account.instant_of(at);
    account.closes_by = account.span.end + longest_wait_;
  }
}

void DeadTimeLog::take_over(DetectorTime leaderless_since) {
  const DetectorTime time = clock_.now();
  outage_ = {Instant{leaderless_since - clock_.at(Instant{})}, Instant{time - clock_.at(Instant{})}};
  // An inherited run ended before its leader did. Readers leave out what is logged beyond its true end.
  for (auto& [run, account] : accounts_) {
    account.origin = clock_.at(Instant{});
    account.span.end = account.instant_of(leaderless_since);
    account.closes_by = account.instant_of(time) + longest_wait_;
  }
  if (const RunNumber run = log_.state().run; is_open(log_.state().phase)) {
    accounts_[run].origin = clock_.at(Instant{});
    log_.append({run, time, DeadTime{DeadCause::leaderless, {leaderless_since, time}}});
    AccountingBegan accounting{shared_types_};
    if (!clock_.has_measured_outage()) {
      accounting.unmeasured_since = leaderless_since;
    }
    log_.append({run, time, std::move(accounting)});
  }
  for (const auto& [run, account] : accounts_) {
    log_withheld(run, account);
  }
}

void DeadTimeLog::restate() {
  const RunNumber run = log_.state().run;
  const auto open = accounts_.find(run);
  if (open == accounts_.end() || !is_open(log_.state().phase)) {
    return;
  }
  log_.append({run, clock_.now(), AccountingBegan{shared_types_}});
  for (const auto& [inhibit, since] : open->second.spells) {
    log_spell(run, open->second, inhibit, since);
  }
}

/// The most that the last leader may have been adding up counts as dead.
void DeadTimeLog::log_withheld(RunNumber run, const Account& account) {
  const Instant end = outage_.value().begin;
  for (const Range<ModuleId> modules : std::vector(log_.state().skipping.ranges)) {
    for (ModuleId module = modules.begin; module < std::min(modules.end, ModuleId{modules_}); ++module) {
      log_stretch(run, account, {DeadCause::link, module}, {end - most_unlogged, end});
    }
  }
}

void DeadTimeLog::note_withholding() {
  RangeSet<ModuleId> skipping;
  for (const auto& [run, account] : accounts_) {
    for (const auto& [module, skips] : account.skips) {
      skipping.add({module, module + 1});
    }
  }
  if (skipping != log_.state().skipping) {
    log_.change_state().skipping = std::move(skipping);
  }
}

/// Every page has them, but without triggers the next may be a second away.
void DeadTimeLog::log_new_arrears(ModuleWatch& modules, Instant now) {
  if (now >= next_page_for_arrears_ && modules.take_new_arrears() && !accounts_.empty()) {
    log_.change_state();
    next_page_for_arrears_ = now + arrears_interval;
  }
}

/// A type with a share may have room when the others have none.
Instant DeadTimeLog::full_for_all_since(const Account& account, const Inhibits& inhibits) const {
  const auto since = [&](std::optional<std::string> type) {
    const auto spell = account.spells.find({DeadCause::storage, std::nullopt, std::move(type)});
    return spell != account.spells.end() && inhibits.contains(spell->first) ? spell->second : never;
  };
  Instant for_each = since("");
  for (const std::string& type : shared_types_) {
    for_each = std::max(for_each, since(type));
  }
  return std::min(since(std::nullopt), for_each);
}

void DeadTimeLog::update(const Inhibits& inhibits, ModuleWatch& modules, Instant now) {
  const std::vector<Skip> skips = modules.take_skips();
  bool may_write = true;
  for (auto entry = accounts_.begin(); entry != accounts_.end();) {
    auto& [run, account] = *entry;
    // On full disks each page takes from the room that stop and release need, and no later cause would count.
    const Instant full_since = full_for_all_since(account, inhibits);
    const bool disks_stay_full = full_since != never;
    const Range<Instant> counted = account.span & Range<Instant>{Instant::min(), full_since};
    for (const Skip& skip : skips) {
      if (!skip.known_at) {
        add_skip(run, account, skip, skip.during & counted);
      } else if (*skip.known_at > outage_.value().begin - longest_report) {
        // In its true place, where readers count it once, however often it is logged. A node that the last
        // leader missed is among the links that were behind.
        const Range<Instant> unknown{
            skip.cause == DeadCause::readout ? outage_.value().begin : Instant::min(), never};
        log_stretch(run, account, {skip.cause, skip.module}, skip.during & counted & unknown);
      }
    }
    may_write = may_write && !disks_stay_full;
    if (!disks_stay_full) {
      update_spells(run, account, inhibits, now);
      log_skips(run, account, now, false);
    }
    close_cuts(run, account, modules, now);
    if (has_heard_enough(account.span.end, account.closes_by, modules, now)) {
      close(run, account, account.span.end, modules, now);
      entry = accounts_.erase(entry);
    } else {
      ++entry;
    }
  }
  if (may_write) {
    note_withholding();
    log_new_arrears(modules, now);
  }
}

/// What is left of a long gap beside those that are placed would be logged as one stretch, on top of them.
void DeadTimeLog::add_skip(RunNumber run, Account& account, const Skip& skip, Range<Instant> during) {
  Skips& skips = account.skips[skip.module];
  const bool is_long = !skip.is_scattered && !during.empty() && during.size() >= most_unlogged;
  if (is_long && (RangeSet<Instant>{{during}} - skips.placed).ranges.size() > 1) {
    log_stretch(run, account, {DeadCause::link, skip.module}, during);
    skips.unlogged.remove(during);
    skips.placed.add(during);
  } else {
    skips.add(during, skip.is_scattered);
  }
}

void DeadTimeLog::Skips::add(Range<Instant> during, bool is_scattered) {
  if (during.empty()) {
    return;
  }
  const RangeSet<Instant> gap{{during}};
  if (is_scattered) {
    overlap += length_of(unlogged & gap);
    unlogged.add(gap);
  } else {
    unlogged.add(gap - placed);
    placed.add(gap);
    placed.remove({Instant::min(), during.begin - skip_interval});
  }
}

void DeadTimeLog::update_spells(RunNumber run, Account& account, const Inhibits& inhibits, Instant now) {
  for (auto spell = account.spells.begin(); spell != account.spells.end();) {
    if (inhibits.contains(spell->first)) {
      ++spell;
      continue;
    }
    const auto ended = account.spells.extract(spell++);
    // The end of a run ends its spells.
    if (now <= account.span.end) {
      log_stretch(run, account, ended.key(), {ended.mapped(), now});
    }
  }
  for (const auto& [inhibit, since] : inhibits) {
    if (since < account.span.end && account.spells.try_emplace(inhibit, since).second) {
      log_spell(run, account, inhibit, since);
    }
  }
}

void DeadTimeLog::log_skips(RunNumber run, Account& account, Instant now, bool is_closing) {
  for (auto& [module, skips] : account.skips) {
    const Inhibit inhibit{DeadCause::link, module};
    if (const auto spell = account.spells.find(inhibit); spell != account.spells.end()) {
      skips.unlogged.remove({spell->second, never});
    }
    const Duration length = length_of(skips.unlogged) + skips.overlap;
    if (skips.unlogged.empty()) {
      skips.overlap = {};
    } else if (is_closing || now >= skips.quiet_until || length >= most_unlogged) {
      const Instant end = skips.unlogged.ranges.back().end;
      log_stretch(run, account, inhibit, {end - length, end});
      skips = {.quiet_until = now + skip_interval, .placed = std::move(skips.placed)};
    }
  }
  std::erase_if(account.skips, [now](const auto& entry) {
    return entry.second.unlogged.empty() && now >= entry.second.quiet_until;
  });
}

bool DeadTimeLog::account_until(RunNumber run, DetectorTime cut) {
  const auto found = accounts_.find(run);
  if (found == accounts_.end() || found->second.instant_of(cut) <= found->second.final_until) {
    return true;
  }
  const Instant now{clock_.now() - clock_.at(Instant{})};
  found->second.cuts.try_emplace(found->second.instant_of(cut), now + longest_wait_);
  return false;
}

void DeadTimeLog::close_cuts(RunNumber run, Account& account, const ModuleWatch& modules, Instant now) {
  for (; !account.cuts.empty(); account.cuts.erase(account.cuts.begin())) {
    // An earlier leader's cut may seem to lie ahead.
    const auto [cut, closes_by] = *account.cuts.begin();
    const Instant end = std::min(cut, closes_by - longest_wait_);
    if (!has_heard_enough(end, closes_by, modules, now)) {
      return;
    }
    close(run, account, end, modules, now);
    account.final_until = cut;
  }
}

bool DeadTimeLog::has_heard_enough(Instant end, Instant closes_by, const ModuleWatch& modules,
                                   Instant now) const {
  if (now < end) {
    return false;
  }
  for (ModuleId module; module.value < modules_ && now < closes_by; ++module) {
    if (modules.reports_of(module).awaited_from < end) {
      return false;
    }
  }
  return true;
}

/// What a module has not reported by now counts as dead.
void DeadTimeLog::close(RunNumber run, Account& account, Instant end, const ModuleWatch& modules,
                        Instant now) {
  log_skips(run, account, now, true);
  for (ModuleId module; module.value < modules_; ++module) {
    const ModuleWatch::Reports reports = modules.reports_of(module);
    log_stretch(run, account, {DeadCause::readout, module}, {reports.nodes_until, end});
    log_stretch(run, account, {DeadCause::link, module}, {reports.links_until, end});
  }
}

void DeadTimeLog::log_spell(RunNumber run, const Account& account, const Inhibit& inhibit, Instant began) {
  log_.append({run, account.time_at(began), DeadTimeBegan{inhibit}});
}

/// For readers a stretch ends the spell of the same inhibit, so a spell that goes on is logged again.
void DeadTimeLog::log_stretch(RunNumber run, const Account& account, const Inhibit& inhibit,
                              Range<Instant> during) {
  if (during.empty()) {
    return;
  }
  const TimeRange times{account.time_at(during.begin), account.time_at(during.end)};
  log_.append({run, times.end, DeadTime{inhibit.cause, times, inhibit.module, inhibit.type}});
  if (const auto spell = account.spells.find(inhibit); spell != account.spells.end()) {
    log_spell(run, account, inhibit, spell->second);
  }
}

}  // namespace pluck
