// Turns pieces into the bytes that a pack holds, and back. Each is compressed by itself, so that a reader
// needs only the pieces that it wants.
//
// The codec is not trusted in either direction. A piece is stored compressed only after it has been expanded
// again and found equal, and a reader checks what it expands against the readout node's checksum.
#pragma once

#include <optional>
#include <span>

#include "format/pack.h"
#include "format/read_ahead.h"

namespace pluck {

/// What decides the meaning of a compressed piece's bytes.
struct PieceCoding {
  /// How this detector's packs are written.
  static PieceCoding of(const Geometry& detector);

  uint32_t pack_format = 0;
  uint32_t channels = 0;
};

/// Memory that is used again and again, so that it stays in the cache and is never faulted in.
class Scratch {
 public:
  /// Starts at a cache line. What an earlier call returned is no longer valid.
  std::span<std::byte> take(size_t size);

 private:
  Buffer buffer_;
};

/// Compresses and checks pieces one by one. A caller that reads each into room_for() and sums it there makes
/// all passes over it in the cache. Only the compressed bytes go out to memory.
class PieceWriter {
 public:
  explicit PieceWriter(const Geometry& detector) : coding_(PieceCoding::of(detector)) {}

  /// Empty, for the caller to list where the coming pieces are. That is optional.
  ReadAhead& plan_reading();

  /// For pieces of at most this many bytes in all. It drops any that were added since finish().
  void start(uint64_t sample_bytes);
  /// The same, but the pieces go straight into `room`, which has room_needed() for their bytes.
  void start_in(std::span<std::byte> room);
  size_t room_needed(uint64_t sample_bytes) const;
  std::span<std::byte> room_for(uint64_t piece_bytes);
  /// Returns the piece's stored size.
  uint64_t add(const Piece& piece, ByteView samples);
  size_t filled() const { return filled_; }
  Bytes finish() const { return Bytes::copy_of(room_.first(filled_)); }

 private:
  size_t compress(ByteView samples, size_t links, std::span<std::byte> out);

  PieceCoding coding_;
  ReadAhead ahead_;
  Scratch samples_;
  Scratch trial_;
  Scratch stored_;
  std::span<std::byte> room_;
  size_t filled_ = 0;
};

/// `samples` has the bytes of each piece. Sets the pieces' stored sizes.
Bytes store_pieces(std::span<StoredPiece> pieces, std::span<const Bytes> samples, const Geometry& detector);

/// Fills `samples`, which has the original size. False if `compressed` cannot stand for that many.
[[nodiscard]] bool expand_piece(ByteView compressed, PieceCoding coding, std::span<std::byte> samples);

/// Whether the bytes, compressed or not, are the piece's samples. The caller must have put a bound on their
/// size.
bool is_intact(const Piece& piece, const PieceContents& contents, ByteView stored, const Geometry& detector);

/// The samples of neighbouring pieces, one after another, or nothing if any is damaged. The caller must have
/// put a bound on the pieces' sizes.
std::optional<Bytes> restore_pieces(std::span<const StoredPiece> pieces, ByteView stored, PieceCoding coding);

}  // namespace pluck
