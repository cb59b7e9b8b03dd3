// Copies of one link's claimed frames, which stay when the ring moves on.
//
// A slot's stamp is stored after its samples and cleared before they are reused, so whenever the process is
// killed, every stamp tells the truth. The index is rebuilt from the stamps. The ring's writer fills slots
// too (ring/hold_slots.h), and those enter the index when they are adopted.
//
// It has room for Config::hold twice: once for the frames that only dumps claim, and once for all others.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "ring/link_view.h"

namespace pluck {

class HoldArea {
 public:
  /// The hold area of `rings.links[index]`, with whatever an earlier process left in it.
  HoldArea(const RingLayout& rings, const HoldLayout& layout, Memory memory, size_t index);

  int64_t frames() const { return std::ssize(slot_of_); }
  int64_t dump_frames() const { return dump_frames_; }
  int64_t other_frames() const { return frames() - dump_frames_; }
  /// For triggers.
  bool is_full() const { return other_frames() >= capacity_; }

  /// Like Ring::copy, but nothing if the frame is not held. What a held frame lacks, the link had not
  /// written. Look in the ring first: a frame that the writer moves meanwhile is then found here.
  std::optional<int64_t> copy(SampleRange part, std::byte* out);
  /// Those of the frame that are held.
  FrameBits samples_in(FrameIndex frame);
  /// The first sample of the range whose frame is held, or else its end.
  SampleIndex end_of_absence(SampleRange range);

  /// With the frames of the range that are held now.
  LinkView view(const Ring& ring, SampleRange range);

  /// Holds what the ring has of a frame that the link has reached, or the fact that the link skipped it. A
  /// frame that is already lost takes no slot. False if it needs a slot and there is none.
  bool rescue(FrameIndex frame, const Ring& ring);

  /// Frees up to `limit` frames of `unwanted`, which is made of whole frames.
  void release(const SampleSet& unwanted, int64_t limit = std::numeric_limits<int64_t>::max());

  /// From now on these are the frames that take the dumps' room. If more of them are held than fit it, the
  /// latest are freed, and returned.
  SampleSet charge_to_dumps(SampleSet frames);

  /// Whether the ring's writer has added frames since the last take_additions(). Their claims may have ended.
  bool has_additions() const { return has_adopted_ || awaits_adoption(); }
  bool take_additions();

 private:
  using Slot = HoldSlots::Slot;

  Stamp stamp_of(Slot slot) const { return Stamp::load(slots_.word(slot), slots_.holes(slot)); }
  bool awaits_adoption() const { return slots_.handover().adopted != slots_.handover().written; }
  bool is_of_dumps(FrameIndex frame) const { return of_dumps_.contains(samples_of(frame).begin); }
  int64_t count_held(const SampleSet& frames) const;
  void share_dump_count();
  void adopt_all();
  void adopt(Slot slot);
  std::optional<Slot> take_free_slot();
  void set_free(Slot slot);
  void publish(Slot slot, Stamp stamp, const Ring& ring);
  void complete(Slot slot, const Ring& ring);

  uint64_t sample_bytes_;
  int64_t capacity_;
  SharedWord* slots_used_;
  HoldSlots slots_;
  absl::btree_map<FrameIndex, Slot> slot_of_;
  absl::btree_set<Slot> free_;  ///< Of those below `slots_used_`. The writer may have taken some.
  SampleSet of_dumps_;
  int64_t dump_frames_ = 0;  ///< How many of those are in the index.
  bool has_adopted_ = false;
};

}  // namespace pluck
