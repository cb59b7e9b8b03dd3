#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "trigger/model/budget.h"
#include "trigger/model/rows.h"

namespace pluck {

/// Keeps a stall from costing decisions whose samples are still in the rings.
///
/// In a stall all waits grow and nothing leaves the hold areas, and after it seconds of decisions come at
/// once. None of that shows whether there will be room in a moment. So a decision that finds none is put
/// aside and judged again, while its client's later ones go on. The reprieve lasts:
///
/// - while the leader is *held up*: frozen, without etcd or taking over. It could not tell a refusal then.
/// - for the first two waits of a stall of storage or of the builders. After that `busy` comes at once.
/// - for one wait after the end of either.
///
/// An overload is no stall, since work gets done in it. Nothing here bears on safety: a decision that is put
/// aside has had no answer and has no claim, and is judged from the beginning each time.
class Reprieve {
 public:
  /// False if it should be asked again later, which it is not once `is_last_chance`.
  using JudgeAgain = absl::FunctionRef<bool(Waiter, ByteView decision, bool is_last_chance)>;

  explicit Reprieve(const Config& config) : wait_(std::min(config.max_wait, config.buffer / 2)) {}

  /// Call it every few milliseconds. `stalled_since` is as in Admission.
  void review(Instant now, bool is_held_up, std::optional<Instant> stalled_since);
  bool is_on() const { return now_ < until_; }

  /// `samples_last` is for how much longer the rings have its whole window. False if it must be refused now.
  bool put_aside(Waiter waiter, ByteView decision, Duration samples_last);
  /// Goes through them while the budget lasts, the most urgent first. Once one has to wait for a review, a
  /// round through the others goes on for a part of the budget.
  void judge_again(const Budget& budget, JudgeAgain judge);

 private:
  struct Place {
    Instant last_chance;
    uint64_t arrival = 0;
    friend auto operator<=>(const Place&, const Place&) = default;
  };
  struct Waiting {
    Waiter waiter;
    std::vector<std::byte> decision;
  };
  using Queue = absl::btree_map<Place, Waiting>;

  static size_t bytes_of(ByteView decision) { return 2 * sizeof(Waiting) + decision.size(); }
  /// False if it stays.
  bool settle(Queue::iterator entry, JudgeAgain judge);

  Duration wait_;
  Instant now_ = Instant::min();
  Instant until_ = Instant::min();
  Instant held_up_at_ = Instant::min();
  bool is_stalled_ = false;
  Queue waiting_;
  uint64_t arrivals_ = 0;
  size_t bytes_ = 0;
  bool first_has_no_room_ = false;  ///< Since the last review.
  Place round_at_;                  ///< The last that the round has looked at.
  int64_t work_left_in_vain_ = 0;
};

}  // namespace pluck
