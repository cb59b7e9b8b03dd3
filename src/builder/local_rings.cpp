#include "builder/local_rings.h"

namespace pluck {

LocalRings::LocalRings(const RingLayout& layout, Memory memory, std::shared_ptr<const void> owner)
    : owner_(std::move(owner)), geometry_(layout.geometry), links_(layout.links), spent_(layout, memory) {
  for (size_t index = 0; index < links_.size(); ++index) {
    rings_.emplace_back(layout, memory, index);
  }
}

bool LocalRings::complete(std::span<const Piece> pieces, Fetched& reply, PieceWriter& writer) const {
  reply.stored_sizes.assign(pieces.size(), 0);
  for (size_t i = 0; i < pieces.size(); ++i) {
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

std::span<const Ring> LocalRings::rings_of(const Piece& piece) const {
  const size_t first = std::ranges::lower_bound(links_, piece.links.begin) - links_.begin();
  PLUCK_CHECK(first + piece.links.size() <= links_.size() && links_[first] == piece.links.begin);
  return std::span(rings_).subspan(first, piece.links.size());
}

bool LocalRings::copy(const Piece& piece, std::byte* out) const {
  for (const Ring& ring : rings_of(piece)) {
    for (SampleRange rest : piece.ranges) {
      while (!rest.empty()) {
        const SampleRange part = first_frame_part(rest);
        if (ring.copy(part, out) != part.size()) {
          return false;
        }
        out += part.size() * ring.sample_bytes();
        rest.begin = part.end;
      }
    }
  }
  return piece.ranges.empty() ||
         spent_.are_clear_of({std::ranges::min(piece.ranges, {}, &SampleRange::begin).begin,
                              std::ranges::max(piece.ranges, {}, &SampleRange::end).end});
}

}  // namespace pluck
