#include "ring/ring.h"

namespace pluck {

Ring::Ring(const RingLayout& layout, Memory memory, size_t index)
    : slots_(layout.slots),
      links_(layout.links.size()),
      sample_bytes_(layout.geometry.sample_bytes()),
      end_(layout.geometry.sample_from(end_of_time)),
      written_(&layout.written.in(memory)[index]),
      started_(&layout.started.in(memory)[index]),
      slot_offsets_(&layout.slot_offsets.in(memory)[index]),
      health_(&layout.health.in(memory)[index]),
      stamps_(&layout.stamps.in(memory)[index]),
      samples_(&layout.samples.in(memory)[index * layout.frame_bytes]) {}

std::optional<Ring::Slot> Ring::earlier_slot_of(FrameIndex frame) const {
  for (size_t age = 1; age < slot_offsets_kept; ++age) {
    if (const uint64_t offset = slot_offset(age); offset != slot_offset(age - 1)) {
      if (const Slot slot = slot_at(frame, offset); slot.load_stamp().frame == frame) {
        return slot;
      }
    }
  }
  return std::nullopt;
}

void Ring::plan_reading(std::span<const SampleRange> ranges, ReadAhead& ahead) const {
  constexpr uint64_t least_frame_bytes = 2048;
  if (frame_samples * sample_bytes_ < least_frame_bytes) {
    return;
  }
  for (SampleRange rest : ranges) {
    while (!rest.empty()) {
      const SampleRange part = first_frame_part(rest);
      const Slot slot = slot_at(frame_of(part.begin), slot_offset(0));
      __builtin_prefetch(slot.stamp);
      ahead.add({slot.samples + offset_in_frame(part.begin), part.size() * sample_bytes_});
      rest.begin = part.end;
    }
  }
}

GapReason Ring::why_missing(SampleIndex sample) const {
  if (sample < started()) {
    return GapReason::link_gap;
  }
  const FrameIndex frame = frame_of(sample);
  const bool replaced = slot_of(frame).load_stamp().frame > frame;
  const bool older_than_ring = written() > samples_of(frame + slots_).begin;
  return replaced || older_than_ring ? GapReason::overwritten : GapReason::link_gap;
}

}  // namespace pluck
