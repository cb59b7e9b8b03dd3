#pragma once

#include <memory>

#include "builder/pack_draft.h"
#include "builder/request_list.h"
#include "builder/wide_window.h"

namespace pluck {

/// A request, from when its job is cut up until its pieces go into the draft.
struct Pending {
  std::shared_ptr<PackDraft> draft;
  Request request;
  Delivery delivery = Delivery::raw;
  Cap::Loan loan;
  WideWindow::Loan wide_loan;  ///< Instead of that.
  Instant turn_came = never;   ///< Since then it has been waiting for its source alone.
  Instant sent;

  JobClass job_class() const { return draft->job().job_class; }

  /// The checksums cover the request, so a reply to any other fails this as a damaged one does (S1). A
  /// compressed piece is checked as a reader will check it.
  bool is_answered_by(const Fetched& reply, const Bytes& payload) const;
  /// Returns the bytes of the samples.
  uint64_t deliver(Fetched reply, const Bytes& payload);
  /// Its source cannot be reached.
  void hand_back() const;
};

}  // namespace pluck
