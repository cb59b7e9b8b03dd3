#include "builder/pending.h"

namespace pluck {

bool Pending::is_answered_by(const Fetched& reply, const Bytes& payload) const {
  if (reply.pieces.size() != request.pieces.size()) {
    return false;
  }
  ByteView rest = payload.view();
  for (size_t i = 0; i < reply.pieces.size(); ++i) {
    const std::optional<PieceContents>& contents = reply.pieces[i];
    if (!contents || in_place) {
      continue;
    }
    const Piece& piece = request.pieces[i];
    if (contents->size > rest.size() ||
        !for_each_span(piece, *contents, draft->detector(), [](const PieceSpan&) {}) ||
        piece_checksum(piece, contents->gaps, rest.first(contents->size)) != contents->checksum) {
      return false;
    }
    rest = rest.subspan(contents->size);
  }
  return rest.empty();
}

void Pending::deliver(Fetched reply, const Bytes& payload) {
  size_t offset = 0;
  for (size_t i = 0; i < reply.pieces.size(); ++i) {
    if (std::optional<PieceContents>& contents = reply.pieces[i]) {
      Bytes bytes = payload.slice(offset, contents->size);
      offset += bytes.size();
      draft->add(std::move(request.pieces[i]), std::move(*contents), std::move(bytes));
    } else {
      draft->defer(request.pieces[i]);
    }
  }
}

/// Samples are given up only if the leader, too, has not heard from their node for the length of its buffer.
void Pending::hand_back() const {
  for (const Piece& piece : request.pieces) {
    if (draft->job().unreachable.contains(piece.links.begin)) {
      draft->give_up(piece, GapReason::readout_unreachable);
    } else {
      draft->defer(piece);
    }
  }
}

void Pending::note_lag() const {
  for (const Piece& piece : request.pieces) {
    draft->note_lag(piece);
  }
}

}  // namespace pluck
