#include "readout/hold_area.h"

namespace pluck {

HoldArea::HoldArea(const RingLayout& rings, const HoldLayout& layout, Memory memory, size_t index)
    : sample_bytes_(rings.geometry.sample_bytes()),
      slots_used_(&layout.slots_used.in(memory)[index]),
      stamps_(layout.stamps.in(memory).subspan(index * layout.slots, layout.slots)),
      samples_(layout.samples.in(memory).subspan(index * layout.slots * rings.frame_bytes,
                                                 layout.slots * rings.frame_bytes)) {
  for (Slot slot = 0; slot < std::min(slots_used_->load(), layout.slots); ++slot) {
    if (stamps_[slot] == 0) {
      free_.push_back(slot);
    } else {
      slot_of_.emplace(stamp_of(slot).frame, slot);
    }
  }
}

std::optional<int64_t> HoldArea::copy(SampleRange part, std::byte* out) const {
  const auto found = slot_of_.find(frame_of(part.begin));
  if (found == slot_of_.end()) {
    return std::nullopt;
  }
  const SampleRange held = stamp_of(found->second).samples();
  const int64_t count = (part & held).size();
  std::memcpy(out, samples_in(found->second) + (part.begin - held.begin) * sample_bytes_,
              count * sample_bytes_);
  return count;
}

bool HoldArea::rescue(FrameIndex frame, const Ring& ring) {
  if (const auto found = slot_of_.find(frame); found != slot_of_.end()) {
    complete(found->second, ring);
    return true;
  }
  const SampleRange samples = samples_of(frame);
  const auto is_lost = [&] {
    return samples.end <= ring.started() || ring.why_missing(samples.begin) == GapReason::overwritten;
  };
  if (is_full()) {
    return !ring.has(samples.begin) && is_lost();
  }
  const Slot slot = take_free_slot();
  const Stamp stamp{frame, ring.copy(samples, samples_in(slot))};
  if (stamp.count == 0 && is_lost()) {
    free_.push_back(slot);
    return true;
  }
  stamps_[slot].store(stamp.word(), std::memory_order_release);
  slot_of_.emplace_hint(slot_of_.end(), frame, slot);
  return true;
}

/// Adds what the link has written of the slot's frame since it was rescued.
void HoldArea::complete(Slot slot, const Ring& ring) {
  Stamp stamp = stamp_of(slot);
  const SampleRange rest{stamp.samples().end, samples_of(stamp.frame).end};
  if (!rest.empty()) {
    stamp.count += ring.copy(rest, samples_in(slot) + stamp.count * sample_bytes_);
    stamps_[slot].store(stamp.word(), std::memory_order_release);
  }
}

HoldArea::Slot HoldArea::take_free_slot() {
  if (free_.empty()) {
    return static_cast<Slot>(slots_used_->fetch_add(1));
  }
  const Slot slot = free_.back();
  free_.pop_back();
  return slot;
}

void HoldArea::release(const SampleSet& unwanted, int64_t limit) {
  for (const SampleRange range : unwanted.ranges) {
    auto held = slot_of_.lower_bound(frame_of(range.begin));
    for (; held != slot_of_.end() && held->first < frame_of(range.end) && limit > 0; --limit) {
      stamps_[held->second] = 0;
      free_.push_back(held->second);
      held = slot_of_.erase(held);
    }
    if (held == slot_of_.end() || limit == 0) {
      break;
    }
  }
  if (std::ssize(free_) == slots_used_->load()) {
    // All are free, and to start again from the first reuses touched memory without a list.
    slots_used_->store(0);
    free_ = std::vector<Slot>();
  }
}

}  // namespace pluck
