#include "builder/local_rings.h"

namespace pluck {

LocalRings::LocalRings(const RingLayout& layout, Memory memory, std::shared_ptr<const void> owner)
    : owner_(std::move(owner)),
      geometry_(layout.geometry),
      links_(layout.links),
      spent_(layout, memory),
      pace_(geometry_, layout.pace.in(memory).front()) {
  for (size_t index = 0; index < links_.size(); ++index) {
    rings_.emplace_back(layout, memory, index);
    place_of_.resize(links_[index].value + 1, index);
  }
}

bool LocalRings::complete(std::span<const Piece> pieces, Fetched& reply, PieceWriter& writer) const {
  reply.stored_sizes.assign(pieces.size(), 0);
  for (size_t i = 0; i < pieces.size(); ++i) {
    for (const Ring& ring : i + 1 < pieces.size() ? rings_of(pieces[i + 1]) : std::span<const Ring>()) {
      ring.prefetch(pieces[i + 1].ranges);
    }
    if (!reply.pieces[i]) {
      continue;
    }
    const std::span<std::byte> samples = writer.room_for(pieces[i].full_bytes(geometry_));
    if (!copy(pieces[i], samples.data())) {
      return false;
    }
    reply.pieces[i] = {.size = samples.size(), .checksum = piece_checksum(pieces[i], {}, samples)};
    reply.stored_sizes[i] = writer.add(pieces[i], samples);
  }
  return true;
}

void LocalRings::plan_reading(std::span<const Piece> pieces, ReadAhead& ahead) const {
  for (const Piece& piece : pieces) {
    for (const Ring& ring : rings_of(piece)) {
      ring.plan_reading(piece.ranges, ahead);
    }
  }
}

Duration LocalRings::time_until_written(std::span<const Piece> pieces, DetectorTime clock) const {
  SampleIndex reached{INT64_MAX};
  SampleIndex end;
  for (const Piece& piece : pieces) {
    for (const Ring& ring : rings_of(piece)) {
      if (const SampleIndex written = ring.written(); written < piece.ranges.back().end) {
        reached = std::min(reached, written);
        end = std::max(end, piece.ranges.back().end);
      }
    }
  }
  if (end <= reached) {
    return 0ns;
  }
  return end > geometry_.sample_from(end_of_time) ? Duration::max()
                                                  : pace_.wait_for(reached, end, clock).length;
}

std::span<const Ring> LocalRings::rings_of(const Piece& piece) const {
  const size_t first = place_of_.at(piece.links.begin.value);
  PLUCK_CHECK(first + piece.links.size() <= links_.size() && links_[first] == piece.links.begin);
  return std::span(rings_).subspan(first, piece.links.size());
}

bool LocalRings::copy(const Piece& piece, std::byte* out) const {
  for (const Ring& ring : rings_of(piece)) {
    out = ring.copy_all(piece.ranges, out);
    if (out == nullptr) {
      return false;
    }
  }
  return piece.ranges.empty() ||
         spent_.are_clear_of({std::ranges::min(piece.ranges, {}, &SampleRange::begin).begin,
                              std::ranges::max(piece.ranges, {}, &SampleRange::end).end});
}

}  // namespace pluck
