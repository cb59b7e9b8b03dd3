#include "link/packet_sorter.h"

#include <algorithm>
#include <utility>

namespace pluck {
namespace {

/// What a held packet costs besides its samples.
constexpr uint64_t bookkeeping_bytes = 128;
/// A few of the largest packets, for links that send less than that in their patience.
constexpr uint64_t spare_bytes = 256U << 10;
/// Of samples that arrive. A pause of this process or of the network says nothing about the boards.
constexpr Duration contest_memory = 1s;

uint64_t bytes_in(const Geometry& geometry, Duration length) {
  return geometry.frames_in(length) * (geometry.frame_bytes() + bookkeeping_bytes);
}

}  // namespace

PacketSorter::PacketSorter(const RingLayout& layout, Memory memory, size_t index, Duration patience,
                           const CurrentHolds* holds)
    : ring_(layout, memory, index),
      writer_(layout, memory, index, holds),
      patience_(patience),
      usual_held_bytes_(bytes_in(layout.geometry, 3 * patience) + spare_bytes),
      max_held_bytes_(usual_held_bytes_ + layout.slots * (layout.frame_bytes + bookkeeping_bytes)),
      contest_samples_(contest_memory / layout.geometry.sample_period),
      scratch_(layout.frame_bytes) {}

void PacketSorter::add(const LinkPacket& packet, HostTime now, Duration queued) {
  const LinkClock::Verdict verdict = writer_.screen(packet.range, packet.count, now, queued, [&] {
    release(now, never);
    left_out_.clear();
  });
  if (verdict == LinkClock::Verdict::repeated) {
    compare_with_ring(packet.range.begin, packet.samples);
  }
  if (verdict != LinkClock::Verdict::kept) {
    return;
  }
  if (packet.range.begin <= writer_.next()) {
    put(packet.range.begin, packet.samples, now);
  } else {
    hold(packet, now, now.steady - queued);
  }
  release(now, Instant::min());
}

void PacketSorter::expire(HostTime now) {
  release(now, now.steady - patience_);
}

void PacketSorter::change_sender(const LinkPacket& first, bool is_same_board, HostTime now) {
  release(now, never);
  writer_.break_stream();
  if (!is_same_board || writer_.clock().has_passed(first.count, first.range.size())) {
    writer_.clock().forget();
  }
}

void PacketSorter::hold(const LinkPacket& packet, HostTime now, Instant arrived) {
  const size_t before = held_.size();
  Held& held =
      held_.try_emplace(held_.end(), packet.range.begin, now.steady, arrived, std::pmr::string(&pool_))
          ->second;
  if (held_.size() == before) {
    compare(packet.samples, held.samples());
    health()[LinkCount::samples_repeated].add(std::min(held.bytes.size(), packet.samples.size()) /
                                              ring_.sample_bytes());
  } else {
    held_bytes_ += bookkeeping_bytes;
  }
  if (const ByteView more = packet.samples.subspan(std::min(held.bytes.size(), packet.samples.size()));
      !more.empty()) {
    held.bytes.append(reinterpret_cast<const char*>(more.data()), more.size());
    held_bytes_ += more.size();
  }
  // A thread that is behind never finds its queue empty, and so never calls expire().
  while (held_bytes_ > max_held_bytes_ ||
         (held_bytes_ > usual_held_bytes_ && held_.begin()->second.arrived <= arrived - patience_)) {
    release_first(now);
  }
}

void PacketSorter::put(SampleIndex first, ByteView samples, HostTime now) {
  if (first < writer_.next()) {
    compare_with_ring(first, samples);
  }
  const bool is_contested = taken_ < contested_until_;
  const SampleIndex end = first + static_cast<int64_t>(samples.size() / ring_.sample_bytes());
  taken_ += SampleRange{std::max(first, writer_.next()), end}.size();
  if (is_contested) {
    leave_out(first, samples, now);
  } else {
    writer_.put(first, samples, now);
  }
}

/// It may be the other board's. One sample is remembered, or the contest could no longer be seen.
void PacketSorter::leave_out(SampleIndex first, ByteView samples, HostTime now) {
  const uint64_t each = ring_.sample_bytes();
  const SampleIndex end = first + static_cast<int64_t>(samples.size() / each);
  left_out_.try_emplace(end - 1, checksum(samples.last(each)));
  left_out_.erase(left_out_.begin(), left_out_.lower_bound(end - ring_.slots() * frame_samples));
  writer_.leave_out({first, end}, now);
}

/// It looks at the last frame that has been passed, since the gap of a contradiction lies before that.
void PacketSorter::compare_with_ring(SampleIndex first, ByteView samples) {
  const uint64_t each = ring_.sample_bytes();
  const SampleIndex end = std::min(writer_.next(), first + static_cast<int64_t>(samples.size() / each));
  if (const auto known = left_out_.lower_bound(first); known != left_out_.end() && known->first < end) {
    if (checksum(samples.subspan((known->first - first) * each, each)) != known->second) {
      note_contradiction(end - first);
    }
    return;
  }
  for (SampleRange part{std::max(first, start_of_frame(end - 1)), end}; !part.empty(); ++part.begin) {
    if (const int64_t known = ring_.copy(part, scratch_.data()); known > 0) {
      compare(samples.subspan((part.begin - first) * each), std::span(scratch_).first(known * each));
      return;
    }
  }
}

void PacketSorter::compare(ByteView samples, ByteView known) {
  if (const size_t both = std::min(known.size(), samples.size());
      std::memcmp(known.data(), samples.data(), both) != 0) {
    note_contradiction(both / ring_.sample_bytes());
  }
}

/// Other values for the same count show two boards that cannot be told apart. Each such packet leaves a gap,
/// and from the second on nothing is written, until they have not contradicted each other for a while (R5).
void PacketSorter::note_contradiction(uint64_t samples) {
  health()[LinkCount::samples_misstamped].add(samples);
  if (taken_ < std::exchange(contradicted_until_, taken_ + contest_samples_)) {
    contested_until_ = contradicted_until_;
  }
  writer_.break_stream();
}

/// Writes the packets that follow without a hole, or that have been held since `held_by`.
void PacketSorter::release(HostTime now, Instant held_by) {
  while (!held_.empty() &&
         (held_.begin()->first <= writer_.next() || held_.begin()->second.since <= held_by)) {
    release_first(now);
  }
}

void PacketSorter::release_first(HostTime now) {
  const auto& [first, held] = *held_.begin();
  put(first, held.samples(), now);
  held_bytes_ -= held.bytes.size() + bookkeeping_bytes;
  held_.erase(held_.begin());
}

}  // namespace pluck
