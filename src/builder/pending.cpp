#include "builder/pending.h"

#include "format/piece_store.h"

namespace pluck {

bool Pending::is_answered_by(const Fetched& reply, const Bytes& payload) const {
  const bool is_compressed = delivery == Delivery::compressed;
  if (reply.pieces.size() != request.pieces.size() ||
      reply.stored_sizes.size() != (is_compressed ? reply.pieces.size() : 0)) {
    return false;
  }
  ByteView rest = payload.view();
  for (size_t i = 0; i < reply.pieces.size(); ++i) {
    const std::optional<PieceContents>& contents = reply.pieces[i];
    if (!contents || delivery == Delivery::in_place) {
      continue;
    }
    const Piece& piece = request.pieces[i];
    const uint64_t size = is_compressed ? reply.stored_sizes[i] : contents->size;
    if (size > std::min<uint64_t>(rest.size(), contents->size) ||
        !for_each_span(piece, *contents, draft->detector(), [](const PieceSpan&) {}) ||
        !is_intact(piece, *contents, rest.first(size), draft->detector())) {
      return false;
    }
    rest = rest.subspan(size);
  }
  return rest.empty();
}

uint64_t Pending::deliver(Fetched reply, const Bytes& payload) {
  size_t offset = 0;
  uint64_t sample_bytes = 0;
  for (size_t i = 0; i < reply.pieces.size(); ++i) {
    if (std::optional<PieceContents>& contents = reply.pieces[i]) {
      const uint64_t stored_size = reply.stored_sizes.empty() ? 0 : reply.stored_sizes[i];
      Bytes bytes = payload.slice(offset, stored_size > 0 ? stored_size : contents->size);
      offset += bytes.size();
      sample_bytes += contents->size;
      draft->add({std::move(request.pieces[i]), std::move(*contents), stored_size}, std::move(bytes));
    } else {
      draft->defer(request.pieces[i]);
    }
  }
  return sample_bytes;
}

/// Samples are given up only if the leader, too, has not heard from their node for the length of its buffer.
void Pending::hand_back() const {
  for (const Piece& piece : request.pieces) {
    if (draft->job().unreachable.contains(piece.links.begin)) {
      draft->give_up(piece, GapReason::readout_unreachable);
    } else {
      draft->leave_to_others(piece);
    }
  }
}

}  // namespace pluck
