#include "trigger/intake/judge.h"

#include "log/selection.h"
#include "trigger/prefetch.h"

namespace pluck {
namespace {

/// Allows for a client whose clock is a little ahead.
constexpr Duration lead_tolerance = 250ms;
constexpr Duration forgetting_interval = 10ms;

}  // namespace

Judge::Judge(const TriggerContext& context, KeyIndex& keys, LogWriter& log, Sessions& sessions,
             const RunControl& runs, Admission& admission, const ModuleWatch& modules, Budget& budget,
             Hooks hooks)
    : world_(context.world),
      config_(context.config),
      keys_(keys),
      log_(log),
      sessions_(sessions),
      runs_(runs),
      admission_(admission),
      modules_(modules),
      budget_(budget),
      hooks_(std::move(hooks)),
      old_decisions_(context.blobs, keys, budget,
                     {.judge = std::bind_front(&Judge::on_old_decision, this),
                      .on_unreadable_head = [this] { log_.change_state(); }}) {}

void Judge::step(DetectorTime now) {
  now_ = now;
  old_decisions_.finish_searches_if_ready(world_.now());
  if (!old_decisions_.is_searching() && std::chrono::abs(now - forgot_at_) >= forgetting_interval) {
    forgot_at_ = now;
    keys_.forget(now, key_retention(config_));
  }
  old_decisions_.start_searches_if_needed(log_.head().value(), world_.now());
}

std::optional<size_t> Judge::on_batch(Peer peer, std::optional<std::vector<Candidate>>& candidates,
                                      size_t first) {
  if (!candidates || !sessions_.expect_answers(peer, first == 0 ? candidates->size() : 0)) {
    sessions_.close(peer);
    return std::nullopt;
  }
  size_t i = first;
  for (; i < candidates->size() && (i == first || !budget_.is_spent()); ++i) {
    prefetch(&(*candidates)[std::min(i + 2 * prefetch_distance, candidates->size() - 1)]);
    keys_.prefetch((*candidates)[std::min(i + prefetch_distance, candidates->size() - 1)].id);
    judge({peer, (*candidates)[i].tag}, (*candidates)[i], false);
  }
  pass_on_refusals();
  return i < candidates->size() ? std::optional(i) : std::nullopt;
}

void Judge::on_old_decision(Waiter waiter, ByteView decision, bool may_be_lost) {
  if (sessions_.is_open(waiter.session)) {
    Decoder decoder(decision);
    Candidate candidate = read_candidate(decoder, *runs_.settings(), config_).value();
    if (may_be_lost && keys_.find(candidate.id) == nullptr) {
      sessions_.tell_unknown(waiter);
      return;
    }
    judge(waiter, candidate, true);
    pass_on_refusals();
  }
}

void Judge::judge(Waiter waiter, Candidate& candidate, bool log_was_searched) {
  if (candidate.validity == Candidate::Validity::malformed) {
    refuse(waiter, {RefusalReason::invalid, candidate.problem});
    return;
  }
  if (candidate.sequential > 0) {
    candidate.modules = sequential_modules(candidate.sequential, config_.detector, log_.state().cursor);
  }
  budget_.spend_on_trigger(candidate.modules.size());
  const KeyIndex::Entry* known = keys_.find(candidate.id);
  if (known != nullptr && known->matches(candidate.fingerprint)) {
    hooks_.on_retry(waiter, *known);
  } else if (known == nullptr && !log_was_searched && !keys_.rules_out(candidate.id)) {
    if (!old_decisions_.add(waiter, candidate.id, candidate.encoded)) {
      sessions_.close(waiter.session);
    }
  } else if (const std::optional<Refusal> refusal = reason_to_refuse(candidate, known != nullptr)) {
    refuse(waiter, *refusal);
  } else {
    hooks_.on_accept(waiter, candidate);
  }
}

/// In their order of precedence.
std::optional<Refusal> Judge::reason_to_refuse(const Candidate& candidate, bool conflicts) {
  const LogState& state = log_.state();
  if (candidate.validity != Candidate::Validity::valid) {
    return Refusal{RefusalReason::invalid, candidate.problem};
  }
  // A window needs one clock, of those that it could be meant for, by which it is neither too early nor too
  // late. If it falls between two of them, detector time says which it is.
  const DetectorTime earliest = candidate.window.end - max_lead - lead_tolerance;
  const DetectorTime clock = modules_.slowest_at(earliest, candidate.modules, now_);
  if (clock < earliest || (now_ < earliest && candidate.window.end <= clock - config_.buffer)) {
    return Refusal{RefusalReason::invalid,
                   fmt::format("t, after: the window ends more than {:g} s from now", seconds(max_lead))};
  }
  if (conflicts) {
    return Refusal{RefusalReason::conflict,
                   "this key and time were accepted with another window, type or selector"};
  }
  if (state.phase == RunPhase::paused) {
    return Refusal{RefusalReason::paused, "the run is paused"};
  }
  if (state.phase != RunPhase::running || state.counts.accepted == max_trigger_number) {
    return Refusal{RefusalReason::no_run, "no run is taking triggers"};
  }
  return admission_.check(candidate, clock);
}

/// Under overload most decisions get the same refusal, and passing those on together leaves the thread to the
/// others.
void Judge::refuse(Waiter waiter, const Refusal& refusal) {
  if (refused_.tags.empty() || refused_.refusal != refusal) {
    pass_on_refusals();
    refused_.session = waiter.session;
    refused_.refusal = refusal;
  }
  refused_.tags.push_back(waiter.tag);
}

void Judge::pass_on_refusals() {
  auto& [peer, refusal, tags] = refused_;
  if (tags.empty()) {
    return;
  }
  if (log_.state().phase != RunPhase::stopped) {
    log_.count_refusals(tags.size());
  }
  // A conflict rests on another decision's acceptance, which must not be undone after the client has heard.
  const bool rests_on_log = refusal.reason == RefusalReason::conflict;
  sessions_.refuse(peer, tags, refusal, rests_on_log ? log_.after_commit() : log_.after_confirmation());
  tags.clear();
}

}  // namespace pluck
