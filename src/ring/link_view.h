#pragma once

#include "ring/hold_slots.h"
#include "ring/ring.h"

namespace pluck {

/// A link's ring and some of its held frames, for threads other than the readout node's own.
///
/// The node may free a slot meanwhile, so a slot is read as one of the ring is: the copy counts only if the
/// same stamp is there before and after it. A frame that has left the ring is never held again.
class LinkView {
 public:
  using Held = std::pair<FrameIndex, HoldSlots::Slot>;

  /// `held` ascends.
  LinkView(Ring ring, HoldSlots slots, std::vector<Held> held)
      : ring_(ring), slots_(slots), held_(std::move(held)) {}

  const Ring& ring() const { return ring_; }
  /// False unless every sample is there.
  bool copy(SampleRange range, std::byte* out) const;

 private:
  bool copy_held(SampleRange part, std::byte* out) const;

  Ring ring_;
  HoldSlots slots_;
  std::vector<Held> held_;
};

}  // namespace pluck
