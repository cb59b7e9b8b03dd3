#pragma once

#include <set>

#include "core/lifetime.h"
#include "trigger/recovery/witness.h"

namespace pluck {

/// The witnesses of other histories that turn up under a running leader (T11). They stop nothing, and stay as
/// they are until an operator gives them up.
class LateWitnesses {
 public:
  LateWitnesses(World& world, const Config& config, BlobStore& blobs, const NoteWatch& notes);

  /// Asks the storage nodes that do not obey the leader why not.
  void step();
  /// None unless this node leads.
  std::vector<Witness> unexplained() const;

  SalvageState on_salvage(const AskSalvage& ask);
  /// As in SalvageState.
  void take_office(std::optional<Checksum> salvaged_by) { salvaged_by_ = salvaged_by; }
  /// Those that an operator has given up since the last call, for the log.
  std::vector<Witness> take_given_up() { return std::exchange(given_up_, {}); }

 private:
  World& world_;
  BlobStore& blobs_;
  const NoteWatch& notes_;
  Surveys surveys_;
  std::set<StorageId> asked_;  ///< And not yet heard.
  Instant next_round_{};
  std::vector<Witness> given_up_;
  std::optional<Checksum> salvaged_by_;
  Lifetime lifetime_;
};

}  // namespace pluck
