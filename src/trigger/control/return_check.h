#pragma once

#include <optional>
#include <set>

#include "core/lifetime.h"
#include "trigger/model/context.h"

namespace pluck {

/// Asks the storage nodes whether lost data may have come back since a client's last look at it.
///
/// A release can be on its way for any length of time, so only the leader can tell that, just before it
/// decides. Retired nodes that were off get a moment to show themselves first, so that the answers of the
/// others are fresh at the verdict.
class ReturnCheck {
 public:
  ReturnCheck(const TriggerContext& context, ClusterSigns seen);

  /// Nothing until there is a verdict. A success holds only for the step in which it is given.
  std::optional<Result<>> poll(const std::vector<StorageId>& retired);

 private:
  void ask(StorageId node);

  World& world_;
  BlobStore& blobs_;
  ClusterSigns seen_;
  Instant asks_the_present_at_;
  std::optional<Instant> answers_due_;  ///< Once those have been asked.
  std::set<StorageId> unheard_;
  std::optional<Error> objection_;
  Lifetime lifetime_;
};

}  // namespace pluck
