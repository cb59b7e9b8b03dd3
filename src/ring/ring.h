// One link's ring, as a reader sees it. RingWriter fills it from another process and never waits.
//
// Each slot is a sequence lock whose sequence number is its frame. The writer stamps the slot with the new
// frame and no samples, fences, writes samples, and only then raises the stamp's count. A reader loads the
// stamp, copies, fences and loads it again. If it copied a byte of a newer frame, the second load sees that
// frame's stamp, and the copy is thrown away unread. No frame that a trigger needs comes back to a slot,
// since its timestamps are not written twice, so this holds however long either side is paused. The samples
// are plain bytes, as C++20 has no atomic memcpy; a copy that is kept never raced with a write.
//
// A frame's slot is its number plus the ring's offset. When timestamps leap, the writer changes the offset so
// that it still goes on to the next slot, and overwrites the oldest frame and not one that the readout node
// has yet to hold. Readers also look under the last few offsets. A wrong one finds a wrong stamp, and no
// more.
#pragma once

#include <cstring>
#include <optional>

#include "format/pack.h"
#include "format/read_ahead.h"
#include "ring/frame.h"
#include "ring/layout.h"

namespace pluck {

/// A view, cheap to copy, of memory that attach_block() has accepted.
class Ring {
 public:
  /// The ring of `layout.links[index]`.
  Ring(const RingLayout& layout, Memory memory, size_t index);

  int64_t slots() const { return slots_; }
  uint64_t sample_bytes() const { return sample_bytes_; }

  /// The link has written or skipped every sample before this one. It is 0 until the link starts.
  SampleIndex written() const { return bounded(written_->load(std::memory_order_acquire)); }
  /// The first sample that the link ever wrote or skipped.
  SampleIndex started() const { return bounded(started_->load(std::memory_order_acquire)); }
  /// When a readout node first served these rings.
  Instant served_since() const { return Instant{Duration{served_since_->load(std::memory_order_relaxed)}}; }

  const LinkHealth& health() const { return *health_; }

  /// Those of the frame that the ring has.
  FrameBits samples_in(FrameIndex frame) const { return slot_of(frame).load_stamp().present(frame); }
  bool has(SampleIndex sample) const {
    return slot_of(frame_of(sample)).load_stamp().leading({sample, sample + 1}) > 0;
  }

  /// The number of the slot that has the frame, or would have it.
  uint64_t place_of(FrameIndex frame) const { return slot_of(frame).place; }

  /// Copies `part`, which lies in one frame, up to the first sample that is not there, and returns how many
  /// that were. The rest of the part's room in `out` may be spoiled.
  int64_t copy(SampleRange part, std::byte* out) const {
    const FrameIndex frame = frame_of(part.begin);
    const Slot slot = slot_of(frame);
    const Stamp stamp = slot.load_stamp();
    const int64_t count = stamp.leading(part);
    if (count == 0) {
      return 0;
    }
    std::memcpy(out, slot.samples + offset_in_frame(part.begin), count * sample_bytes_);
    std::atomic_thread_fence(std::memory_order_acquire);
    return slot.load_stamp().still_has(stamp) ? count : 0;
  }

  /// Copies the ranges one after another, and returns the end of the copy, or null if any sample is not
  /// there.
  std::byte* copy_all(std::span<const SampleRange> ranges, std::byte* out) const;

  /// Adds to the copy of a frame at `out`, which has the stamp `copied`, all that the ring has beyond that.
  /// Returns its new stamp. The room beyond that may be spoiled.
  Stamp extend_copy(Stamp copied, std::byte* out) const;

  /// Why copy() did not find a sample that written() had passed before the copy began.
  GapReason why_missing(SampleIndex sample) const;

  /// How far from the range's beginning the ring has no frame, for one and the same reason. It may look at
  /// every slot.
  SampleIndex end_of_absence(SampleRange range) const;

  struct Course {
    SampleSet used;  ///< The timestamps that it has written or lost, but not those that it has leapt over.
    SampleIndex written;
  };
  /// While the link leaps, `used` may lack some for a moment. It never has too many.
  Course course() const;

  /// The timestamps that the link would use a second time if its readout node's reuse mark fell to `mark`.
  SampleSet reusable_from(SampleIndex mark) const;

  /// Starts loading the beginning of what copy() will need.
  void prefetch(SampleIndex sample) const {
    const Slot slot = slot_at(frame_of(sample), slot_offset(0));
    __builtin_prefetch(slot.stamp);
    __builtin_prefetch(slot.samples + offset_in_frame(sample));
    asm volatile("");  // Or GCC finds that the function has no effect, and drops the calls.
  }

  /// The same for the first few of these ranges, unless plan_reading() would list them.
  void prefetch(std::span<const SampleRange> ranges) const;

  /// Lists where copy() is likely to find the ranges, unless frames are so small that it would not pay.
  void plan_reading(std::span<const SampleRange> ranges, ReadAhead& ahead) const;

 private:
  friend class RingWriter;

  struct Slot {
    SharedWord* stamp;
    std::byte* samples;
    uint64_t place;
    std::atomic<FrameBits>* holes;

    bool may_have_holes() const { return holes != nullptr; }
    Stamp load_stamp() const { return Stamp::load(*stamp, holes); }
    void store_stamp(Stamp next) const {
      next.store_holes(holes);
      stamp->store(next.word(), std::memory_order_release);
    }
  };

  /// Another process writes the memory, so no word of it may make this one's arithmetic overflow.
  SampleIndex bounded(int64_t word) const { return std::clamp(SampleIndex{word}, SampleIndex{0}, end_); }

  bool has_large_frames() const { return frame_samples * sample_bytes_ >= 2048; }
  std::optional<WriterHistory::Version> history() const;
  bool was_leapt_over(SampleIndex sample) const;

  /// The slot that has the frame, or else the one that it would be written to.
  Slot slot_of(FrameIndex frame) const {
    const Slot slot = slot_at(frame, slot_offset(0));
    return slot.load_stamp().frame == frame ? slot : earlier_slot_of(frame).value_or(slot);
  }
  std::optional<Slot> earlier_slot_of(FrameIndex frame) const;
  Slot slot_at(FrameIndex frame, uint64_t offset) const {
    const uint64_t place = (static_cast<uint64_t>(frame.value) + offset) % slots_;
    return {stamps_ + place * links_, samples_ + place * links_ * frame_samples * sample_bytes_, place,
            holes_ == nullptr ? nullptr : holes_ + place * links_};
  }
  uint64_t slot_offset(size_t age) const {
    return static_cast<uint64_t>(slot_offsets_[age * links_].load(std::memory_order_acquire));
  }
  uint64_t offset_in_frame(SampleIndex sample) const {
    return (sample - start_of_frame(sample)) * sample_bytes_;
  }

  int64_t slots_;
  uint64_t links_;
  uint64_t sample_bytes_;
  SampleIndex end_;  ///< Of time.
  SharedWord* written_;
  SharedWord* started_;
  SharedWord* slot_offsets_;
  const SharedWord* lost_before_;
  const SharedWord* served_since_;
  const WriterHistory* history_;
  LinkHealth* health_;
  SharedWord* stamps_;
  std::byte* samples_;
  std::atomic<FrameBits>* holes_;  ///< Null if the link is simulated.
};

}  // namespace pluck
