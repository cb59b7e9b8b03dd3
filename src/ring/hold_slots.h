// The slots of one link's hold area, which the readout node and the ring's writer share without a lock.
//
// A slot's word says whose it is. Either side takes a free one by compare-and-swap, so a process that is
// frozen or killed at any instruction keeps one slot from the other, and no more. Only the node frees slots.
//
//   free ──▶ node_fills ──▶ a stamp ──▶ free
//   free ──▶ writer_fills ──▶ a stamp's negative ──(the node adopts it)──▶ a stamp
//
// Any slot serves any claim. Frames that only dumps claim are counted, and get no more than half of them.
#pragma once

#include "ring/frame.h"
#include "ring/layout.h"

namespace pluck {

/// A view, cheap to copy.
class HoldSlots {
 public:
  using Slot = uint32_t;

  /// No stamp of a frame is as small as these.
  static constexpr int64_t free = 0;
  static constexpr int64_t node_fills = -1;
  static constexpr int64_t writer_fills = -2;
  static constexpr bool awaits_adoption(int64_t word) {
    return INT64_MIN < word && word <= -Stamp{FrameIndex{0}}.word();
  }

  /// Those of `rings.links[index]`.
  HoldSlots(const HoldLayout& layout, Memory memory, size_t index)
      : frame_bytes_(layout.frame_bytes),
        most_dump_frames_(layout.slots),
        links_(layout.slots_used.count),
        words_(layout.stamps.in(memory).subspan(index * layout.all_slots(), layout.all_slots())),
        holes_(layout.holes.count > 0 ? &layout.holes.in(memory)[index * words_.size()] : nullptr),
        samples_(&layout.samples.in(memory)[index * words_.size() * frame_bytes_]),
        copied_to_(&layout.copied_to.in(memory)[index]),
        handover_(&layout.handovers.in(memory)[index]) {}

  uint64_t size() const { return words_.size(); }
  SharedWord& word(Slot slot) const { return words_[slot]; }
  /// Its stamp's second word, or null.
  std::atomic<FrameBits>* holes(Slot slot) const { return holes_ == nullptr ? nullptr : holes_ + slot; }
  std::byte* samples_in(Slot slot) const { return samples_ + slot * frame_bytes_; }
  Handover& handover() const { return *handover_; }
  bool has_room_for_dumps() const { return handover_->dump_frames < most_dump_frames_; }
  /// The slot at one of the Handover's positions.
  Slot at(uint64_t position) const { return static_cast<Slot>(position % size()); }

  bool try_take(Slot slot, int64_t filler) const {
    int64_t expected = free;
    return words_[slot].load(std::memory_order_relaxed) == free &&
           words_[slot].compare_exchange_strong(expected, filler);
  }

  /// Says where the frame at this place of the ring has been copied to.
  void note_copy(uint64_t ring_place, Slot slot) const {
    copied_to_[ring_place * links_].store(slot, std::memory_order_release);
  }
  /// Whether all that the ring has at this place is held. The note is only a hint, so it is never cleared.
  bool has_copy(uint64_t ring_place, Stamp stamp) const {
    return word(at(copied_to_[ring_place * links_].load(std::memory_order_acquire))) == stamp.word();
  }

 private:
  uint64_t frame_bytes_;
  int64_t most_dump_frames_;
  uint64_t links_;
  std::span<SharedWord> words_;
  std::atomic<FrameBits>* holes_;
  std::byte* samples_;
  std::atomic<Slot>* copied_to_;
  Handover* handover_;
};

}  // namespace pluck
