#include "format/piece_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "format/sample_codec.h"

namespace pluck {
namespace {

/// Returns how much of `out` it filled. `trial` has the size of the samples.
size_t store_piece(ByteView samples, uint32_t channels, std::span<std::byte> out,
                   std::span<std::byte> trial) {
  const size_t size = compress_samples(samples, channels, out);
  if (size < samples.size()) {
    if (expand_samples(out.first(size), channels, trial) &&
        std::memcmp(trial.data(), samples.data(), samples.size()) == 0) {
      return size;
    }
    spdlog::error("a piece of {} bytes did not survive compression, and is stored as it came",
                  samples.size());
  }
  std::copy_n(samples.data(), samples.size(), out.data());
  return samples.size();
}

bool restore_piece(const StoredPiece& piece, ByteView stored, uint32_t channels,
                   std::span<std::byte> samples) {
  if (stored.size() == samples.size()) {
    std::copy_n(stored.data(), stored.size(), samples.data());
  } else if (!expand_samples(stored, channels, samples)) {
    return false;
  }
  return piece_checksum(piece.piece, piece.contents.gaps, samples) == piece.contents.checksum;
}

}  // namespace

Bytes store_pieces(std::span<StoredPiece> pieces, std::span<const Bytes> samples, const Geometry& detector) {
  PLUCK_CHECK(pieces.size() == samples.size() && !pieces.empty());
  Buffer stored(compression_room(total_size(samples)));
  Buffer trial(std::ranges::max_element(samples, {}, &Bytes::size)->size());
  size_t filled = 0;
  for (size_t i = 0; i < pieces.size(); ++i) {
    pieces[i].stored_size = store_piece(samples[i].view(), detector.channels, stored.span().subspan(filled),
                                        trial.span().first(samples[i].size()));
    filled += pieces[i].stored_size;
  }
  return stored.share(0, filled);
}

bool is_intact(const Piece& piece, const PieceContents& contents, ByteView stored, const Geometry& detector) {
  if (stored.size() == contents.size) {
    return piece_checksum(piece, contents.gaps, stored) == contents.checksum;
  }
  Buffer samples(contents.size);
  return expand_samples(stored, detector.channels, samples.span()) &&
         is_intact(piece, contents, samples.span(), detector);
}

std::optional<Bytes> restore_pieces(std::span<const StoredPiece> pieces, ByteView stored,
                                    const Geometry& detector) {
  size_t size = 0;
  for (const StoredPiece& piece : pieces) {
    size += piece.contents.size;
  }
  Buffer samples(size);
  std::span<std::byte> unfilled = samples.span();
  for (const StoredPiece& piece : pieces) {
    if (piece.stored_size > stored.size() ||
        !restore_piece(piece, stored.first(piece.stored_size), detector.channels,
                       unfilled.first(piece.contents.size))) {
      return std::nullopt;
    }
    stored = stored.subspan(piece.stored_size);
    unfilled = unfilled.subspan(piece.contents.size);
  }
  return stored.empty() ? std::optional(samples.share()) : std::nullopt;
}

}  // namespace pluck
