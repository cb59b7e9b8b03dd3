// Turns pieces into the bytes that a pack holds, and back. Each is compressed by itself, so that a reader
// needs only the pieces that it wants.
//
// The codec is not trusted in either direction. A piece is stored compressed only after it has been expanded
// again and found equal, and a reader checks what it expands against the readout node's checksum.
#pragma once

#include <optional>
#include <span>

#include "format/pack.h"

namespace pluck {

/// `samples` has the bytes of each piece. Sets the pieces' stored sizes.
Bytes store_pieces(std::span<StoredPiece> pieces, std::span<const Bytes> samples, const Geometry& detector);

/// Whether the bytes, compressed or not, are the piece's samples. The caller must have put a bound on their
/// size.
bool is_intact(const Piece& piece, const PieceContents& contents, ByteView stored, const Geometry& detector);

/// The samples of neighbouring pieces, one after another, or nothing if any is damaged. The caller must have
/// put a bound on the pieces' sizes.
std::optional<Bytes> restore_pieces(std::span<const StoredPiece> pieces, ByteView stored,
                                    const Geometry& detector);

}  // namespace pluck
