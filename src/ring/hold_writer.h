// The last resort for a claimed frame: the ring's writer moves it to the hold area itself, just before it
// overwrites it.
//
// The readout node has nearly always done so long before, which keeps the copying off the link's thread. But
// it cannot while it is dead, frozen or starting, or when a link that was behind runs through the whole ring
// at once. The writer never waits for the node, and with a full hold area it overwrites the frame.
#pragma once

#include <optional>

#include "ring/claimed_frames.h"
#include "ring/current_rings.h"
#include "ring/hold_slots.h"

namespace pluck {

class HoldWriter {
 public:
  /// For the link at this place of the rings' layout. With no `holds` it does nothing.
  HoldWriter(const CurrentHolds* holds, size_t index) : holds_(holds), index_(index) {}

  /// The samples at this place of the ring are about to be overwritten.
  void keep_if_claimed(uint64_t ring_place, Stamp stamp, const std::byte* samples);

 private:
  struct Area {
    CurrentHolds::Lease lease;
    ClaimedFrames kept;
    ClaimedFrames dumped;
    HoldSlots slots;
    std::optional<uint64_t> full_at;  ///< Handover::releases when no slot was free.
  };

  void follow();
  /// False if no slot is free.
  static bool copy(Area& area, Stamp stamp, ByteView samples);

  const CurrentHolds* holds_;
  size_t index_;
  std::optional<Area> area_;
};

}  // namespace pluck
