#include "sim/answers.h"

#include "log/dumps.h"
#include "log/selection.h"

namespace pluck::sim {
namespace {

/// Order and repeats in a list of modules do not matter.
std::string meaning_of(Decision decision) {
  if (auto* listed = std::get_if<ListedModules>(&decision.selector)) {
    std::ranges::sort(listed->modules);
    listed->modules.erase(std::ranges::unique(listed->modules).begin(), listed->modules.end());
  }
  return std::string(encode(decision).text());
}

bool are_same(const Decision& a, const Decision& b) {
  return meaning_of(a) == meaning_of(b);
}

}  // namespace

void AnswerChecker::check(const Attempt& attempt) {
  if (attempt.is_unknown) {
    findings_.require(allows_holes_, "holes", "{} ends in unknown, though no page is lost",
                      attempt.decision.key);
    return;
  }
  if (!attempt.refusal) {
    check_acceptance(attempt);
    return;
  }
  const Decision& decision = attempt.decision;
  const LoggedTrigger* logged = ledger_.find(decision);
  const bool was_accepted = logged != nullptr && logged->accepted_at < attempt.sent_at &&
                            are_same(logged->accepted.decision, decision);
  findings_.require(!was_accepted && !attempt.trigger, "retries",
                    "{} is refused as {}, though it was accepted", decision.key, name_of(*attempt.refusal));
  findings_.require(is_justified(attempt), "refusals", "{} is refused as {} without cause", decision.key,
                    name_of(*attempt.refusal));
}

void AnswerChecker::check_acceptance(const Attempt& attempt) {
  const std::string& key = attempt.decision.key;
  const std::string name = name_of(*attempt.trigger);
  const LoggedTrigger* logged = ledger_.find(*attempt.trigger);
  if (!findings_.require(logged != nullptr && are_same(logged->accepted.decision, attempt.decision),
                         "answers", "{} is said to be accepted as {}, which the log does not have", key,
                         name)) {
    return;
  }
  ledger_.note_announced(*attempt.trigger);
  if (allows_holes_ && attempt.complete == false && logged->saved_at && logged->missing.empty()) {
    said_damaged_.emplace(*attempt.trigger, loop_.elapsed());
  } else if (attempt.complete) {
    findings_.require(logged->saved_at && *attempt.complete == logged->missing.empty(), "answers",
                      "{} is said to be saved as {}, and the log says otherwise", key, name);
  }
}

void AnswerChecker::check_command(const Action& action, const Result<>& result) {
  --open_commands_;
  last_command_done_ = loop_.elapsed();
  if (!result) {
    return;
  }
  if (const auto* start = std::get_if<StartRun>(&action)) {
    findings_.require(ledger_.state().run >= start->run, "answers", "run {} is said to have started",
                      start->run);
  } else if (const auto* set = std::get_if<SetPhase>(&action);
             set != nullptr && set->phase == RunPhase::stopped) {
    check_stop(set->run);
  }
}

void AnswerChecker::check_stop(RunNumber run) {
  for (const auto& [trigger, logged] : ledger_.triggers()) {
    if (!logged.saved_at && !logged.written_at && run_of(trigger) <= run) {
      findings_.require(allows_holes_, "never dropped", "run {} is said to have stopped, and {} is not saved",
                        run, name_of(trigger));
      dropped_.emplace(trigger, ledger_.pages().back().header.number);
    }
  }
}

bool AnswerChecker::is_valid(const Decision& decision) const {
  const RunSettings settings{config_.detector, config_.selection};
  return check_decision(decision) && select_modules(decision, settings, 0);
}

/// A type can use the common part of a hold area, or its own share.
static Duration longest_window(const Config& config, const std::string& type) {
  double common = 1;
  double own = 0;
  for (const TypeShare& reserved : config.shares) {
    common -= reserved.share;
    own = reserved.type == type ? reserved.share : own;
  }
  return from_seconds(seconds(config.hold) * std::max(common, own));
}

bool AnswerChecker::may_lack_room_for_dump(const Attempt& attempt) const {
  const Range<Duration> life{attempt.sent_at, loop_.elapsed()};
  // Some more may not be committed yet.
  const auto has_many = [](const LoggedPage& page) {
    return page.header.state.dumps.open.size() > max_open_dumps / 2;
  };
  return config_.storage_quota_bytes > 0 || allows_small_disks_ || storage_troubles_.overlaps(life) ||
         ledger_.was_ever(life, has_many);
}

bool AnswerChecker::is_justified(const Attempt& attempt) const {
  const Decision& decision = attempt.decision;
  if (!is_valid(decision)) {
    return attempt.refusal == RefusalReason::invalid;
  }
  const auto phase_was = [&](RunPhase phase) {
    return open_commands_ > 0 || last_command_done_ >= attempt.sent_at ||
           ledger_.was_ever({attempt.sent_at, loop_.elapsed()},
                            [&](const LoggedPage& page) { return page.header.state.phase == phase; });
  };
  const TimeRange window = decision.window();
  const DetectorTime sent = loop_.clock() - (loop_.elapsed() - attempt.sent_at);
  const LoggedTrigger* logged = ledger_.find(decision);
  switch (*attempt.refusal) {
    case RefusalReason::invalid:
      return window.end > sent + (decision.dump ? max_dump_lead : max_lead) - clock_error_;
    case RefusalReason::conflict:
      return logged != nullptr && !are_same(logged->accepted.decision, decision);
    case RefusalReason::no_run:
      return phase_was(RunPhase::stopped) || phase_was(RunPhase::stopping);
    case RefusalReason::paused:
      return phase_was(RunPhase::paused);
    case RefusalReason::too_large:
      if (decision.dump) {
        return config_.storage_quota_bytes > 0 || allows_small_disks_;
      }
      return window.size() >
             longest_window(config_, decision.type) - 2 * frame_samples * config_.detector.sample_period;
    case RefusalReason::too_late:
      return window.end <= loop_.clock() - config_.buffer + clock_error_;
    case RefusalReason::busy:
      return !decision.dump || may_lack_room_for_dump(attempt);
  }
  return false;
}

void AnswerChecker::check_log_against(const std::vector<const Attempt*>& attempts) {
  std::set<TriggerId> wanted;
  for (const Attempt* attempt : attempts) {
    const LoggedTrigger* logged = ledger_.find(attempt->decision);
    if (logged != nullptr && !attempt->refusal && are_same(logged->accepted.decision, attempt->decision)) {
      wanted.insert(logged->accepted.trigger);
    }
  }
  for (const auto& [trigger, logged] : ledger_.triggers()) {
    findings_.require(wanted.contains(trigger), "refusals",
                      "{} is logged as {}, though every attempt was refused", logged.accepted.decision.key,
                      name_of(trigger));
  }
}

}  // namespace pluck::sim
