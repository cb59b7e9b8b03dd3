#include "trigger/intake/reprieve.h"

namespace pluck {
namespace {

/// About half a million decisions.
constexpr size_t most_bytes = 64U << 20;
/// A last chance comes this long before the first sample leaves the buffer.
constexpr Duration time_to_claim = 100ms;

}  // namespace

void Reprieve::review(Instant now, bool is_held_up, std::optional<Instant> stalled_since) {
  now_ = now;
  awaits_review_ = false;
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
  if (!is_on() || wait <= 0ns || bytes_ + bytes_of(decision) > most_bytes) {
    return false;
  }
  bytes_ += bytes_of(decision);
  waiting_.emplace(now_ + wait, Waiting{waiter, {decision.begin(), decision.end()}});
  return true;
}

void Reprieve::judge_again(const Budget& budget, JudgeAgain judge) {
  while (!waiting_.empty() && !awaits_review_ && !budget.is_spent()) {
    const auto& [last_chance, first] = *waiting_.begin();
    const bool is_last_chance = !is_on() || now_ >= last_chance;
    if (judge(first.waiter, first.decision, is_last_chance)) {
      bytes_ -= bytes_of(first.decision);
      waiting_.erase(waiting_.begin());
    } else {
      PLUCK_CHECK(!is_last_chance);
      awaits_review_ = true;
    }
  }
}

}  // namespace pluck
