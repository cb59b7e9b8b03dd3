#include "trigger/shard/claims/put_off_claims.h"

#include "trigger/model/demand.h"
#include "trigger/model/hull.h"

namespace pluck {
namespace {

/// Nearly all triggers are saved in this time.
constexpr Duration usual_delay = 250ms;
/// So many claims would slow the saving down, and so bring more claims.
constexpr int64_t many_windows = 4096;

}  // namespace

RowSet PutOffClaims::add(const Rows& rows, Instant now) {
  Note note{now};
  const RowSet taken = rows.where([&](const TriggerRow& row) {
    const SampleRange frames = whole_frames(row.samples);
    if (!lies_within(frames, allowed_) || frames.empty() || frames.size() > Demand::most_short_samples) {
      return false;
    }
    const int64_t windows = own_.count_in(row);
    note.sum.add({windows, windows * frames.size()});
    return windows > 0;
  });
  if (!taken.empty()) {
    sum_.add(note.sum);
    held_.add(rows & taken, note);
  }
  return taken;
}

RowSet PutOffClaims::remove(const Rows& rows) {
  return held_.remove(rows, [this](const Note& note) { sum_.add(note.sum, -1); });
}

void PutOffClaims::review(Instant now, absl::FunctionRef<void(const Rows&)> claim) {
  const Duration delay = sum_.windows < many_windows ? usual_delay : longest_delay;
  while (!held_.empty() && held_.front().note.since + delay <= now) {
    const auto [rows, note] = held_.take_front();
    sum_.add(note.sum, -1);
    claim(rows);
  }
}

}  // namespace pluck
