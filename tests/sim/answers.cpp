#include "sim/answers.h"

namespace pluck::sim {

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
  findings_.require(refusals.is_justified(attempt), "refusals", "{} is refused as {} without cause: {}",
                    decision.key, name_of(*attempt.refusal), attempt.refusal_detail);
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
  if (attempt.is_accepted) {
    ledger_.note_announced(*attempt.trigger);
  }
  findings_.require(attempt.is_accepted || (attempt.complete == false && !attempt.decision.dump), "answers",
                    "{} is said to be saved as {}, and was never called accepted", key, name);
  if (allows_holes_ && attempt.complete == false && logged->saved_at && logged->missing.empty()) {
    said_damaged_.emplace(*attempt.trigger, loop_.elapsed());
  } else if (attempt.complete) {
    findings_.require(logged->saved_at && *attempt.complete == logged->missing.empty(), "answers",
                      "{} is said to be saved as {}, and the log says otherwise", key, name);
  }
}

void AnswerChecker::check_command(const Action& action, const Result<>& result) {
  refusals.note_command_done();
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
