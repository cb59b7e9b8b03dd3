#pragma once

#include <functional>

#include "core/units.h"

namespace pluck {

/// Says how much disk room the storage nodes are to allocate for the unsaved triggers (S4).
///
/// The claim is at least twice their need, so that the nodes have the room before the triggers that need it
/// are accepted, unless the need doubles at once. It changes seldom, since each change is a message to every
/// node.
class RoomClaim {
 public:
  /// What the unsaved triggers need, in bytes.
  struct Need {
    std::function<bool(uint64_t)> fits;
    std::function<uint64_t()> exact;
  };

  /// Returns the claim, in bytes of packs.
  uint64_t review(const Need& need, bool run_is_open, Instant now);

 private:
  uint64_t claim_ = 0;
  uint64_t peak_ = 0;  ///< The greatest need that was seen since `peak_since_`.
  Instant peak_since_{};
  Instant next_look_{};
};

}  // namespace pluck
