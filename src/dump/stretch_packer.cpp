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

/// A pack that is being put together, by one thread.
class Assembly {
 public:
  Assembly(const Geometry& detector, uint64_t most_bytes)
      : writer_(writer_of_thread(detector)), index_{.format = PieceCoding::of(detector).pack_format} {
    writer_.start(most_bytes);
  }

  PieceWriter& writer() { return writer_; }

  void add(const Piece& piece, std::vector<Gap> gaps, ByteView samples) {
    packed_.gaps.insert(packed_.gaps.end(), gaps.begin(), gaps.end());
    if (!samples.empty()) {
      const Checksum sum = piece_checksum(piece, gaps, samples);
      index_.pieces.push_back({piece, {std::move(gaps), samples.size(), sum}, writer_.add(piece, samples)});
    }
  }

  PackedStretch finish() {
    if (!index_.pieces.empty()) {
      packed_.parts = {writer_.finish(), encode(index_)};
      packed_.pack = {{.size = total_size(packed_.parts), .checksum = checksum(packed_.parts)},
                      packed_.parts.back().size(),
                      checksum(packed_.parts.back().view())};
    }
    return std::move(packed_);
  }

 private:
  static PieceWriter& writer_of_thread(const Geometry& detector) {
    thread_local std::map<uint32_t, PieceWriter> by_channels;
    PieceWriter& writer = by_channels.try_emplace(detector.channels, detector).first->second;
    writer.plan_reading();
    return writer;
  }

  PieceWriter& writer_;
  PackIndex index_;
  PackedStretch packed_;
};

uint64_t bytes_of(const LinkStretch& stretch, const Geometry& detector) {
  return length_of(stretch.links) * stretch.range.size() * detector.sample_bytes();
}

}  // namespace

int64_t most_pack_samples(const Geometry& detector) {
  return static_cast<int64_t>(std::clamp<uint64_t>(pack_bytes / detector.sample_bytes(), 1, most_samples));
}

std::optional<PackedStretch> pack_from_rings(const LinkStretch& stretch, std::span<const Ring> rings,
                                             const Geometry& detector) {
  Assembly assembly(detector, bytes_of(stretch, detector));
  ReadAhead& ahead = assembly.writer().plan_reading();
  for (const Ring& ring : rings) {
    ring.plan_reading({&stretch.range, 1}, ahead);
  }
  const std::vector<Piece> pieces = pieces_of(stretch, detector);
  for (size_t place = 0; place < pieces.size(); ++place) {
    const Piece& piece = pieces[place];
    const std::span<std::byte> samples = assembly.writer().room_for(piece.full_bytes(detector));
    if (!rings[place * rings.size() / pieces.size()].copy_all(piece.ranges.front(), samples.data())) {
      return std::nullopt;
    }
    assembly.add(piece, {}, samples);
  }
  return assembly.finish();
}

StretchPacker::StretchPacker(World& world, const Geometry& detector, DumpSource& source)
    : detector_(detector), source_(source), offloads_(world, most_packs_in_hand) {}

void StretchPacker::pack(const LinkStretch& stretch, const Done& done) {
  std::vector<Ring> rings;
  for_each_link(stretch, [&](LinkId link) { rings.push_back(source_.ring_of(link)); });
  offloads_.start(
      [stretch, rings, detector = detector_] { return pack_from_rings(stretch, rings, detector); },
      [this, stretch, done](std::optional<PackedStretch> packed) {
        if (packed && !source_.repeated().overlaps(stretch.range)) {
          done(std::move(*packed));
        } else {
          pack_with_gaps(stretch, done);
        }
      });
}

/// A piece with timestamps that may have been used twice lacks the first of those. So no record of them is
/// complete, and none can be taken for another of the same window (R2).
void StretchPacker::pack_with_gaps(const LinkStretch& stretch, const Done& done) {
  struct Raw {
    Piece piece;
    std::vector<Gap> gaps;
    Bytes samples;
  };
  const SampleSet repeated = source_.repeated();
  Buffer buffer(bytes_of(stretch, detector_));
  std::byte* end = buffer.data();
  std::vector<Raw> pieces;
  for (const Piece& piece : pieces_of(stretch, detector_)) {
    Raw& raw = pieces.emplace_back(piece);
    const LinkId link = piece.links.begin;
    std::byte* const begin = end;
    SampleRange rest = piece.ranges.front();
    if (const SampleSet again = SampleSet{{rest}} & repeated; !again.empty()) {
      const SampleIndex mark = again.ranges.front().begin;
      end = source_.read(link, {rest.begin, mark}, end, raw.gaps);
      raw.gaps.push_back({link, {mark, mark + 1}, GapReason::link_gap});
      rest.begin = mark + 1;
    }
    end = source_.read(link, rest, end, raw.gaps);
    raw.samples = buffer.share(begin - buffer.data(), end - begin);
  }
  offloads_.start(
      [pieces = std::move(pieces), detector = detector_, size = end - buffer.data()] {
        Assembly assembly(detector, size);
        for (const Raw& raw : pieces) {
          assembly.add(raw.piece, raw.gaps, raw.samples.view());
        }
        return assembly.finish();
      },
      done);
}

}  // namespace pluck
