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
  std::array<std::pair<RowSet, WindowSum>, tiers> parts;
  const RowSet taken = rows.where([&](const TriggerRow& row) {
    const SampleRange frames = whole_frames(row.samples);
    if (!lies_within(frames, allowed_) || frames.empty() || frames.size() > Demand::most_short_samples) {
      return false;
    }
    size_t tier = 0;
    while (tier < tiers && (frames.begin - allowed_.begin) << tier < longest_delay_samples_) {
      ++tier;
    }
    const int64_t windows = own_.count_in(row);
    if (tier == tiers || windows == 0) {
      return false;
    }
    parts[tier].first.add(rows.place_of(row));
    parts[tier].second.add({windows, windows * frames.size()});
    return true;
  });
  for (size_t tier = 0; tier < tiers; ++tier) {
    if (const auto& [set, sum] = parts[tier]; !set.empty()) {
      sum_.add(sum);
      held_[tier].add(rows & set, {now, sum});
    }
  }
  return taken;
}

RowSet PutOffClaims::remove(const Rows& rows) {
  RowSet removed;
  for (HeldRows<Note>& held : held_) {
    removed |= held.remove(rows, [this](const Note& note) { sum_.add(note.sum, -1); });
  }
  return removed;
}

void PutOffClaims::review(Instant now, absl::FunctionRef<void(const Rows&)> claim) {
  const Duration wanted = sum_.windows < many_windows ? usual_delay : longest_delay;
  for (Duration affordable = longest_delay; HeldRows<Note> & held : held_) {
    while (!held.empty() && held.front().note.since + std::min(wanted, affordable) <= now) {
      const auto [rows, note] = held.take_front();
      sum_.add(note.sum, -1);
      claim(rows);
    }
    affordable /= 2;
  }
}

std::optional<TriggerId> PutOffClaims::first() const {
  std::optional<TriggerId> first;
  for (const HeldRows<Note>& held : held_) {
    if (!held.empty() && (!first || held.front().rows.front().id < *first)) {
      first = held.front().rows.front().id;
    }
  }
  return first;
}

}  // namespace pluck
