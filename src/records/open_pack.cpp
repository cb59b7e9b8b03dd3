#include "records/open_pack.h"

#include <algorithm>

#include "format/codec.h"
#include "format/piece_store.h"
#include "format/sample_codec.h"

namespace pluck {
namespace {

constexpr uint64_t block_bytes = 4U << 10;

/// With this, no size or offset computed from the piece can overflow.
bool is_plausible(const Piece& piece, const Geometry& detector) {
  const auto is_sane = [](SampleRange range) {
    return range.begin >= SampleIndex{0} && !range.empty() && range.size() <= INT32_MAX;
  };
  return !piece.links.empty() && piece.links.end.value <= detector.links() &&
         detector.module_of(piece.links.begin) == detector.module_of(piece.links.end - 1) &&
         std::ranges::all_of(piece.ranges, is_sane);
}

/// With this, a small pack cannot make its reader allocate much.
bool has_plausible_sizes(const StoredPiece& stored, uint64_t rest_of_pack) {
  return stored.stored_size <= std::min(rest_of_pack, stored.contents.size) &&
         stored.contents.size <= std::min(stored.stored_size * max_compression, max_blob_bytes);
}

}  // namespace

void OpenPack::load(ByteView index, const Geometry& detector) {
  uint32_t format = 0;
  Decoder(index).get(format);
  if (format < 1 || format > newest_pack_format) {
    fail(failure("a pack has format {}, and this version reads formats 1 to {}", format, newest_pack_format)
             .value());
    return;
  }
  detector_ = detector;
  std::optional<PackIndex> decoded = decode<PackIndex>(index, stored_version);
  bool fits = decoded.has_value();
  index_ = std::move(decoded).value_or(PackIndex{});
  for (size_t piece = 0; fits && piece < index_.pieces.size(); ++piece) {
    fits = add_piece(piece, detector);
  }
  if (!fits) {
    fail(failure("a pack has a malformed index").value());
    return;
  }
  sort_extents();
  outcome_ = Result<>();
}

bool OpenPack::add_piece(size_t number, const Geometry& detector) {
  const StoredPiece& stored = index_.pieces[number];
  const Piece& piece = stored.piece;
  const PieceContents& contents = stored.contents;
  const uint64_t start = blocks_.empty() ? 0 : blocks_.back().range.end;
  if (!is_plausible(piece, detector) || !has_plausible_sizes(stored, ref_.index_range().begin - start)) {
    return false;
  }
  if (blocks_.empty() || blocks_.back().size + contents.size > block_bytes) {
    blocks_.push_back({.range = {start, start}, .pieces = {number, number}});
  }
  Block& block = blocks_.back();
  const uint64_t first_byte = block.size;
  block.range.end += stored.stored_size;
  block.size += contents.size;
  ++block.pieces.end;

  const auto add = [&](LinkRange links, SampleRange range, uint64_t offset) {
    extents_.push_back({.module = detector.module_of(links.begin),
                        .range = range,
                        .links = links,
                        .block = static_cast<uint32_t>(blocks_.size() - 1),
                        .offset = static_cast<uint32_t>(first_byte + offset),
                        .link_stride = static_cast<uint32_t>(contents.size / piece.links.size())});
  };
  if (!contents.gaps.empty()) {
    return for_each_span(piece, contents, detector,
                         [&](PieceSpan span) { add({span.link, span.link + 1}, span.range, span.offset); });
  }
  uint64_t offset = 0;
  for (const SampleRange range : piece.ranges) {
    add(piece.links, range, offset);
    offset += range.size() * detector.sample_bytes();
    if (offset > contents.size) {
      return false;
    }
  }
  return offset * piece.links.size() == contents.size;
}

void OpenPack::sort_extents() {
  std::ranges::sort(extents_, {}, [](const Extent& extent) {
    return std::tuple(extent.module, extent.range.begin, extent.links.begin);
  });
  const Extent* previous = nullptr;
  for (Extent& extent : extents_) {
    const bool continues = previous != nullptr && previous->module == extent.module;
    extent.reach = continues ? std::max(previous->reach, extent.range.end) : extent.range.end;
    previous = &extent;
    modules_.set(extent.module.value % modules_.size());
  }
}

std::span<const OpenPack::Extent> OpenPack::extents_near(ModuleId module, SampleRange window) const {
  const auto first =
      std::ranges::upper_bound(extents_, std::pair(module, window.begin), {},
                               [](const Extent& extent) { return std::pair(extent.module, extent.reach); });
  const auto is_past = [&](const Extent& extent) {
    return extent.module != module || extent.range.begin >= window.end;
  };
  return {first, std::find_if(first, extents_.end(), is_past)};
}

std::vector<Bytes> OpenPack::unpack(Range<uint32_t> blocks, ByteView stored) const {
  PLUCK_CHECK(stored.size() == range_of(blocks).size());
  std::vector<Bytes> samples;
  samples.reserve(blocks.size());
  for (const Block& block : std::span(blocks_).subspan(blocks.begin, blocks.size())) {
    std::optional<Bytes> restored =
        restore_pieces(std::span(index_.pieces).subspan(block.pieces.begin, block.pieces.size()),
                       stored.first(block.range.size()), {index_.format, detector_.channels});
    if (!restored) {
      return {};
    }
    samples.push_back(std::move(*restored));
    stored = stored.subspan(block.range.size());
  }
  return samples;
}

}  // namespace pluck
