// A pack is a blob of samples: the pieces that readout nodes sent, each compressed, and then their index.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "core/bytes.h"
#include "core/geometry.h"
#include "format/blob.h"

namespace pluck {

/// The formats differ only in how a piece is compressed (piece_store.h).
inline constexpr uint32_t newest_pack_format = 2;

enum class GapReason : uint8_t {
  link_gap,
  overwritten,
  not_arrived,
  readout_unreachable,
  excluded,
  lost  ///< Never stored. A reader lists it for saved samples whose pack has no copy left.
};
/// The last that may be stored or sent.
constexpr GapReason last_of(GapReason /*type*/) {
  return GapReason::excluded;
}
std::string_view name_of(GapReason reason);

/// Samples of one link that could not be had.
struct Gap {
  LinkId link;
  SampleRange range;
  GapReason reason = GapReason::link_gap;

  friend auto operator<=>(const Gap&, const Gap&) = default;
};

/// Sorts gaps, and joins those that touch and have one reason. Where two overlap, the earlier one counts.
void merge_gaps(std::vector<Gap>& gaps);

/// The same ranges of samples on consecutive links of one module. No range is empty.
struct Piece {
  LinkRange links;
  std::vector<SampleRange> ranges;

  /// Its size if nothing is missing.
  uint64_t full_bytes(const Geometry& geometry) const;
};

/// What a readout node says about the bytes that it returns for a piece.
///
/// The bytes are, for each link in turn and each range in turn, the samples that are there. Each gap lies
/// inside one range, and the gaps come in the same order as the bytes.
struct PieceContents {
  std::vector<Gap> gaps;
  uint64_t size = 0;
  Checksum checksum{};
};

/// Covers the request and the gaps as well as the bytes, so a piece cannot pass for another one.
Checksum piece_checksum(const Piece& piece, std::span<const Gap> gaps, ByteView bytes);

/// A stretch of one link's samples, and where it starts in its piece's bytes.
struct PieceSpan {
  LinkId link;
  SampleRange range;
  uint64_t offset = 0;
};

/// Calls `visit` with each PieceSpan in order. False if the gaps or the size do not fit the piece.
template <class Visit>
bool for_each_span(const Piece& piece, const PieceContents& contents, const Geometry& geometry, Visit visit) {
  uint64_t offset = 0;
  const auto emit = [&](LinkId link, SampleRange range) {
    if (!range.empty()) {
      visit(PieceSpan{link, range, offset});
      offset += range.size() * geometry.sample_bytes();
    }
  };
  auto gap = contents.gaps.begin();
  for (LinkId link = piece.links.begin; link < piece.links.end; ++link) {
    for (SampleRange rest : piece.ranges) {
      for (; gap != contents.gaps.end() && gap->link == link && !gap->range.empty() &&
             (gap->range & rest) == gap->range;
           ++gap) {
        emit(link, {rest.begin, gap->range.begin});
        rest.begin = gap->range.end;
      }
      emit(link, rest);
    }
  }
  return gap == contents.gaps.end() && offset == contents.size;
}

struct StoredPiece {
  Piece piece;
  PieceContents contents;
  uint64_t stored_size = 0;  ///< Less than the size of the contents if and only if it is compressed.
};

/// The pieces in the order of their bytes.
struct PackIndex {
  uint32_t format = 1;
  std::vector<StoredPiece> pieces;
};

struct PackRef {
  BlobRef blob;
  uint64_t index_size = 0;
  Checksum index_checksum{};

  ByteRange index_range() const { return {blob.size - index_size, blob.size}; }
};

}  // namespace pluck
