#include "sim/refusals.h"

#include "log/dumps.h"
#include "log/selection.h"
#include "sim/prescales.h"

namespace pluck::sim {
namespace {

/// For connections to come back after a fault, and for the leader to ask again.
constexpr Duration time_to_hear = 2s;
/// How well a leader can measure a clock.
constexpr Duration clock_precision = 100ms;

/// A type can use the common part of a hold area, or its own share.
Duration longest_window(const Config& config, const std::string& type) {
  const auto own = std::ranges::find(config.shares, type, &TypeShare::type);
  return from_seconds(seconds(config.hold) *
                      std::max(common_share(config), own == config.shares.end() ? 0 : own->share));
}

}  // namespace

void RefusalChecker::note_command(const Action& action) {
  ++open_commands_;
  if (const auto* depart = std::get_if<Depart>(&action)) {
    departing_.insert(depart->modules.begin(), depart->modules.end());
  }
}

void RefusalChecker::note_command_done() {
  --open_commands_;
  last_command_done_ = loop_.elapsed();
}

void RefusalChecker::note_clock(const std::string& host, Duration offset) {
  const auto has = [&](Role role) {
    return std::ranges::count(config_.nodes_of(role), host, &Node::host) > 0;
  };
  if (has(Role::readout) || has(Role::trigger)) {
    clocks_[host].set(loop_.elapsed(), offset);
  }
}

void RefusalChecker::note_healed() {
  for (RangeSet<Duration>* faults :
       {&small_disks_, &storage_troubles_, &readout_troubles_, &leader_troubles_}) {
    faults->remove({until_heard(0s).end, Duration::max()});
  }
}

Range<Duration> RefusalChecker::until_heard(Duration length) const {
  return {loop_.elapsed(), loop_.elapsed() + length + time_to_hear};
}

/// The attempt's life, from the start of any silence in which it began. A leader goes by what it last heard.
Range<Duration> RefusalChecker::remembered(const Attempt& attempt, RangeSet<Duration> silences) const {
  silences.add(leader_troubles_);
  silences.add(life_of(attempt));
  return {std::ranges::upper_bound(silences.ranges, attempt.sent_at, {}, &Range<Duration>::end)->begin,
          life_of(attempt).end};
}

Duration RefusalChecker::clock_error(const Attempt& attempt,
                                     Duration (HostClock::*error)(Range<Duration>) const) const {
  const Range<Duration> known = remembered(attempt, readout_troubles_);
  Duration lately{};
  Duration ever{};
  for (const auto& [host, clock] : clocks_) {
    lately = std::max(lately, (clock.*error)({known.begin - time_to_hear, known.end}));
    ever = std::max(ever, (clock.*error)({0s, known.end}));
  }
  return std::min(ever, lately + clock_precision);
}

bool RefusalChecker::has_small_disk(const Attempt& attempt) const {
  return config_.storage_quota_bytes > 0 || small_disks_.overlaps(remembered(attempt, storage_troubles_));
}

bool RefusalChecker::may_lack_room(const Attempt& attempt) const {
  return has_small_disk(attempt) || storage_troubles_.overlaps(life_of(attempt));
}

/// Some more may not be committed yet.
bool RefusalChecker::has_many_dumps(const Attempt& attempt) const {
  return ledger_.was_ever(life_of(attempt), [](const LoggedPage& page) {
    return page.header.state.dumps.open.size() > max_open_dumps / 2;
  });
}

/// A fault could keep a page from its commit, and for a good part of `max_wait` there was in fact none.
bool RefusalChecker::is_log_held_up(const Attempt& attempt) const {
  const Range<Duration> life = life_of(attempt);
  RangeSet<Duration> pauses{{{life.begin - config_.max_wait, life.end}}};
  for (const LoggedPage& page : ledger_.pages()) {
    pauses.remove({page.committed_at, page.committed_at + 1ns});
  }
  return (leader_troubles_.overlaps(life) || storage_troubles_.overlaps(life)) &&
         std::ranges::any_of(pauses.ranges,
                             [this](Range<Duration> pause) { return pause.size() > config_.max_wait / 4; });
}

/// Words that it does not know are no excuse.
bool RefusalChecker::may_be_busy(const Attempt& attempt) const {
  const std::string& why = attempt.refusal_detail;
  const auto is_behind = [&] { return work_.is_behind(attempt, clock_error(attempt, &HostClock::lead)); };
  if (attempt.decision.dump) {
    return may_lack_room(attempt) || has_many_dumps(attempt);
  }
  if (why.starts_with("its type is prescaled")) {
    return may_be_prescaled(attempt, ledger_);
  }
  if (why.starts_with("storage ")) {
    return may_lack_room(attempt);
  }
  if (why == "backlog of late triggers is full" && work_.is_among_many_late(attempt)) {
    return true;
  }
  if (why.starts_with("backlog ")) {
    return is_behind() || is_log_held_up(attempt);
  }
  if (why.ends_with("readout backlog")) {
    return work_.fills_a_hold(attempt) || is_behind();
  }
  if (why.ends_with("before they are claimed")) {
    return readout_troubles_.overlaps(life_of(attempt)) || leader_troubles_.overlaps(life_of(attempt));
  }
  if (why == "client backlog") {
    const Duration waited = loop_.elapsed() - attempt.sent_at;
    const DetectorTime oldest = loop_.clock() - config_.buffer;
    const TimeRange aged{oldest - waited - clock_error(attempt, &HostClock::lag),
                         oldest + clock_error(attempt, &HostClock::lead) + 1ns};
    return work_.is_flood(attempt) ||
           (waited > config_.max_wait / 4 && aged.contains(attempt.decision.window().end));
  }
  return std::ranges::any_of(departing_, [&](ModuleId module) {
    return why == fmt::format("module {}: its readout host is going down", module);
  });
}

bool RefusalChecker::is_justified(const Attempt& attempt) const {
  const Decision& decision = attempt.decision;
  if (!check_decision(decision) || !select_modules(decision, {config_.detector, config_.selection}, 0)) {
    return attempt.refusal == RefusalReason::invalid;
  }
  const auto phase_was = [&](RunPhase phase) {
    return open_commands_ > 0 || last_command_done_ >= attempt.sent_at ||
           ledger_.was_ever(life_of(attempt),
                            [&](const LoggedPage& page) { return page.header.state.phase == phase; });
  };
  const auto lacks_its_modules = [&](const LoggedPage& page) {
    const ModuleSet& uninstalled = page.header.state.uninstalled;
    return !uninstalled.empty() &&
           !select_modules(
               decision,
               {.detector = config_.detector, .selection = config_.selection, .uninstalled = uninstalled}, 0);
  };
  const TimeRange window = decision.window();
  const DetectorTime sent = loop_.clock() - (loop_.elapsed() - attempt.sent_at);
  const LoggedTrigger* logged = ledger_.find(decision);
  switch (*attempt.refusal) {
    case RefusalReason::invalid:
      return ledger_.was_ever(life_of(attempt), lacks_its_modules) ||
             window.end >
                 sent + (decision.dump ? max_dump_lead : max_lead) - clock_error(attempt, &HostClock::lag);
    case RefusalReason::conflict:
      return logged != nullptr && !are_same(logged->accepted.decision, decision);
    case RefusalReason::no_run:
      return phase_was(RunPhase::stopped) || phase_was(RunPhase::stopping);
    case RefusalReason::paused:
      return phase_was(RunPhase::paused);
    case RefusalReason::too_large:
      if (decision.dump) {
        return has_small_disk(attempt);
      }
      return window.size() >
             longest_window(config_, decision.type) - 2 * frame_samples * config_.detector.sample_period;
    case RefusalReason::too_late:
      return window.end <= loop_.clock() - config_.buffer + clock_error(attempt, &HostClock::lead);
    case RefusalReason::busy:
      return may_be_busy(attempt);
    case RefusalReason::prescaled:
      return may_be_prescaled(attempt, ledger_);
  }
  return false;
}

}  // namespace pluck::sim
