#include "link/frame_sorter.h"

namespace pluck {
namespace {

/// Enough for the frames of the largest packet of one channel, or a few packets of wider links.
constexpr uint64_t spare_bytes = 128U << 10;

int64_t slots_for(const Geometry& geometry, Duration patience) {
  const auto spare = static_cast<int64_t>(spare_bytes / geometry.frame_bytes());
  return geometry.frames_in(2 * patience) + spare + 2;
}

}  // namespace

FrameSorter::FrameSorter(RingWriter writer, const Geometry& geometry, Duration patience, FrameCounts& counts)
    : writer_(std::move(writer)),
      geometry_(geometry),
      patience_(patience),
      counts_(&counts),
      held_since_(slots_for(geometry, patience)),
      rooms_(held_since_.size() * geometry.frame_bytes()) {}

void FrameSorter::add(FrameIndex frame, ByteView samples, Moment moment) {
  const FrameIndex too_early = frame_of(geometry_.sample_from(moment.clock + max_link_clock_lead));
  if (frame >= too_early) {
    ++counts_->early;
    return;
  }
  if (next_ > too_early) {  // The host's clock was set back. The writer knows which times it may use.
    std::ranges::fill(held_since_, std::nullopt);
    held_ = 0;
    next_ = {};
    last_written_.reset();
  }
  if (frame - next_ >= slots()) {
    release_before(frame - slots() + 1, moment.clock);
  }
  if (frame < next_ || held_since_[slot_of(frame)]) {
    ++counts_->stale;
  } else if (frame == next_) {
    write_next(samples, moment.clock);
    release_before(next_, moment.clock);
  } else {
    std::ranges::copy(samples, room_of(frame).begin());
    held_since_[slot_of(frame)] = moment.now;
    ++held_;
  }
}

void FrameSorter::expire(Moment moment) {
  while (held_ > 0) {
    FrameIndex first = next_;
    while (!held_since_[slot_of(first)]) {
      ++first;
    }
    if (moment.now - *held_since_[slot_of(first)] < patience_) {
      return;
    }
    release_before(first, moment.clock);
  }
}

Memory FrameSorter::room_of(FrameIndex frame) {
  return Memory(rooms_).subspan(slot_of(frame) * geometry_.frame_bytes(), geometry_.frame_bytes());
}

/// Writes the held frames before `end`, and those that then follow without a hole.
void FrameSorter::release_before(FrameIndex end, DetectorTime clock) {
  while (held_ > 0 && (next_ < end || held_since_[slot_of(next_)])) {
    if (std::exchange(held_since_[slot_of(next_)], std::nullopt)) {
      --held_;
      write_next(room_of(next_), clock);
    } else {
      ++next_;
    }
  }
  next_ = std::max(next_, end);
}

void FrameSorter::write_next(ByteView samples, DetectorTime clock) {
  writer_.write(samples_of(next_).begin, samples, clock);
  ++counts_->written;
  counts_->lost += last_written_ ? next_ - *last_written_ - 1 : 0;
  last_written_ = next_;
  ++next_;
}

}  // namespace pluck
