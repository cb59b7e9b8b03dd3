#include "dump/stretch_packer.h"

#include "format/piece_store.h"

namespace pluck {
namespace {

constexpr uint64_t pack_bytes = 4U << 20;
/// It stays in the processor's cache while it is summed, compressed and checked.
constexpr uint64_t piece_bytes = 128U << 10;
/// So that the gaps fit the pack's index, even if every other sample is missing.
constexpr uint64_t most_samples = 1U << 20;
constexpr size_t most_packs_in_hand = 8;

std::vector<Piece> pieces_of(const LinkStretch& stretch, const Geometry& detector) {
  const auto length = static_cast<int64_t>(std::max<uint64_t>(piece_bytes / detector.sample_bytes(), 1));
  std::vector<Piece> pieces;
  for_each_link(stretch, [&](LinkId link) {
    for (SampleIndex begin = stretch.range.begin; begin < stretch.range.end; begin = begin + length) {
      pieces.push_back({{link, link + 1}, {stretch.range & SampleRange{begin, begin + length}}});
    }
  });
  return pieces;
}

PieceWriter& writer_of_thread(const Geometry& detector) {
  thread_local std::map<uint32_t, PieceWriter> by_channels;
  PieceWriter& writer = by_channels.try_emplace(detector.channels, detector).first->second;
  writer.plan_reading();
  return writer;
}

}  // namespace

int64_t most_pack_samples(const Geometry& detector) {
  return static_cast<int64_t>(std::clamp<uint64_t>(pack_bytes / detector.sample_bytes(), 1, most_samples));
}

std::optional<uint64_t> stored_size(const LinkView& link, SampleRange range, const Geometry& detector) {
  const Piece piece{{LinkId{0}, LinkId{1}}, {range}};
  PieceWriter writer(detector);
  writer.start(piece.full_bytes(detector));
  const std::span<std::byte> samples = writer.room_for(piece.full_bytes(detector));
  return link.copy(range, samples.data()) ? std::optional(writer.add(piece, samples)) : std::nullopt;
}

/// A pack that is being put together, by one thread at a time.
struct StretchPacker::Draft {
  PackIndex index;
  PackedStretch packed;
  std::vector<Piece> lacking;

  void add(PieceWriter& writer, const Piece& piece, std::vector<Gap> gaps, ByteView samples) {
    packed.gaps.insert(packed.gaps.end(), gaps.begin(), gaps.end());
    if (!samples.empty()) {
      const Checksum sum = piece_checksum(piece, gaps, samples);
      index.pieces.push_back({piece, {std::move(gaps), samples.size(), sum}, writer.add(piece, samples)});
    }
  }

  /// Leaves the pieces that are not whole in `lacking`, and those with repeated timestamps.
  void add_whole(const LinkStretch& stretch, std::span<const LinkView> links, const SampleSet& repeated,
                 const Geometry& detector) {
    PieceWriter& writer = writer_of_thread(detector);
    ReadAhead& ahead = writer.plan_reading();
    for (const LinkView& link : links) {
      link.ring().plan_reading({&stretch.range, 1}, ahead);
    }
    writer.start(links.size() * stretch.range.size() * detector.sample_bytes());
    const std::vector<Piece> pieces = pieces_of(stretch, detector);
    for (size_t place = 0; place < pieces.size(); ++place) {
      const Piece& piece = pieces[place];
      const std::span<std::byte> samples = writer.room_for(piece.full_bytes(detector));
      if (!repeated.overlaps(piece.ranges.front()) &&
          links[place * links.size() / pieces.size()].copy(piece.ranges.front(), samples.data())) {
        add(writer, piece, {}, samples);
      } else {
        lacking.push_back(piece);
      }
    }
    packed.parts.push_back(writer.finish());
  }

  void finish() {
    if (index.pieces.empty()) {
      packed.parts.clear();
      return;
    }
    const Bytes encoded = packed.parts.emplace_back(encode(index, stored_version));
    packed.pack = {{.size = total_size(packed.parts), .checksum = checksum(packed.parts)},
                   encoded.size(),
                   checksum(encoded.view())};
  }
};

StretchPacker::StretchPacker(World& world, const Geometry& detector, DumpSource& source)
    : detector_(detector), source_(source), offloads_(world, most_packs_in_hand) {}

void StretchPacker::pack(const LinkStretch& stretch, const Done& done) {
  std::vector<LinkView> links;
  for_each_link(stretch, [&](LinkId link) { links.push_back(source_.view_of(link, stretch.range)); });
  auto work = [stretch, links = std::move(links), repeated = source_.repeated(), detector = detector_] {
    Draft draft{{.format = PieceCoding::of(detector).pack_format}};
    draft.add_whole(stretch, links, repeated, detector);
    if (draft.lacking.empty()) {
      draft.finish();
    }
    return draft;
  };
  offloads_.start(std::move(work), [this, done](Draft draft) {
    draft.lacking.empty() ? done(std::move(draft.packed)) : finish_with_gaps(std::move(draft), done);
  });
}

/// A piece with timestamps that may have been used twice lacks the first of those. So no record of them is
/// complete, and none can be taken for another of the same window (R2).
void StretchPacker::finish_with_gaps(Draft draft, const Done& done) {
  struct Raw {
    Piece piece;
    std::vector<Gap> gaps;
    Bytes samples;
  };
  const SampleSet repeated = source_.repeated();
  std::vector<Raw> pieces;
  uint64_t bytes = 0;
  for (const Piece& piece : draft.lacking) {
    Raw& raw = pieces.emplace_back(piece);
    const LinkId link = piece.links.begin;
    Buffer buffer(piece.full_bytes(detector_));
    std::byte* end = buffer.data();
    SampleRange rest = piece.ranges.front();
    if (const SampleSet again = SampleSet{{rest}} & repeated; !again.empty()) {
      const SampleIndex mark = again.ranges.front().begin;
      end = source_.read(link, {rest.begin, mark}, end, raw.gaps);
      raw.gaps.push_back({link, {mark, mark + 1}, GapReason::link_gap});
      rest.begin = mark + 1;
    }
    raw.samples = buffer.share(0, source_.read(link, rest, end, raw.gaps) - buffer.data());
    bytes += raw.samples.size();
  }
  auto work = [draft = std::move(draft), pieces = std::move(pieces), bytes, detector = detector_]() mutable {
    PieceWriter& writer = writer_of_thread(detector);
    writer.start(bytes);
    for (const Raw& raw : pieces) {
      draft.add(writer, raw.piece, raw.gaps, raw.samples.view());
    }
    draft.packed.parts.push_back(writer.finish());
    draft.finish();
    return std::move(draft.packed);
  };
  offloads_.start(std::move(work), done);
}

}  // namespace pluck
