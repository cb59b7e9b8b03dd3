#include "trigger/sequencer/waiters.h"

namespace pluck {

void Waiters::add_retry(TriggerId trigger, Waiter waiter) {
  auto& waiters = retries_[trigger];
  if (!waiters.empty() && !sessions_.is_open(waiters.back().session)) {
    waiters.pop_back();
  }
  waiters.push_back(waiter);
}

RowSet Waiters::retried(const Rows& rows) const {
  const auto first = retries_.lower_bound(rows.batch().name());
  if (first == retries_.end() || first->first > rows.back().id) {
    return {};
  }
  return rows.where([this](const TriggerRow& row) { return retries_.contains(row.id); });
}

void Waiters::tell_accepted(const Rows& rows) {
  if (!rows.batch().is_inherited) {
    sessions_.tell_accepted(rows);
  }
  for (const uint32_t place : retried(rows)) {
    for (const Waiter waiter : retries_.at(rows[place].id)) {
      sessions_.tell_accepted(waiter, rows[place].id);
    }
  }
}

void Waiters::tell_saved(const Rows& rows, RowSet complete) {
  if (!rows.batch().is_inherited) {
    sessions_.tell_saved(rows, complete);
  }
  for (const uint32_t place : retried(rows)) {
    const auto retries = retries_.extract(rows[place].id);
    for (const Waiter waiter : retries.mapped()) {
      sessions_.tell_saved(waiter, rows[place].id, complete.contains(place));
    }
  }
}

}  // namespace pluck
