#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "log/whole_log.h"
#include "trigger/control/run_control.h"
#include "trigger/readouts/module_watch.h"
#include "trigger/sequencer/admission/admission.h"
#include "trigger/sequencer/intake/menu.h"
#include "trigger/sequencer/intake/old_decisions.h"
#include "trigger/sequencer/intake/reprieve.h"
#include "trigger/sequencer/intake/sessions.h"
#include "trigger/sequencer/intake/throttle.h"
#include "trigger/sequencer/numbering.h"

namespace pluck {

/// Finds each decision to be a retry, a refusal or a new trigger. No decision is refused or accepted until it
/// is known not to be a retry (T3): one that may have been in a hole or a lost tail ends in `unknown`. None
/// is judged once its session has ended (T1).
///
/// Nearly always a batch's sums show that all its rows have room. It is then taken *whole*: a row that is
/// timely and has a new key gets its number, and is asked nothing else. Any other row is judged by itself.
class Judge {
 public:
  struct Hooks {
    /// Must number the dump, and add it to the KeyIndex.
    std::function<void(Waiter, const Candidate&)> on_dump;
    std::function<void(Waiter, const KeyIndex::Entry&)> on_retry;
    /// Whether the leader will have time to plan a trigger on these modules whose window ends then.
    std::function<bool(DetectorTime, std::span<const ModuleId>)> can_plan;
    /// In place of Admission::check().
    std::function<std::optional<Refusal>(const Candidate&, DetectorTime)> check_dump;
  };

  Judge(const TriggerContext& context, KeyIndex& keys, Numbering& numbering, LogWriter& log,
        Sessions& sessions, Throttle& throttle, Reprieve& reprieve, const RunControl& runs,
        Admission& admission, const ModuleWatch& modules, Budget& budget, Hooks hooks);

  /// Sets the time for the batches that follow, and attends to the decisions that wait for the log, with
  /// a small budget of their own. True if they have used it up.
  bool step(DetectorTime now);
  /// Judges the decisions that the Reprieve has put aside, while the budget lasts.
  void judge_reprieved();
  /// Whether the session's decisions must wait: it has many that wait for the log, or its next one waits for
  /// its room on the disks to be allocated.
  bool holds(Peer peer) const;
  /// Judges one turn's worth from the front of each part, as in Inbox::Hooks. It may leave triggers
  /// unflushed.
  void on_batch(const SharedBatch& batch, std::span<Inbox::Offer> offers);
  void on_excess(Peer peer, const Excess& excess);
  void on_own_refusals(Peer peer, uint32_t decisions);
  const std::vector<RefusalTally>& refusals() const { return tallies_; }
  /// Call it once the log has them in its draft.
  void set_prescales(const std::vector<TypePrescale>& prescales);
  const Menu& menu() const { return menu_; }

 private:
  /// Decisions of the batch in hand that have the same refusal.
  struct Refused {
    Peer session;
    Refusal refusal;
    std::vector<uint64_t> tags;
  };

  /// How a decision comes to be judged.
  enum class Turn : uint8_t {
    first,
    searched,  ///< The log was searched for it. It waits for nothing more.
    reprieved,
    last_chance
  };

  /// Where a decision lies, if that is in a batch.
  struct Origin {
    const Batch* batch;
    uint32_t row;
  };

  /// If the batch can be taken whole: the times within which a window is timely.
  std::optional<TimeRange> times_for_whole(const Batch& batch);
  /// Returns the first row that is left. `timely` is as from times_for_whole().
  uint32_t judge_part(const Batch& batch, const Inbox::Offer& offer, std::optional<TimeRange> timely);
  // For a valid and timely row of a batch that is taken whole. False if it must be judged by itself.
  bool take(const Batch& batch, uint32_t row, Peer session);
  bool refuse_as_late(const Batch& batch, uint32_t row, Peer session);
  bool refuse_if_new(const Batch& batch, uint32_t row, Peer session, const Refusal& refusal);
  void check_taken(const Batch& batch, uint32_t row);
  void accept(Waiter waiter, const Candidate& candidate, Origin origin);
  /// So many triggers within these sums have just been numbered.
  void note_numbered(const Sums& sums, uint64_t triggers);
  uint64_t last_number() const { return log_.state().counts.accepted + numbering_.unflushed(); }
  void select_in_turn(Candidate& candidate) const;
  Candidate read_again(ByteView decision);
  void on_old_decision(Waiter waiter, ByteView decision, bool may_be_lost);
  /// False if the caller must keep it, since it waits for its room.
  bool judge(Waiter waiter, Candidate& candidate, Turn turn, Origin origin = {});
  /// The same, for one that admission has turned away.
  bool on_no_room(Waiter waiter, const Candidate& candidate, const Refusal& refusal, Turn turn);
  std::optional<Refusal> reason_to_refuse(const Candidate& candidate, bool conflicts);
  std::optional<Refusal> refusal_by_phase() const;
  bool precedes_salvage(DetectorTime t) const;
  /// For a decision that is not in the log, and would otherwise get this refusal, or be accepted.
  bool may_be_from_lost_tail(const Candidate& candidate, const std::optional<Refusal>& refusal) const;
  Menu::Line& line_of(const Batch& batch, uint32_t row) { return *lines_[batch.types[row]]; }
  Menu::Line& line_of(const Candidate& candidate) { return menu_.line_of(type_in(candidate.encoded)); }
  void refuse(Waiter waiter, Menu::Line& line, const Refusal& refusal);
  void pass_on_refusals();
  void send_refusal(Peer peer, std::span<const uint64_t> tags, const Refusal& refusal, size_t decisions);

  World& world_;
  const Config& config_;
  KeyIndex& keys_;
  Numbering& numbering_;
  LogWriter& log_;
  Sessions& sessions_;
  Throttle& throttle_;
  Reprieve& reprieve_;
  const RunControl& runs_;
  Admission& admission_;
  const ModuleWatch& modules_;
  Budget& budget_;
  Hooks hooks_;
  WholeLog whole_log_;
  OldDecisions old_decisions_;
  ModuleList all_modules_;
  Sums unflushed_;  ///< At least those of the triggers that Admission has not seen yet, while there are any.
  uint64_t checked_rows_ = 0;
  Refused refused_;
  std::vector<RefusalTally> tallies_ = std::vector<RefusalTally>(refusal_reasons);
  Menu menu_{config_.shares};
  std::vector<Menu::Line*> lines_;          ///< For the types of the batch in hand.
  PageNumber prescales_page_;               ///< No refusal by the prescales is told before it is committed.
  std::map<Peer, uint64_t> awaiting_room_;  ///< With the size of the record.
  bool is_late_ = false;                    ///< Whether the batch in hand is.
  size_t too_many_ = 0;  ///< How many of its decisions were refused for lack of the leader's time.
  DetectorTime now_;
  DetectorTime forgot_at_;
};

}  // namespace pluck
