#include "readout/hold_check.h"

#include "format/readout_messages.h"
#include "ring/hold_slots.h"

namespace pluck {
namespace {

/// More than any counter reaches, and far from overflowing.
constexpr int64_t most_counted = int64_t{1} << 62;

bool is_between(int64_t least, int64_t value, int64_t most) {
  return least <= value && value <= most;
}

bool is_sound(SampleRange range, const Geometry& geometry) {
  return range.begin >= SampleIndex{0} && !range.empty() && range.end <= geometry.sample_from(end_of_time);
}

bool has_sound_keep(const HoldLayout& layout, const Geometry& geometry, Memory memory) {
  const ClaimCounters& counters = layout.counters.in(memory).front();
  const Memory copy = layout.keeps[counters.keeps & 1].in(memory);
  const int64_t size = counters.keep_size[counters.keeps & 1];
  if (!is_between(0, counters.keeps, most_counted) || !is_between(0, size, std::ssize(copy))) {
    return false;
  }
  const Keep keep = decode<Keep>(copy.first(size), stored_keep_version).value_or(Keep{});
  return std::ranges::all_of(keep.claims, [&](const ModuleRanges& claim) {
    return std::ranges::all_of(claim.ranges, [&](SampleRange range) { return is_sound(range, geometry); });
  });
}

bool has_sound_queue(const HoldLayout& layout, const Geometry& geometry, Memory memory) {
  const ClaimCounters& counters = layout.counters.in(memory).front();
  const std::span<FetchClaim> queue = layout.fetch_claims.in(memory);
  const int64_t first = counters.first_claim;
  bool sound =
      is_between(0, first, most_counted) && is_between(first, counters.end_claim, first + std::ssize(queue));
  for (int64_t place = first; sound && place < counters.end_claim; ++place) {
    sound = is_sound(queue[place % std::ssize(queue)].range, geometry);
  }
  return sound;
}

bool has_sound_areas(const HoldLayout& layout, Memory memory) {
  const std::span<SharedWord> slots_used = layout.slots_used.in(memory);
  for (size_t link = 0; link < slots_used.size(); ++link) {
    if (!is_between(0, slots_used[link], layout.all_slots())) {
      return false;
    }
    const HoldSlots slots(layout, memory, link);
    if (!is_between(0, slots.handover().dump_frames, most_counted)) {
      return false;
    }
    std::vector<FrameIndex> frames;
    for (HoldSlots::Slot slot = 0; slot < slots_used[link]; ++slot) {
      if (const int64_t word = slots.word(slot); word > 0) {
        frames.push_back(Stamp::from_word(word).frame);
      }
    }
    std::ranges::sort(frames);
    if ((!frames.empty() && frames.front() < FrameIndex{0}) ||
        std::ranges::adjacent_find(frames) != frames.end()) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool empty_if_damaged(const HoldLayout& layout, const Geometry& geometry, Memory memory) {
  if (has_sound_keep(layout, geometry, memory) && has_sound_queue(layout, geometry, memory) &&
      has_sound_areas(layout, memory)) {
    return false;
  }
  const auto zero = [&](auto region) {
    std::ranges::fill(std::as_writable_bytes(region.in(memory)), std::byte{0});
  };
  for (SharedWord& word : layout.stamps.in(memory)) {
    // The ring's writer may still be filling that slot, which must not be given to another.
    int64_t seen = word;
    if (seen != HoldSlots::writer_fills) {
      word.compare_exchange_strong(seen, HoldSlots::free);
    }
  }
  std::ranges::for_each(layout.claimed_frames, zero);
  std::ranges::for_each(layout.dump_frames, zero);
  for (Handover& handover : layout.handovers.in(memory)) {
    handover.dump_frames = 0;
  }
  zero(layout.slots_used);
  zero(layout.counters);
  return true;
}

}  // namespace pluck
