#include "trigger/sequencer/shards/ripening_work.h"

#include "core/result.h"
#include "trigger/model/budget.h"

namespace pluck {
namespace {

constexpr Duration period = 100ms;
/// What a unit of a Budget is taken to cost, from planning a trigger until its record is in the log.
constexpr Duration unit_time = 100ns;

Instant period_of(Instant due) {
  return due - due.time_since_epoch() % period;
}

Duration work_of(const Rows& rows) {
  return unit_time * (Budget::per_trigger * rows.size() + static_cast<int64_t>(rows.windows()));
}

}  // namespace

void RipeningWork::add(Instant due, const Rows& rows) {
  const Duration work = work_of(rows);
  by_period_[period_of(due)] += work;
  total_ += work;
}

void RipeningWork::remove(Instant due, const Rows& rows) {
  const Duration work = work_of(rows);
  const auto found = by_period_.find(period_of(due));
  PLUCK_CHECK(found != by_period_.end() && found->second >= work);
  total_ -= work;
  found->second -= work;
  if (found->second == 0ns) {
    by_period_.erase(found);
  }
}

bool RipeningWork::has_room_at(Instant due, Instant now, Duration limit) const {
  if (total_ <= limit) {
    return true;
  }
  Instant done = now;
  for (const auto& [begin, work] : by_period_) {
    if (begin > due && done <= begin) {
      break;
    }
    done = std::max(done, begin) + work;
    if (done - std::max(due, begin + period) > limit) {
      return false;
    }
  }
  return true;
}

}  // namespace pluck
