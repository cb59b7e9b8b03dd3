#pragma once

#include <functional>
#include <map>
#include <variant>

#include "client/leader_link.h"
#include "client/submitter.h"
#include "format/pace_messages.h"

namespace pluck {

struct SessionListeners {
  EventCallback on_event;
  /// If set, the session subscribes to the busy state. It is called with each heartbeat too.
  std::function<void(const BusyState&)> on_busy_state;
};

/// A client's conversation with whichever trigger node leads.
///
/// Nothing here times out: what has had no final answer is repeated to each new leader, in the original
/// order. It runs alone, or as part of its owner's Machine, which passes on to it step() and the events of
/// the peers that it owns(). Callbacks come later, never from inside the call that asked, and may make
/// further calls.
class Session final : public Machine {
 public:
  /// Dials the trigger nodes. `world` and `config` must outlive the session.
  Session(World& world, const Config& config, SessionListeners listeners = {});

  bool owns(Peer peer) const { return link_.owns(peer); }
  /// Whether a leader has welcomed it and is sending heartbeats.
  bool has_leader() const { return link_.is_alive(); }

  /// Null unless trigger nodes keep saying that none of them can lead, since the log's end is unknown.
  const UnknownEnd* unknown_end() const;

  /// Whether submit() may be called.
  bool has_room() const { return submitter_.has_room(); }
  /// The decision goes out with the next step(), in a batch with its neighbours.
  void submit(uint64_t tag, Decision decision) { submitter_.add(tag, std::move(decision)); }
  /// No batch goes out before then, since the leader has many clients.
  Instant paused_until() const { return sent_at_ + pace_; }
  size_t open_decisions() const { return submitter_.open(); }
  /// How many of the first decisions have all had their final event.
  uint64_t finished_decisions() { return submitter_.finished_below(); }
  /// Has the leader count the invalid decisions that it never sees: those that this session has refused so
  /// far, and so many more, which its owner has.
  void tell_own_refusals(uint64_t more);
  bool has_untold_refusals() const { return own_refusals_.counted < own_refusals_.all; }

  void command(Action action, std::function<void(Result<>)> done);
  void ask_head(std::function<void(Head)> done, bool wants_new_page = false);

  /// Ends each open decision in `unknown`, at once, and drops the commands and questions without calling
  /// back. Not from inside a callback.
  void give_up();

  void on_close(Peer peer) override { link_.on_close(peer); }
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  struct Request {
    uint64_t decisions_before = 0;
    std::variant<Command, AskHead> message;
    std::function<void(Result<>)> on_done;
    std::function<void(Head)> on_head;
  };

  struct RefusalTotals {
    uint64_t by_owner = 0;
    uint64_t all = 0;
    uint64_t sent = 0;
    uint64_t counted = 0;  ///< By a leader.
  };

  void handle(Peer peer, const Welcome& welcome);
  void handle(Peer peer, const NotLeader& not_leader);
  void handle(Peer peer, const Answers& answers);
  void handle(Peer /*peer*/, const Credit& credit) { submitter_.on_credit(credit); }
  void handle(Peer /*peer*/, const Resubmit& resubmit) { submitter_.on_resubmit(resubmit); }
  void handle(Peer /*peer*/, BatchPace pace) {
    pace_ = std::clamp(pace.interval, 0ns, longest_batch_interval);
  }
  void handle(Peer peer, const BusyState& state) const;
  void handle(Peer peer, const CommandDone& done);
  void handle(Peer peer, const Head& head);
  bool send_waiting(Peer leader);
  void send_own_refusals(Peer leader);

  World& world_;
  std::function<void(const BusyState&)> on_busy_state_;
  LeaderLink link_;
  Submitter submitter_;
  RefusalTotals own_refusals_;
  std::map<uint64_t, Request> requests_;  ///< By tag.
  uint64_t next_tag_ = 0;
  uint64_t first_unsent_tag_ = 0;
  Instant next_batch_;
  Instant sent_at_;
  Duration pace_{};
  std::optional<UnknownEnd> unknown_end_;
  Range<Instant> unknown_end_heard_;  ///< From the first time to the latest, with no long break.
};

}  // namespace pluck
