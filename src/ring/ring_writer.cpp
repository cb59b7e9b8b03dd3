#include "ring/ring_writer.h"

#include <algorithm>
#include <ranges>

namespace pluck {
namespace {

/// Each hole is a gap in a message, whose size is bounded by way of the bytes of samples that it is about.
/// Packets of 8 samples, and those of 32 channels, never reach the limit.
bool has_too_many_holes(Stamp stamp, const Geometry& geometry) {
  constexpr uint32_t always_allowed = 4;
  const int holes = std::popcount(stamp.holes & ~(stamp.holes << 1));
  return std::cmp_greater_equal(holes, std::max<uint32_t>(always_allowed, geometry.channels));
}

}  // namespace

RingWriter::RingWriter(const RingLayout& layout, Memory memory, size_t index, const CurrentHolds* holds)
    : ring_(layout, memory, index),
      geometry_(layout.geometry),
      clock_offset_(layout.clock_offset),
      is_simulated_(layout.is_simulated),
      reuse_mark_(layout.reuse_mark.in(memory).data()),
      history_(&layout.history.in(memory)[index]),
      clock_(layout, memory, index),
      hold_(holds, index) {
  const WriterHistory::Version& current = history_->versions[history_->version.load() & 1];
  stretch_begin_ = ring_.bounded(current.stretch_begin.value);
  for (const SampleRange stretch : current.earlier) {
    earlier_.add({ring_.bounded(stretch.begin.value), ring_.bounded(stretch.end.value)});
  }
}

RingWriter::RingWriter(const CurrentRings& rings, size_t index, const CurrentHolds* holds)
    : RingWriter(rings, index, holds, rings.lease()) {}

RingWriter::RingWriter(const CurrentRings& rings, size_t index, const CurrentHolds* holds,
                       CurrentRings::Lease lease)
    : RingWriter(rings.layout(), lease.memory, index, holds) {
  rings_ = &rings;
  holds_ = holds;
  index_ = index;
  lease_ = std::move(lease);
}

void RingWriter::write(SampleIndex first, SampleCount count, ByteView samples, HostTime now) {
  if (is_kept(range_of(first, samples), count, now)) {
    put(first, samples, now);
  }
}

void RingWriter::write(SampleRange range, SampleCount count, HostTime now, Fill fill) {
  if (is_kept(range, count, now)) {
    put(range, now, fill);
  }
}

void RingWriter::skip(SampleRange range, SampleCount count, HostTime now) {
  if (is_kept(range, count, now)) {
    leave_out(range, now);
  }
}

void RingWriter::leave_out(SampleRange range, HostTime now) {
  if (const SampleRange admitted = admit(range, now); !admitted.empty()) {
    count_lost(admitted);
    set_written(admitted.end);
  }
}

SampleRange RingWriter::range_of(SampleIndex first, ByteView samples) const {
  PLUCK_CHECK(samples.size() % ring_.sample_bytes() == 0);
  first = std::min(first, ring_.end_);
  return {first, first + static_cast<int64_t>(samples.size() / ring_.sample_bytes())};
}

bool RingWriter::is_kept(SampleRange range, SampleCount count, HostTime now) {
  return !range.empty() && screen(range, count, now, {}, [] {}) == LinkClock::Verdict::kept;
}

LinkClock::Verdict RingWriter::screen(SampleRange range, SampleCount count, HostTime now, Duration queued,
                                      absl::FunctionRef<void()> put_the_rest) {
  using enum LinkClock::Verdict;
  if (!follow_rings(put_the_rest)) {
    return unproven;
  }
  const auto [verdict, doubt, lead] = clock_.judge(range, count, now, queued);
  if (verdict == proven) {
    put_the_rest();
    // A simulated link's samples depend on their timestamps alone, so one boot may go on from another.
    if (!is_simulated_ || !clock_.is_new_boot(count.boot) || range.begin < ring_.written()) {
      break_stream();
    }
    clock_.believe(range.begin, now);
    return kept;
  }
  if (verdict == repeated ||
      (verdict == superseded && SampleRange{ring_.started(), ring_.written()}.contains(range.begin))) {
    count_passed(range);
  } else if (verdict != kept) {
    const LinkCount cause = verdict == early      ? LinkCount::samples_early
                            : verdict == unproven ? LinkCount::samples_unproven
                                                  : LinkCount::samples_misstamped;
    health()[cause].add(range.size());
    health().dropped_count_offset.store(
        static_cast<int64_t>(static_cast<uint64_t>(range.begin.value) - count.count),
        std::memory_order_relaxed);
    note_out_of_time(range, doubt, lead);
  }
  return verdict;
}

void RingWriter::put(SampleIndex first, ByteView samples, HostTime now) {
  put(range_of(first, samples), now, [&](SampleRange part, Memory room) {
    std::memcpy(room.data(), &samples[(part.begin - first) * ring_.sample_bytes()], room.size());
  });
}

void RingWriter::put(SampleRange range, HostTime now, Fill fill) {
  for (SampleRange rest = admit(range, now); !rest.empty();) {
    const SampleRange part = first_frame_part(rest);
    // It must not even adjoin an earlier stretch, which is of another pass of the clock, or another sender.
    if (earlier_.overlaps({part.begin - 1, part.end + 1})) {
      count_lost(part);
    } else {
      write_in_frame(part, fill);
    }
    set_written(part.end);
    rest.begin = part.end;
  }
}

void RingWriter::count_lost(SampleRange range) {
  health().lost_until.store(range.end.value, std::memory_order_relaxed);
  health()[LinkCount::samples_lost].add(range.size());
}

/// They are repeated if the ring has them, or else late.
void RingWriter::count_passed(SampleRange range) {
  if (!range.empty()) {
    health()[ring_.has(range.begin) ? LinkCount::samples_repeated : LinkCount::samples_late].add(
        range.size());
  }
}

void RingWriter::note_out_of_time(SampleRange range, Doubt doubt, Duration lead) {
  health().dropped_offset_ns.store(lead.count(), std::memory_order_relaxed);
  health().doubt_word.store(static_cast<int64_t>(doubt), std::memory_order_relaxed);
  health().samples_out_of_time.add(range.size());
}

void RingWriter::break_stream() {
  if (const SampleIndex written = ring_.written(); stretch_begin_ < written) {
    begin_stretch(written);
  }
}

/// False while there are none. What the old rings have kept stays out of the new, which have not judged it.
bool RingWriter::follow_rings(absl::FunctionRef<void()> put_the_rest) {
  if (rings_ != nullptr && rings_->generation() != lease_.generation) {
    put_the_rest();
    *this = RingWriter(*rings_, index_, holds_);
  }
  return !lease_.is_released;
}

/// The part of the range that may be written. Unless that is nothing, `written` is moved to its beginning.
SampleRange RingWriter::admit(SampleRange range, HostTime now) {
  const SampleIndex fresh = std::clamp(clock_.next(), range.begin, range.end);
  count_passed({std::exchange(range.begin, fresh), fresh});
  if (range.empty()) {
    return range;
  }
  clock_.pass(range.end);
  const SampleIndex limit = std::max(geometry_.sample_from(clock_.limit(now)), range.end);
  forget_unneeded(range.begin, limit);
  const SampleIndex written = ring_.written();
  const bool host_clock_returned =
      written > limit && range.begin < stretch_begin_ && !earlier_.contains(range.begin);
  if (const SampleRange used{range.begin, std::min(range.end, written)};
      !host_clock_returned && !used.empty()) {
    count_passed(used);
    note_out_of_time(used, Doubt::none, geometry_.time_of(used.end) - (now.clock + clock_offset_));
    range.begin = used.end;
  }
  if (range.empty() || range.begin == written) {
    return range;
  }
  const bool leaps = frame_of(range.begin) - frame_of(written) > ring_.slots() / 2;
  if (host_clock_returned || leaps) {
    begin_stretch(range.begin);
    give_next_slot_to(frame_of(range.begin));
  }
  if (written == SampleIndex{0} || range.begin < ring_.started()) {
    ring_.started_->store(range.begin.value, std::memory_order_release);
  } else if (range.begin > written) {
    count_lost({written, range.begin});
  }
  set_written(range.begin);
  return range;
}

/// Makes the timestamps that lie ahead of a clock that has gone back count as unused, from the readout node's
/// mark on. After a step that is shorter than the ring they stay used, since the ring has a sample for each.
void RingWriter::forget_unneeded(SampleIndex offered, SampleIndex limit) {
  const SampleIndex written = ring_.written();
  if (written <= limit && (earlier_.empty() || earlier_.ranges.back().end <= written)) {
    return;
  }
  const SampleIndex mark = ring_.bounded(reuse_mark_->load());
  const SampleIndex unneeded = std::max(mark, offered);
  const bool goes_back = written > limit && written - unneeded > ring_.slots() * frame_samples;
  const SampleRange forgotten{
      whole_frames({SampleIndex{0}, goes_back ? unneeded : std::max(unneeded, written)}).end,
      ring_.bounded(INT64_MAX)};
  if (mark == SampleIndex{0} || !(goes_back || earlier_.overlaps(forgotten))) {
    return;
  }
  for (FrameIndex place; place.value < ring_.slots(); ++place) {
    if (const Ring::Slot slot = ring_.slot_of(place); slot.load_stamp().frame >= frame_of(forgotten.begin)) {
      slot.stamp->store(Stamp{}.word(), std::memory_order_release);
    }
  }
  earlier_.remove(forgotten);
  stretch_begin_ = std::min(stretch_begin_, forgotten.begin);
  store_history();
  if (goes_back) {  // The ring may still have young frames from before a leap ahead.
    give_next_slot_to(frame_of(forgotten.begin));
  }
  set_written(std::min(written, forgotten.begin));
}

/// Records the timestamps used so far, before `written` stops being a bound on them.
void RingWriter::begin_stretch(SampleIndex begin) {
  earlier_.add({stretch_begin_, ring_.written()});
  earlier_.coarsen(WriterHistory::max_stretches);
  stretch_begin_ = begin;
  store_history();
}

void RingWriter::store_history() {
  const int64_t version = (history_->version.load() & INT32_MAX) + 1;
  WriterHistory::Version& next = history_->versions[version & 1];
  next = {.stretch_begin = stretch_begin_};
  std::ranges::copy(earlier_.ranges, next.earlier.begin());
  history_->version.store(version);
}

/// Older offsets are replaced first, so a reader that goes from the newest to the oldest misses none in use.
void RingWriter::give_next_slot_to(FrameIndex frame) {
  const SampleIndex written = ring_.written();
  if (written == SampleIndex{0}) {
    return;
  }
  const int64_t slots = ring_.slots();
  const auto leap = static_cast<uint64_t>((frame_of(written - 1) + 1 - frame) % slots + slots);
  const uint64_t offset = (ring_.slot_offset(0) + leap) % slots;
  for (size_t age = vacate_an_offset() + 1; age-- > 0;) {
    const auto newer = static_cast<int64_t>(age == 0 ? offset : ring_.slot_offset(age - 1));
    ring_.slot_offsets_[age * ring_.links_].store(newer, std::memory_order_release);
  }
}

/// The age of an offset that no reader needs. If all lead to frames, the oldest one's are given up, as if
/// they were overwritten.
size_t RingWriter::vacate_an_offset() {
  constexpr size_t oldest = slot_offsets_kept - 1;
  const auto slots = std::views::iota(int64_t{0}, ring_.slots()) | std::views::transform([&](int64_t place) {
                       return ring_.slot_at(FrameIndex{place}, 0);
                     });
  for (size_t age = slot_offsets_kept; age-- > 0;) {
    const uint64_t offset = ring_.slot_offset(age);
    if ((age > 0 && offset == ring_.slot_offset(age - 1)) ||
        std::ranges::none_of(slots, [&](Ring::Slot slot) { return is_found_under(offset, slot); })) {
      return age;
    }
  }
  for (const Ring::Slot slot : slots) {
    if (is_found_under(ring_.slot_offset(oldest), slot)) {
      hold_.keep_if_claimed(slot.place, slot.load_stamp(), slot.samples);
      slot.stamp->store(Stamp{}.word(), std::memory_order_release);
    }
  }
  return oldest;
}

/// Whether the slot has samples, to which this offset leads a reader.
bool RingWriter::is_found_under(uint64_t offset, Ring::Slot slot) const {
  const Stamp stamp = slot.load_stamp();
  return stamp.count > 0 && ring_.slot_at(stamp.frame, offset).place == slot.place;
}

void RingWriter::write_in_frame(SampleRange part, Fill fill) {
  const FrameIndex frame = frame_of(part.begin);
  const Ring::Slot slot = ring_.slot_of(frame);
  Stamp stamp = slot.load_stamp();
  if (stamp.frame != frame) {
    hold_.keep_if_claimed(slot.place, stamp, slot.samples);
    stamp = {frame, 0};
    slot.stamp->store(stamp.word(), std::memory_order_release);
    std::atomic_thread_fence(std::memory_order_release);
  }
  // The stamp may be ahead of `written`, if the previous writer died between the two.
  const SampleRange hole{stamp.samples().end, part.begin};
  const SampleRange fresh{std::max(hole.begin, part.begin), part.end};
  if (fresh.empty()) {
    return;
  }
  if (!hole.empty() && (!slot.may_have_holes() || has_too_many_holes(stamp, geometry_))) {
    // A link that starts within a frame has lost nothing.
    if (frame != frame_of(ring_.started())) {
      count_lost(part);
    }
    return;
  }
  health()[LinkCount::samples_written].add(fresh.size());
  fill(fresh, {slot.samples + ring_.offset_in_frame(fresh.begin), fresh.size() * ring_.sample_bytes()});
  stamp.count += hole.size() + fresh.size();
  stamp.holes |= bits_of(hole);
  slot.store_stamp(stamp);
}

void RingWriter::set_written(SampleIndex end) {
  ring_.written_->store(end.value, std::memory_order_release);
}

}  // namespace pluck
