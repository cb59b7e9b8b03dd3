#pragma once

#include <map>

#include "client/submit_client.h"
#include "python/waiting.h"

namespace pluck {

/// The latest event of a decision. It is `unknown` until there is one.
struct Outcome {
  DecisionEvent::Kind kind = DecisionEvent::Kind::unknown;
  TriggerId trigger;
  bool complete = false;
  RefusalReason reason = RefusalReason::invalid;
  std::string detail;
};

/// Decisions that were sent together. Only their BatchSubmitter touches it.
struct SentBatch {
  std::vector<Outcome> outcomes;
  size_t unanswered = 0;
  size_t open = 0;
};

/// Writes each event into its batch, so the network's thread never runs Python code or waits for it, and
/// events that nobody reads do not pile up. For any number of threads, which do not hold the interpreter's
/// lock.
class BatchSubmitter {
 public:
  /// Waits for a leader.
  explicit BatchSubmitter(SharedTarget target);

  std::shared_ptr<SentBatch> send(std::vector<Decision> decisions);
  void wait_for_room();
  /// Waits until each decision has had its final event, or else its first.
  bool wait(const SentBatch& batch, bool final, Instant deadline);
  std::vector<Outcome> outcomes(const SentBatch& batch);
  void drain();
  /// Gives up what is open.
  void close();

  /// Without a leader, everything is busy.
  BusyState busy_state();
  /// Returns once the busy state is not what it was at the last return, or at once the first time.
  BusyState next_busy_state();

 private:
  void on_event(const DecisionEvent& event);
  void on_busy_state(const BusyState& state);
  std::shared_ptr<SubmitClient> client();
  bool wait_unless_locked_out(Instant deadline, const std::function<bool(Instant)>& attempt);

  SharedTarget target_;
  std::mutex mutex_;  ///< Guards all that follows, and the batches.
  std::condition_variable changed_;
  std::map<uint64_t, std::shared_ptr<SentBatch>> open_;  ///< By first tag.
  uint64_t next_tag_ = 0;
  std::optional<BusyState> busy_;
  std::optional<BusyState> last_returned_;
  std::shared_ptr<SubmitClient> client_;  ///< Last, since its thread uses the others until it is destroyed.
};

}  // namespace pluck
