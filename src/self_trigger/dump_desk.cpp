#include "self_trigger/dump_desk.h"

#include <spdlog/spdlog.h>

#include "self_trigger/answers.h"

namespace pluck {
namespace {

constexpr uint64_t whole_tag = 0;
constexpr uint64_t part_tag = 1;
constexpr Duration retry_interval = 250ms;
/// A moment's `busy` should not make two records.
constexpr uint32_t refusals_before_part = 3;
constexpr uint32_t most_halvings = 7;
constexpr Duration alarm_memory = 10min;

Decision whole_of(const Burst& burst) {
  return {.key = fmt::format("{}-{}", burst_type, nanoseconds(burst.t)),
          .t = burst.t,
          .before = burst.t - burst.window.begin,
          .after = burst.window.end - burst.t,
          .type = std::string(burst_type),
          .selector = AllModules{},
          .dump = true};
}

/// It lies as evenly round the burst's time as the whole allows.
Decision part_of(const Burst& burst, uint32_t halvings) {
  Decision part = whole_of(burst);
  const Duration length = burst.window.size() / (1 << halvings);
  part.key += "-part";
  part.before = std::min(part.before, std::max(length / 2, length - part.after));
  part.after = length - part.before;
  return part;
}

}  // namespace

void DumpDesk::submit(const Burst& burst) {
  if (attempt_ && attempt_->burst == burst) {
    return;
  }
  attempt_ = {.burst = burst};
  if (burst.window.end + config_.buffer > clock_.now()) {
    spdlog::info("asking for a dump of the burst at {}", nanoseconds(burst.t));
    ++bursts_;
    attempt_->whole_due = world_.now();
  }
}

void DumpDesk::on_event(const DecisionEvent& event) {
  // An earlier burst's dump may be saved hours later, which says nothing of this one.
  if (event.decision.t != attempt_.value().burst.t) {
    if (event.tag == whole_tag && !is_taken(event)) {
      Attempt earlier{.burst = {.t = event.decision.t}};
      note_refusal(event, earlier);
    }
  } else if (event.tag == whole_tag) {
    on_whole(event, attempt_.value());
  } else {
    on_part(event, attempt_.value());
  }
}

/// Room or a run may yet come while the burst goes on.
void DumpDesk::on_whole(const DecisionEvent& event, Attempt& attempt) {
  using enum RefusalReason;
  if (is_taken(event)) {
    attempt.has_whole = true;
    attempt.part_due = never;
    alarm_until_ = alarm_about_ == attempt.burst.t ? Instant{} : alarm_until_;
    return;
  }
  note_refusal(event, attempt);
  const bool tries_again =
      is_refused_as(event, busy, paused, no_run) && clock_.now() < attempt.burst.window.end;
  if (tries_again) {
    attempt.whole_due = world_.now() + retry_interval;
  }
  if (is_refused_as(event, busy, too_large) && (++attempt.refusals >= refusals_before_part || !tries_again) &&
      !attempt.has_part && attempt.halvings == 0) {
    attempt.halvings = 1;
    attempt.part_due = world_.now();
  }
}

void DumpDesk::on_part(const DecisionEvent& event, Attempt& attempt) {
  using enum RefusalReason;
  if (attempt.has_whole || attempt.halvings == 0) {
    return;
  }
  if (is_taken(event) || is_refused_as(event, conflict)) {
    spdlog::warn("a part of the burst at {} is dumped", nanoseconds(attempt.burst.t));
    attempt.has_part = true;
    raise_alarm(attempt);
  } else if (is_refused_as(event, busy, too_large) && attempt.halvings < most_halvings) {
    ++attempt.halvings;
    attempt.part_due = world_.now();
    return;
  }
  attempt.halvings = 0;
}

void DumpDesk::note_refusal(const DecisionEvent& event, Attempt& attempt) {
  if (std::exchange(attempt.cause, cause_of(event)).empty()) {
    spdlog::warn("the dump of the burst at {} was not taken: {}", nanoseconds(attempt.burst.t),
                 attempt.cause);
  }
  raise_alarm(attempt);
}

void DumpDesk::raise_alarm(const Attempt& attempt) {
  alarm_ = fmt::format("the dump of a burst was {}: {}",
                       attempt.has_part ? "taken only in part" : "not taken", attempt.cause);
  alarm_about_ = attempt.burst.t;
  alarm_until_ = world_.now() + alarm_memory;
}

Instant DumpDesk::step() {
  if (!attempt_) {
    return never;
  }
  const Instant now = world_.now();
  if (!session_.has_room()) {
    return now + retry_interval;
  }
  if (now >= attempt_->whole_due) {
    attempt_->whole_due = never;
    session_.submit(whole_tag, whole_of(attempt_->burst));
  }
  if (now >= attempt_->part_due) {
    attempt_->part_due = never;
    session_.submit(part_tag, part_of(attempt_->burst, attempt_->halvings));
  }
  return std::min(attempt_->whole_due, attempt_->part_due);
}

void DumpDesk::add_to(Report& report) const {
  report.metrics.push_back({"bursts_total", static_cast<double>(bursts_)});
  if (world_.now() < alarm_until_) {
    report.alarms.push_back(alarm_);
  }
}

}  // namespace pluck
