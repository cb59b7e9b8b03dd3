#include "trigger/sequencer/inheritance.h"

namespace pluck {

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
    hooks_.track(to_resume_.emplace_back(maker_.finish(cohort, true)), logged.page);
    untracked_.erase(logged, taken);
  }
  is_tracked_ = untracked_.empty();
}

void Inheritance::resume_more() {
  PLUCK_CHECK(is_tracked_);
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
