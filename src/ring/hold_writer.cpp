#include "ring/hold_writer.h"

#include <cstring>

namespace pluck {

void HoldWriter::keep_if_claimed(uint64_t ring_place, Stamp stamp, const std::byte* samples) {
  follow();
  if (!area_ || stamp.count <= 0 || stamp.frame < FrameIndex{0}) {
    return;
  }
  const HoldSlots& slots = area_->slots;
  const bool is_kept = area_->kept.contains(stamp.frame);
  const bool is_wanted = is_kept || (area_->dumped.contains(stamp.frame) && slots.has_room_for_dumps());
  if (is_wanted && !slots.has_copy(ring_place, stamp) &&
      copy(*area_, stamp, {samples, holds_->layout().frame_bytes}) && !is_kept) {
    ++slots.handover().dump_frames;
  }
}

void HoldWriter::follow() {
  if (holds_ == nullptr || holds_->generation() == (area_ ? area_->lease.generation : 0)) {
    return;
  }
  CurrentHolds::Lease lease = holds_->lease();
  const HoldLayout& layout = lease.layout ? *lease.layout : holds_->layout();
  const Memory memory = lease.memory;
  area_.emplace(std::move(lease), ClaimedFrames::by_keep(layout, memory, layout.module_places[index_]),
                ClaimedFrames::by_dumps(layout, memory, index_), HoldSlots(layout, memory, index_),
                std::nullopt);
}

/// It goes round the slots, and the node follows it to find the copies.
bool HoldWriter::copy(Area& area, Stamp stamp, ByteView samples) {
  const HoldSlots& slots = area.slots;
  Handover& handover = slots.handover();
  const uint64_t releases = handover.releases;
  if (area.full_at == releases) {
    return false;
  }
  const uint64_t first = handover.written;
  for (uint64_t position = first; position - first < slots.size(); ++position) {
    const HoldSlots::Slot slot = slots.at(position);
    // A link has one writer at a time, so one that was filling this slot has died.
    if (slots.word(slot) == HoldSlots::writer_fills || slots.try_take(slot, HoldSlots::writer_fills)) {
      std::memcpy(slots.samples_in(slot), samples.data(), samples.size());
      stamp.store_holes(slots.holes(slot));
      slots.word(slot).store(-stamp.word(), std::memory_order_release);
      handover.written.store(position + 1, std::memory_order_release);
      return true;
    }
  }
  // A writer that died before it had moved on may have left a copy that the node has yet to find.
  handover.written.store(first + slots.size(), std::memory_order_release);
  area.full_at = releases;
  return false;
}

}  // namespace pluck
