#include "ring/ring.h"

namespace pluck {

Ring::Ring(const RingLayout& layout, Memory memory, size_t index)
    : slots_(layout.slots),
      links_(layout.links.size()),
      sample_bytes_(layout.geometry.sample_bytes()),
      end_(layout.geometry.sample_from(end_of_time)),
      written_(&layout.written.in(memory)[index]),
      started_(&layout.started.in(memory)[index]),
      health_(&layout.health.in(memory)[index]),
      stamps_(&layout.stamps.in(memory)[index]),
      samples_(&layout.samples.in(memory)[index * layout.frame_bytes]) {}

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
