#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <string_view>
#include <vector>

#include "client/paced_retries.h"
#include "format/trigger_messages.h"

namespace pluck {

/// Each decision gets `accepted` and then `saved`, or else `refused`, each exactly once. `accepted` says
/// that its samples are kept, so a record with gaps may get only `saved`. If its owner gives up first, or the
/// log has lost what became of it, it ends in `unknown`. The references are valid only during the callback.
struct DecisionEvent {
  enum class Kind : uint8_t { accepted, saved, refused, unknown };
  Kind kind = Kind::unknown;
  uint64_t tag = 0;  ///< The caller's own number for the decision.
  const Decision& decision;
  TriggerId trigger;      ///< For `accepted` and `saved`.
  bool complete = false;  ///< For `saved`.
  RefusalReason reason = RefusalReason::invalid;
  std::string_view detail;  ///< For `refused`, and for an `unknown` that no retry can settle.

  bool is_lost() const { return kind == Kind::unknown && !detail.empty(); }
};
using EventCallback = std::function<void(const DecisionEvent&)>;

/// The decisions of a Session that have not had their final answer.
///
/// Each lies in a slot, and goes out under a ticket made of a serial number and the slot. So an answer finds
/// its decision without a search, a stray answer finds none, and sorting the tickets restores the original
/// order.
///
/// Decisions beyond the session's Credit go out as traces, in an Excess.
class Submitter {
 public:
  explicit Submitter(EventCallback on_event) : on_event_(std::move(on_event)) {}

  bool has_room() const;
  size_t open() const { return slots_.size() - free_slots_.size(); }
  /// How many decisions were ever added. It is the serial number of the next.
  uint64_t added() const { return added_; }
  /// Every decision with a serial number below this has had its final event.
  uint64_t finished_below();
  void add(uint64_t tag, Decision&& decision);

  /// Whether a decision with a serial number below `limit` waits to be sent.
  bool has_unsent(uint64_t limit) const;
  /// A Submit or an Excess with the first of them, for a leader that speaks this version.
  Message take_batch(uint64_t limit, FormatVersion version);
  /// Makes every open decision unsent again, for a new session. Some may go to the PacedRetries first.
  void rewind(Instant now);
  bool has_paced_retries() const { return !retries_.empty(); }
  /// Lets those of the PacedRetries be sent that are due by then.
  void retry_until(Instant now) { retries_.take_due(now, due_in_full_); }

  bool is_throttled() const { return credit_.is_limited(); }

  void on_answers(const Answers& answers);
  void on_credit(Credit credit);
  void on_resubmit(const Resubmit& resubmit);
  /// Refuses the decisions that are invalid whatever the leader's state. They are never sent.
  void refuse_invalid();
  uint64_t found_invalid() const { return found_invalid_; }
  void give_up();

 private:
  struct Slot {
    uint64_t ticket = 0;
    uint64_t tag = 0;
    Decision decision;
    bool open = false;
    bool valid = false;
    bool accepted = false;
  };

  Bytes take_submit(std::deque<uint64_t>& tickets, uint64_t limit, uint64_t most, FormatVersion version);
  bool must_go_in_full(const Decision& decision) const;
  Excess take_excess(uint64_t limit);
  void forget_session();
  void refuse(std::span<const uint64_t> tickets, const RefusedAnswer& answer);
  Slot* find(uint64_t ticket);
  std::vector<uint64_t> open_tickets() const;
  void accept(Slot& slot, TriggerId trigger);
  void finish(Slot& slot, const DecisionEvent& event);

  EventCallback on_event_;
  std::deque<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::deque<uint64_t> in_order_;  ///< The tickets of all open decisions, and of some that were.
  std::deque<uint64_t> unsent_;
  std::deque<uint64_t> due_in_full_;  ///< They go first, whatever the credit.
  PacedRetries retries_;
  uint64_t judged_below_ = 0;  ///< A leader has answered a decision with the serial number before this.
  std::optional<DetectorTime> latest_saved_;  ///< Of the windows' ends.
  /// The tickets of each Excess that awaits its answer, by its tag.
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> excess_;
  Credit credit_;
  uint64_t submitted_ = 0;  ///< In full, in this session.
  std::vector<RefusedAnswer> invalid_;
  uint64_t found_invalid_ = 0;
  uint64_t added_ = 0;
  uint64_t open_bytes_ = 0;
};

}  // namespace pluck
