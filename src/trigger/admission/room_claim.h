#pragma once

#include "core/units.h"
#include "trigger/peers/claim_book.h"

namespace pluck {

/// Says how much disk room the storage nodes are to allocate for the unsaved triggers (S4).
///
/// The claim is at least twice their need, so that the nodes have the room before the triggers that need it
/// are accepted, unless the need doubles at once. It changes seldom, since each change is a message to every
/// node.
class RoomClaim {
 public:
  /// `sample_bytes` is for one sample of one module.
  explicit RoomClaim(uint64_t sample_bytes) : sample_bytes_(sample_bytes) {}

  /// Returns the claim, in bytes of packs.
  uint64_t review(const ClaimBook& claims, bool run_is_open, Instant now);

 private:
  uint64_t need_of(const ClaimBook& claims) const {
    return static_cast<uint64_t>(claims.demand().total_size() + claims.narrowed_size()) * sample_bytes_;
  }

  uint64_t sample_bytes_;
  uint64_t claim_ = 0;
  uint64_t peak_ = 0;  ///< The greatest need that was seen since `peak_since_`.
  Instant peak_since_{};
  Instant next_look_{};
};

}  // namespace pluck
