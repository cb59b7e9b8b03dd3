// A client that peeks, and the checker of what it gets.
//
// Each sample must be the true one, a complete peek must have one pass of each clock, and each gap must have
// a cause. Those are a record's, and a few more, since a peek waits less and has no leader.
#pragma once

#include "client/peeker.h"
#include "sim/trial.h"

namespace pluck::sim {

struct PeekAttempt {
  PeekRequest request;
  Duration began{};
  Duration ended{};
  std::optional<PeekResult> result;
  /// By readout node: from which time on its samples need not have been waited for.
  std::map<uint32_t, DetectorTime> clocks;
};

class Peeks final : private Machine {
 public:
  /// The trial's loop must not run once it is gone.
  explicit Peeks(Trial& trial);

  const PeekAttempt& peek(PeekRequest request);
  /// The same, and it waits for the end.
  PeekResult await(PeekRequest request);
  /// Peeks at random until stop(), and has some of the replies damaged.
  void keep_peeking();
  /// Requires that all end, and that their gaps have causes.
  void stop();
  /// Once all faults have healed: each node answers, unless its format has no peeks.
  void require_recovery();

  NodeId place() const { return world_.self(); }

 private:
  struct Readout {
    std::vector<Duration> answered_at;
    RangeSet<Duration> shut;
  };

  void on_open(Peer peer) override { peeker_.on_open(peer); }
  void on_close(Peer peer) override { peeker_.on_close(peer); }
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override { return peeker_.step(); }

  void note_clocks(PeekAttempt& attempt);
  void peek_again();
  PeekRequest draw();
  void damage(Message& reply);
  void check_samples(const PeekAttempt& attempt);
  bool has_a_cause(const PeekAttempt& attempt, const Gap& gap) const;

  Trial& trial_;
  SimWorld& world_;
  Peeker peeker_;
  std::deque<PeekAttempt> attempts_;
  std::vector<Readout> readouts_;
  bool goes_on_ = false;
  Duration every_{};
  double damaged_ = 0;
};

}  // namespace pluck::sim
