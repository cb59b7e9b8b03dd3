#include "readout/hold_area.h"

#include "readout/keep_assembler.h"

namespace pluck {

HoldArea::HoldArea(const RingLayout& rings, const HoldLayout& layout, Memory memory, size_t index)
    : sample_bytes_(rings.geometry.sample_bytes()),
      capacity_(layout.slots),
      slots_used_(&layout.slots_used.in(memory)[index]),
      slots_(layout, memory, index) {
  for (Slot slot = 0; slot < std::min(slots_used_->load(), layout.all_slots()); ++slot) {
    const int64_t word = slots_.word(slot);
    if (word > 0) {
      slot_of_.emplace_hint(slot_of_.end(), Stamp::from_word(word).frame, slot);
    } else if (word == HoldSlots::node_fills) {
      set_free(slot);
    } else {
      free_.insert(free_.end(), slot);
    }
  }
  ++slots_.handover().releases;  // An earlier process may have died before it had counted one.
  adopt_all();
}

std::optional<int64_t> HoldArea::copy(SampleRange part, std::byte* out) {
  adopt_all();
  const auto found = slot_of_.find(frame_of(part.begin));
  if (found == slot_of_.end()) {
    return std::nullopt;
  }
  const Stamp held = stamp_of(found->second);
  const int64_t count = held.leading(part);
  std::memcpy(out, slots_.samples_in(found->second) + (part.begin - held.samples().begin) * sample_bytes_,
              count * sample_bytes_);
  return count;
}

FrameBits HoldArea::samples_in(FrameIndex frame) {
  adopt_all();
  const auto found = slot_of_.find(frame);
  return found == slot_of_.end() ? 0 : stamp_of(found->second).present(frame);
}

SampleIndex HoldArea::end_of_absence(SampleRange range) {
  adopt_all();
  const auto next = slot_of_.lower_bound(frame_of(range.begin));
  return next == slot_of_.end() ? range.end
                                : std::clamp(samples_of(next->first).begin, range.begin, range.end);
}

LinkView HoldArea::view(const Ring& ring, SampleRange range) {
  PLUCK_CHECK(!range.empty());
  adopt_all();
  return {ring, slots_,
          std::vector<LinkView::Held>(slot_of_.lower_bound(frame_of(range.begin)),
                                      slot_of_.upper_bound(frame_of(range.end - 1)))};
}

bool HoldArea::rescue(FrameIndex frame, const Ring& ring) {
  adopt_all();
  if (const auto found = slot_of_.find(frame); found != slot_of_.end()) {
    complete(found->second, ring);
    return true;
  }
  const SampleRange samples = samples_of(frame);
  const auto is_lost = [&] {
    return samples.end <= ring.started() || ring.why_missing(samples.begin) == GapReason::overwritten;
  };
  const bool has_room = is_of_dumps(frame) ? dump_frames_ < capacity_ : !is_full();
  const std::optional<Slot> slot = has_room ? take_free_slot() : std::nullopt;
  if (!slot) {
    return ring.samples_in(frame) == 0 && is_lost();
  }
  const Stamp stamp = ring.extend_copy({frame}, slots_.samples_in(*slot));
  if (stamp.count == 0 && is_lost()) {
    set_free(*slot);
    return true;
  }
  publish(*slot, stamp, ring);
  slot_of_.emplace_hint(slot_of_.end(), frame, *slot);
  if (is_of_dumps(frame)) {
    ++dump_frames_;
    share_dump_count();
  }
  return true;
}

int64_t HoldArea::count_held(const SampleSet& frames) const {
  int64_t count = 0;
  for (const SampleRange range : frames.ranges) {
    count +=
        std::distance(slot_of_.lower_bound(frame_of(range.begin)), slot_of_.lower_bound(frame_of(range.end)));
  }
  return count;
}

SampleSet HoldArea::charge_to_dumps(SampleSet frames) {
  adopt_all();
  dump_frames_ += count_held(frames - of_dumps_) - count_held(of_dumps_ - frames);
  of_dumps_ = std::move(frames);
  std::vector<SampleRange> latest;
  for (auto held = slot_of_.rbegin(); dump_frames_ - std::ssize(latest) > capacity_; ++held) {
    PLUCK_CHECK(held != slot_of_.rend());
    if (is_of_dumps(held->first)) {
      latest.push_back(samples_of(held->first));
    }
  }
  SampleSet excess = union_of(std::move(latest));
  if (!excess.empty()) {
    release(excess);
  }
  share_dump_count();
  return excess;
}

/// The ring's writer counts a copy once it has handed it over. So one that it makes meanwhile counts at
/// least once, and perhaps twice until the next call.
void HoldArea::share_dump_count() {
  SharedWord& shared = slots_.handover().dump_frames;
  const int64_t before = shared;
  adopt_all();
  if (dump_frames_ != before) {
    shared += dump_frames_ - before;
  }
}

/// Adds what the link has written of the slot's frame since it was rescued.
void HoldArea::complete(Slot slot, const Ring& ring) {
  if (const Stamp stamp = stamp_of(slot); stamp.count < frame_samples) {
    publish(slot, ring.extend_copy(stamp, slots_.samples_in(slot)), ring);
  }
}

void HoldArea::publish(Slot slot, Stamp stamp, const Ring& ring) {
  if (stamp.count > 0) {
    slots_.note_copy(ring.place_of(stamp.frame), slot);
  }
  stamp.store_holes(slots_.holes(slot));
  slots_.word(slot).store(stamp.word(), std::memory_order_release);
}

bool HoldArea::take_additions() {
  adopt_all();
  return std::exchange(has_adopted_, false);
}

void HoldArea::adopt_all() {
  if (!awaits_adoption()) {
    return;
  }
  Handover& handover = slots_.handover();
  const uint64_t end = handover.written;
  for (uint64_t position = end - std::min(end - handover.adopted, slots_.size()); position != end;
       ++position) {
    adopt(slots_.at(position));
  }
  handover.adopted = end;
}

/// The writer's copy has all that the ring ever had of its frame, so it takes the place of any other.
void HoldArea::adopt(Slot slot) {
  const int64_t word = slots_.word(slot);
  if (!HoldSlots::awaits_adoption(word)) {
    return;
  }
  while (*slots_used_ <= slot) {
    free_.insert(free_.end(), static_cast<Slot>(slots_used_->fetch_add(1)));
  }
  free_.erase(slot);
  const auto [held, is_new] = slot_of_.try_emplace(Stamp::from_word(-word).frame, slot);
  if (!is_new) {
    set_free(std::exchange(held->second, slot));
  } else if (is_of_dumps(held->first)) {
    ++dump_frames_;
  }
  slots_.word(slot) = -word;
  has_adopted_ = true;
}

/// The lowest, whose memory is the likeliest to have been touched. One that the writer has comes back to the
/// list when it has been adopted and released.
std::optional<HoldArea::Slot> HoldArea::take_free_slot() {
  while (!free_.empty() || std::cmp_less(slots_used_->load(), slots_.size())) {
    const auto slot = static_cast<Slot>(free_.empty() ? slots_used_->fetch_add(1) : *free_.begin());
    free_.erase(slot);
    if (slots_.try_take(slot, HoldSlots::node_fills)) {
      return slot;
    }
  }
  return std::nullopt;
}

void HoldArea::set_free(Slot slot) {
  slots_.word(slot) = HoldSlots::free;
  ++slots_.handover().releases;
  free_.insert(free_.end(), slot);
}

void HoldArea::release(const SampleSet& unwanted, int64_t limit) {
  for (const SampleRange range : unwanted.ranges) {
    auto held = slot_of_.lower_bound(frame_of(range.begin));
    for (; held != slot_of_.end() && held->first < frame_of(range.end) && limit > 0; --limit) {
      dump_frames_ -= is_of_dumps(held->first) ? 1 : 0;
      set_free(held->second);
      held = slot_of_.erase(held);
    }
    if (held == slot_of_.end() || limit == 0) {
      break;
    }
  }
  if (slot_of_.empty()) {
    // To start again from the first reuses touched memory without a list.
    slots_used_->store(0);
    free_.clear();
  }
}

}  // namespace pluck
