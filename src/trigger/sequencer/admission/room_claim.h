#pragma once

#include <functional>

#include "core/units.h"

namespace pluck {

/// Says how much disk room the storage nodes are to set aside for the unsaved triggers (S4).
///
/// The claim is at least twice their need, so a trigger has to wait for its room only if the need leaps. It
/// changes seldom, since each change is a message to every node.
class RoomClaim {
 public:
  /// What the unsaved triggers need, in bytes.
  struct Need {
    std::function<bool(uint64_t)> fits;
    std::function<uint64_t()> exact;
  };

  /// Returns the claim, in bytes of packs.
  uint64_t review(const Need& need, bool run_is_open, Instant now);
  /// The part of it that the nodes are to allocate, which is more than the need. Every node may have to
  /// allocate all of that, and other users of its filesystem go without, so it is little more if the need is
  /// large.
  uint64_t to_allocate() const;

 private:
  uint64_t claim_ = 0;
  uint64_t peak_ = 0;  ///< The greatest need that was seen since `peak_since_`.
  Instant peak_since_{};
  Instant next_look_{};
};

}  // namespace pluck
