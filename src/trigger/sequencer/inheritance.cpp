#include "trigger/sequencer/inheritance.h"

#include "core/limit.h"

namespace pluck {
namespace {

/// About half a million waiting rows a second.
constexpr Duration waiting_interval = 5ms;
constexpr Limit work_on_waiting{"work on inherited triggers that wait", Budget::for_a_loop / 4};

}  // namespace

Inheritance::Inheritance(LoggedTriggers logged, const Geometry& detector, bool samples_are_gone,
                         Budget& budget, Hooks hooks)
    : untracked_(std::move(logged)),
      detector_(detector),
      samples_are_gone_(samples_are_gone),
      budget_(budget),
      hooks_(std::move(hooks)) {}

std::optional<PageNumber> Inheritance::first_untracked_page() {
  return untracked_.empty() ? std::nullopt : std::optional(untracked_.first().entry->page);
}

void Inheritance::track_more() {
  while (!untracked_.empty() && !budget_.is_spent()) {
    LoggedTriggers::Entry& logged = *untracked_.first().entry;
    const Cohort cohort = hooks_.cohort_of(logged.rows.front().id);
    RowSet taken;
    for (const uint32_t place : logged.rows.set()) {
      TriggerRow row = logged.rows[place];
      if (maker_.is_full() || hooks_.cohort_of(row.id) != cohort) {
        break;
      }
      row.samples = detector_.samples_in(row.window);
      if (samples_are_gone_) {
        old_modules_.emplace_back(row.modules.begin(), row.modules.end());
        row.modules = {};
      }
      row.ripe_at = hooks_.ripe_at(row);
      budget_.spend_on_trigger(row.modules.size());
      maker_.add(row);
      taken.add(place);
    }
    Rows rows = maker_.finish(cohort, true);
    if (const RowSet waiting = hooks_.track(rows, logged.page); !waiting.empty() && !samples_are_gone_) {
      waiting_.push_back(rows & waiting);
      rows -= waiting;
    }
    if (!rows.empty()) {
      to_resume_.push_back(std::move(rows));
    }
    untracked_.erase(logged, taken);
  }
  is_tracked_ = untracked_.empty();
}

void Inheritance::hurry() {
  std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(to_resume_));
}

void Inheritance::resume_more(Instant now) {
  PLUCK_CHECK(is_tracked_);
  if (to_resume_.empty() && !waiting_.empty() && now >= next_waiting_) {
    next_waiting_ = now + waiting_interval;
    for (Budget budget(static_cast<int64_t>(work_on_waiting())); !waiting_.empty() && !budget.is_spent();
         waiting_.pop_front()) {
      budget.spend_on_rows(waiting_.front().size(), waiting_.front().windows());
      hooks_.resume(waiting_.front());
    }
  }
  while (!to_resume_.empty() && !budget_.is_spent()) {
    Rows& rows = to_resume_.front();
    if (samples_are_gone_) {
      give_up_first(rows);
    } else {
      budget_.spend_on_rows(rows.size(), rows.windows());
      hooks_.resume(std::exchange(rows, {}));
    }
    if (rows.empty()) {
      to_resume_.pop_front();
    }
  }
}

void Inheritance::give_up_first(Rows& rows) {
  std::vector<Gap> missing;
  for (const ModuleId module : old_modules_.front()) {
    for (LinkId link = detector_.links_of(module).begin; link < detector_.links_of(module).end; ++link) {
      missing.push_back({link, rows.front().samples, GapReason::readout_unreachable});
    }
  }
  old_modules_.pop_front();
  budget_.spend_on_trigger(missing.size());
  const RowSet first = RowSet::only(rows.set().front());
  hooks_.give_up(rows & first, std::move(missing));
  rows -= first;
}

}  // namespace pluck
