#pragma once

#include "client/client.h"
#include "records/livetime.h"

namespace pluck {

/// A run and its events, as of one head of the log, which can be moved on. It reads each page once.
class RunWatch {
 public:
  /// The client must outlive it.
  static Result<RunWatch> open(Client& client, RunNumber run);

  /// Moves on to the latest head. Fails if that is of another history.
  Result<> refresh();

  const RunInfo& run() const { return run_; }
  bool has_stopped() const { return history_.has_stopped(); }
  /// An open run is counted until the head was asked for.
  Livetime livetime() const { return history_.livetime(as_of_); }
  /// What livetime() has had to do without.
  const Losses& losses() const { return losses_; }

 private:
  RunWatch(Client& client, RunInfo run);
  Result<> read_events();
  Result<> stop_at_last_hole();

  Client& client_;
  RunInfo run_;
  RunHistory history_;
  Losses losses_;
  PageNumber next_page_;
  DetectorTime as_of_;
};

}  // namespace pluck
