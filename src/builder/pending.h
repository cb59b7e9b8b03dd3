#pragma once

#include <memory>

#include "builder/loan.h"
#include "builder/pack_draft.h"
#include "builder/request_list.h"

namespace pluck {

/// A request, from when its job is cut up until its pieces go into the draft by deliver() or hand_back().
struct Pending {
  std::shared_ptr<PackDraft> draft;
  Request request;
  bool in_place = false;  ///< As in Fetch.
  Loan loan;
  Instant turn_came = never;  ///< Since then it has been waiting for its source alone.
  Instant sent;

  Lane lane() const { return draft->job().lane; }

  /// The checksums cover the request, so a reply to any other fails this as a damaged one does (S1).
  bool is_answered_by(const Fetched& reply, const Bytes& payload) const;
  void deliver(Fetched reply, const Bytes& payload);
  /// Its source cannot be reached.
  void hand_back() const;
  /// Its source is holding up the job.
  void note_lag() const;
};

}  // namespace pluck
