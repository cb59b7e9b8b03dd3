#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>

#include "format/trigger_messages.h"
#include "trigger/commit/log_writer.h"
#include "trigger/model/rows.h"
#include "trigger/porter/answer_writer.h"

namespace pluck {

struct Refusal {
  RefusalReason reason = RefusalReason::invalid;
  std::string detail;

  friend bool operator==(const Refusal&, const Refusal&) = default;
};

/// The leader's clients, and the answers on their way to them. Answers for a session that has ended are
/// dropped: its client asks again. Each Porter gets the Rows that have waiters of its own, and makes the
/// answers from them.
///
/// While many sessions have open decisions, all are asked to space their batches, and `accepted` is spaced as
/// far. Final answers come with the commits, which are spaced already.
class Sessions {
 public:
  Sessions(const TriggerContext& context, LogWriter& log)
      : world_(context.world), reception_(context.reception), log_(log) {}
  /// Closes them all, so that no session outlives its epoch.
  ~Sessions();
  Sessions(const Sessions&) = delete;
  Sessions& operator=(const Sessions&) = delete;

  void open(Peer peer, const Hello& hello, const BusyState& busy);
  void on_close(Peer peer);
  void close(Peer peer);
  bool is_open(Peer peer) const { return index_.contains(peer); }

  /// Counts decisions that await a final answer. False if the session does not exist or may not have that
  /// many.
  bool expect_answers(Peer peer, size_t count);

  // Only for what is committed. Rows are told to their own waiters.
  void tell_accepted(const Rows& rows);
  void tell_saved(const Rows& rows, RowSet complete);
  void tell_accepted(Waiter waiter, TriggerId trigger);
  void tell_saved(Waiter waiter, TriggerId trigger, bool complete);
  void tell_unknown(Waiter waiter);
  /// The refusal is sent once the log has reached the mark (T1). It settles what the log has just counted.
  void refuse(Peer peer, std::span<const uint64_t> tags, const Refusal& refusal, LogWriter::Mark mark);

  void publish(absl::FunctionRef<const BusyState&(Peer)> state_of);
  Instant step();

 private:
  struct HeldRefusals {
    LogWriter::Mark mark;
    RefusedAnswer answer;
    RefusalCount counted;
  };
  struct Session {
    Hello hello;
    size_t unanswered = 0;
    Answers answers;  ///< Those that are not of Rows.
    std::vector<HeldRefusals> held;
    BusyState busy;
    Instant heartbeat_due;
    Duration told_interval{};
    bool has_news = false;  ///< Whether it is in `with_news_`.
  };

  Session* find(Peer peer);
  /// For a session that is about to get an answer or a held refusal.
  Session* find_for_news(Peer peer);
  void send_heartbeats(Instant now);
  void review_pace(Instant now);
  void release_refusals(Session& session);
  News& news_for(Peer peer);
  void share_out(const RowsAnswer& answer);
  void send_news();

  World& world_;
  Reception* reception_;
  LogWriter& log_;
  AnswerWriter writer_{world_};
  News own_news_;  ///< For the sessions that have no Porter.
  std::vector<RowsAnswer> untold_;
  std::map<Peer, Session> sessions_;
  absl::flat_hash_map<Peer, Session*> index_;
  std::vector<Peer> with_news_;    ///< So that a step does not visit all.
  Instant heartbeat_due_ = never;  ///< The earliest.
  Duration interval_{};            ///< As in BatchPace.
  Instant pace_due_;
  Instant news_due_;
};

}  // namespace pluck
