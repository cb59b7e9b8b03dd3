#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "client/node_list.h"
#include "client/session.h"
#include "net/socket_world.h"

namespace pluck {

/// Submits decisions for any number of threads. A Session on a thread of its own does the work, and calls the
/// listeners, which must not block for long or call this class. Deadlines are of std::chrono::steady_clock.
class SubmitClient final : private Machine {
 public:
  /// `after_events` is called after each batch of events, and is the place to flush. `config` must outlive
  /// the client.
  static Result<std::unique_ptr<SubmitClient>> start(const Config& config, SessionListeners listeners,
                                                     std::function<void()> after_events = {});
  /// Decisions that are still open end in `unknown`.
  ~SubmitClient() override;

  /// False if the deadline came first, or there is a lockout().
  bool wait_for_leader(Instant deadline);
  /// Why the cluster refuses this client's credentials, configuration or version, if it does. No call
  /// waits while it does, though the client keeps trying until it is destroyed. Full nodes count only
  /// for a client that has never had a leader and has no open decision.
  std::optional<Error> lockout();
  /// Queues the batch, and then waits while too many decisions, or too many bytes of them, are open. False if
  /// the deadline came first, or there is a lockout(); the batch is queued all the same.
  bool submit(std::vector<Submission> batch, Instant deadline = never);
  /// Waits until every decision so far has had its final event. False if the deadline came first, or there is
  /// a lockout().
  bool drain(Instant deadline = never);
  /// For decisions that the caller itself has refused as invalid, so that the cluster counts them too.
  void count_invalid(uint64_t decisions);

 private:
  SubmitClient(std::unique_ptr<SocketWorld> world, const Config& config, SessionListeners listeners,
               std::function<void()> after_events);

  void on_close(Peer peer) override { session_.on_close(peer); }
  bool on_message(Peer peer, const Message& message) override { return session_.on_message(peer, message); }
  Instant step() override;
  size_t hand_over();
  bool wait(Instant deadline, const std::function<bool()>& condition);

  const Config& config_;
  std::unique_ptr<SocketWorld> world_;
  NodeList nodes_;
  Session session_;
  std::function<void()> after_events_;
  std::deque<Submission> waiting_;  ///< Taken from the callers, and not yet by the session.
  bool was_served_ = false;         ///< It has had a leader.

  std::mutex mutex_;  ///< Guards the six members after changed_.
  std::condition_variable changed_;
  size_t queued_bytes_ = 0;
  uint64_t submitted_ = 0;
  uint64_t finished_ = 0;  ///< As in Session::finished_decisions.
  bool has_leader_ = false;
  /// Set once the destructor waits for the leader to count this client's own refusals.
  std::optional<bool> has_told_all_;
  std::optional<Error> lockout_;
  std::thread thread_;
};

}  // namespace pluck
