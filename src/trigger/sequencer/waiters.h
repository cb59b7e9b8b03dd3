#pragma once

#include <absl/container/btree_map.h>

#include "trigger/sequencer/intake/sessions.h"

namespace pluck {

/// Answers all who wait for unsaved triggers: the decision that each row has, and its retries.
class Waiters {
 public:
  explicit Waiters(Sessions& sessions) : sessions_(sessions) {}

  void add_retry(TriggerId trigger, Waiter waiter);
  void tell_accepted(const Rows& rows);
  /// It is their last answer.
  void tell_saved(const Rows& rows, RowSet complete);

 private:
  /// Those of the rows that have retries.
  RowSet retried(const Rows& rows) const;

  Sessions& sessions_;
  absl::btree_map<TriggerId, absl::InlinedVector<Waiter, 1>> retries_;
};

}  // namespace pluck
