#include "trigger/sequencer/intake/reprieve.h"

#include "trigger/model/intake_room.h"

namespace pluck {
namespace {

/// A last chance comes this long before the first sample leaves the buffer.
constexpr Duration time_to_claim = 100ms;
/// For each review, on decisions that still find no room. That is about a thousand small ones.
constexpr int64_t work_in_vain = Budget::for_a_loop / 16;

}  // namespace

void Reprieve::review(Instant now, bool is_held_up, std::optional<Instant> stalled_since) {
  now_ = now;
  first_has_no_room_ = false;
  work_left_in_vain_ = work_in_vain;
  held_up_at_ = is_held_up ? now : held_up_at_;
  const bool was_stalled = std::exchange(is_stalled_, stalled_since.has_value());
  if (is_held_up || (was_stalled && !is_stalled_)) {
    until_ = now + wait_;
  }
  if (stalled_since) {
    until_ = std::max(until_, *stalled_since + 2 * wait_);
  }
}

bool Reprieve::put_aside(Waiter waiter, ByteView decision, Duration samples_last) {
  // Stalls may follow each other for ever.
  const Duration longest = held_up_at_ == now_ ? Duration::max() : 2 * wait_;
  const Duration wait = std::min(longest, samples_last - time_to_claim);
  if (!is_on() || wait <= 0ns || bytes_ + bytes_of(decision) > room_for_an_outage) {
    return false;
  }
  bytes_ += bytes_of(decision);
  waiting_.emplace(Place{now_ + wait, ++arrivals_}, Waiting{waiter, {decision.begin(), decision.end()}});
  return true;
}

void Reprieve::judge_again(const Budget& budget, JudgeAgain judge) {
  while (!waiting_.empty() && !first_has_no_room_ && !budget.is_spent()) {
    first_has_no_room_ = !settle(waiting_.begin(), judge);
  }
  // What the first one lacks, such as room on one module, the others may not need.
  while (first_has_no_room_ && work_left_in_vain_ > 0 && !budget.is_spent()) {
    const auto next = waiting_.upper_bound(std::max(round_at_, waiting_.begin()->first));
    if (next == waiting_.end()) {
      round_at_ = {};
      work_left_in_vain_ = 0;
      return;
    }
    round_at_ = next->first;
    const int64_t before = budget.left();
    if (!settle(next, judge)) {
      work_left_in_vain_ -= before - budget.left();
    }
  }
}

bool Reprieve::settle(Queue::iterator entry, JudgeAgain judge) {
  const auto& [place, waiting] = *entry;
  const bool is_last_chance = !is_on() || now_ >= place.last_chance;
  if (!judge(waiting.waiter, waiting.decision, is_last_chance)) {
    PLUCK_CHECK(!is_last_chance);
    return false;
  }
  bytes_ -= bytes_of(waiting.decision);
  waiting_.erase(entry);
  return true;
}

}  // namespace pluck
