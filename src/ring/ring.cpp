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
      lost_before_(layout.lost_before.in(memory).data()),
      served_since_(layout.served_since.in(memory).data()),
      history_(&layout.history.in(memory)[index]),
      health_(&layout.health.in(memory)[index]),
      stamps_(&layout.stamps.in(memory)[index]),
      samples_(&layout.samples.in(memory)[index * layout.frame_bytes]),
      holes_(layout.holes.count > 0 ? &layout.holes.in(memory)[index] : nullptr) {}

/// Nearly every frame is full, and one word says so.
std::byte* Ring::copy_all(std::span<const SampleRange> ranges, std::byte* out) const {
  const uint64_t offset = slot_offset(0);
  for (SampleRange rest : ranges) {
    while (!rest.empty()) {
      const SampleRange part = first_frame_part(rest);
      const FrameIndex frame = frame_of(part.begin);
      const Slot slot = slot_at(frame, offset);
      const uint64_t bytes = part.size() * sample_bytes_;
      if (const int64_t full = Stamp{frame, frame_samples}.word();
          slot.stamp->load(std::memory_order_acquire) == full) {
        std::memcpy(out, slot.samples + offset_in_frame(part.begin), bytes);
        std::atomic_thread_fence(std::memory_order_acquire);
        if (slot.stamp->load(std::memory_order_relaxed) != full) {
          return nullptr;
        }
      } else if (copy(part, out) != part.size()) {
        return nullptr;
      }
      out += bytes;
      rest.begin = part.end;
    }
  }
  return out;
}

void Ring::prefetch(std::span<const SampleRange> ranges) const {
  if (has_large_frames()) {
    return;
  }
  int frames_left = 48;  // Further lines would be evicted before they are used.
  const uint64_t offset = slot_offset(0);
  for (SampleRange rest : ranges) {
    for (; !rest.empty(); rest.begin = first_frame_part(rest).end) {
      if (--frames_left < 0) {
        return;
      }
      const Slot slot = slot_at(frame_of(rest.begin), offset);
      __builtin_prefetch(slot.stamp);
      __builtin_prefetch(slot.samples + offset_in_frame(rest.begin));
      __builtin_prefetch(slot.samples + offset_in_frame(first_frame_part(rest).end - 1));
      asm volatile("");
    }
  }
}

Stamp Ring::extend_copy(Stamp copied, std::byte* out) const {
  const Slot slot = slot_of(copied.frame);
  const Stamp stamp = slot.load_stamp();
  if (stamp.frame != copied.frame || stamp.count <= copied.count) {
    return copied;
  }
  const uint64_t offset = copied.count * sample_bytes_;
  std::memcpy(out + offset, slot.samples + offset, (stamp.count - copied.count) * sample_bytes_);
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!slot.load_stamp().still_has(stamp)) {
    return copied;
  }
  return {stamp.frame, stamp.count, copied.holes | (stamp.holes & ~bits_of(copied.samples()))};
}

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
  if (!has_large_frames()) {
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
    return sample.value < lost_before_->load() ? GapReason::overwritten : GapReason::link_gap;
  }
  const FrameIndex frame = frame_of(sample);
  const FrameIndex in_slot = slot_of(frame).load_stamp().frame;
  const bool replaced = in_slot > frame;
  // After a leap the ring still has frames whose timestamps are far older than its length.
  const SampleIndex successor = samples_of(frame + slots_).begin;
  const bool older_than_ring = written() > successor && (in_slot != frame || !was_leapt_over(successor));
  return (replaced || older_than_ring) && !was_leapt_over(sample) ? GapReason::overwritten
                                                                  : GapReason::link_gap;
}

SampleIndex Ring::end_of_absence(SampleRange range) const {
  if (const FrameIndex first = frame_of(range.begin);
      range.empty() || slot_of(first).load_stamp().frame == first) {
    return range.begin;
  }
  const auto stop_at = [&](SampleIndex sample) {
    range.end = sample > range.begin ? std::min(range.end, sample) : range.end;
  };
  // Wherever why_missing() may change its answer.
  const auto [used, newest] = course();
  stop_at(started());
  stop_at(SampleIndex{lost_before_->load()});
  stop_at(start_of_frame(newest + (frame_samples - 1)) - slots_ * frame_samples);
  for (const SampleRange stretch : used.ranges) {
    stop_at(stretch.begin);
    stop_at(stretch.end);
  }
  // After a leap or an outage of the link, a frame of any age may be left.
  for (int64_t place = 0; place < slots_; ++place) {
    const SampleRange samples = samples_of(slot_at(FrameIndex{place}, 0).load_stamp().frame);
    if (samples.overlaps(range)) {
      range.end = std::max(range.begin, samples.begin);
    }
  }
  return range.end;
}

/// The writer changes only the version that does not count, so a copy is whole unless the count has moved.
std::optional<WriterHistory::Version> Ring::history() const {
  const int64_t version = history_->version.load();
  WriterHistory::Version current;
  std::memcpy(&current, &history_->versions[version & 1], sizeof current);
  std::atomic_thread_fence(std::memory_order_acquire);
  return history_->version.load() == version ? std::optional(current) : std::nullopt;
}

/// Whether it lies between the stretches that the link has written.
bool Ring::was_leapt_over(SampleIndex sample) const {
  const std::optional<WriterHistory::Version> used = history();
  return used && sample < used->stretch_begin &&
         std::ranges::none_of(used->earlier, [&](SampleRange stretch) { return stretch.contains(sample); });
}

Ring::Course Ring::course() const {
  Course course{.written = written()};
  if (const std::optional<WriterHistory::Version> past = history()) {
    // The writer ends a stretch before it moves `written` to the next.
    if (std::ranges::count(past->earlier, course.written, &SampleRange::end) == 0) {
      course.used.add({bounded(past->stretch_begin.value), course.written});
    }
    for (const SampleRange stretch : past->earlier) {
      course.used.add({bounded(stretch.begin.value), bounded(stretch.end.value)});
    }
  }
  return course;
}

/// It covers what RingWriter::forget_unneeded() forgets.
SampleSet Ring::reusable_from(SampleIndex mark) const {
  const SampleIndex end = written();
  const WriterHistory::Version used = history().value_or(WriterHistory::Version{});
  SampleSet reusable;
  for (const SampleRange stretch : used.earlier) {
    reusable.add(stretch);
  }
  const bool mark_is_unused = used.stretch_begin > mark && !reusable.contains(mark);
  reusable.add({bounded(used.stretch_begin.value), end});
  // After a step that is shorter than the ring, the link waits until it has passed the times that it has
  // used.
  const bool goes_back = mark_is_unused || end - mark > slots_ * frame_samples;
  return reusable & SampleSet{{{goes_back ? mark : std::max(mark, end), end_}}};
}

}  // namespace pluck
