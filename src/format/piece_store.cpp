#include "format/piece_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "format/rice_codec.h"
#include "format/sample_codec.h"

namespace pluck {
namespace {

/// With fewer channels the Rice codec's lanes idle. At 16 it took twice as long to save 6% of the bytes.
constexpr uint32_t least_rice_channels = 32;
/// In a shorter run most bytes are those of its first sample.
constexpr size_t least_run_samples = 8;
constexpr size_t cache_line = ReadAhead::cache_line;

/// Starts a compressed piece of pack format 2. It is RiceShape::run_samples, or 0 for format 1's codec.
using RunSamples = uint16_t;

size_t compress_across_channels(ByteView samples, uint32_t channels, std::span<std::byte> out) {
  std::fill_n(out.data(), sizeof(RunSamples), std::byte{0});
  return sizeof(RunSamples) + compress_samples(samples, channels, out.subspan(sizeof(RunSamples)));
}

bool restore_piece(const StoredPiece& piece, ByteView stored, PieceCoding coding,
                   std::span<std::byte> samples) {
  if (stored.size() == samples.size()) {
    std::copy_n(stored.data(), stored.size(), samples.data());
  } else if (!expand_piece(stored, coding, samples)) {
    return false;
  }
  return piece_checksum(piece.piece, piece.contents.gaps, samples) == piece.contents.checksum;
}

}  // namespace

PieceCoding PieceCoding::of(const Geometry& detector) {
  return {detector.channels >= least_rice_channels ? newest_pack_format : 1, detector.channels};
}

std::span<std::byte> Scratch::take(size_t size) {
  if (buffer_.size() < size + cache_line) {
    buffer_ = Buffer(std::max(size + cache_line, 2 * buffer_.size()));
  }
  void* start = buffer_.data();
  size_t room = buffer_.size();
  return {static_cast<std::byte*>(std::align(cache_line, size, start, room)), size};
}

ReadAhead& PieceWriter::plan_reading() {
  ahead_.clear();
  return ahead_;
}

void PieceWriter::start(uint64_t sample_bytes) {
  start_in(stored_.take(room_needed(sample_bytes)));
}

void PieceWriter::start_in(std::span<std::byte> room) {
  room_ = room;
  filled_ = 0;
}

size_t PieceWriter::room_needed(uint64_t sample_bytes) const {
  return coding_.pack_format == 1 ? compression_room(sample_bytes)
                                  : sizeof(RunSamples) + rice_room(sample_bytes);
}

std::span<std::byte> PieceWriter::room_for(uint64_t piece_bytes) {
  ahead_.take(piece_bytes);
  return samples_.take(piece_bytes);
}

/// Returns how much of `out` it filled.
size_t PieceWriter::compress(ByteView samples, size_t links, std::span<std::byte> out) {
  if (coding_.pack_format == 1) {
    return compress_samples(samples, coding_.channels, out);
  }
  const auto run = static_cast<RunSamples>(
      std::min<size_t>(samples.size() / sizeof(uint16_t) / coding_.channels / links, UINT16_MAX));
  if (run < least_run_samples) {
    return compress_across_channels(samples, coding_.channels, out);
  }
  std::memcpy(out.data(), &run, sizeof run);
  const RiceResult rice =
      rice_codecs().front().compress(samples, {coding_.channels, run}, out.subspan(sizeof run), ahead_);
  // A pulse on all channels at once widens 16 samples of each along time, and only its own across them.
  if (rice.leaps * 8 > rice.groups) {
    const std::span<std::byte> other = trial_.take(sizeof run + compression_room(samples.size()));
    if (const size_t size = compress_across_channels(samples, coding_.channels, other); size < rice.size) {
      std::copy_n(other.data(), size, out.data());
      return size;
    }
  }
  return sizeof run + rice.size;
}

uint64_t PieceWriter::add(const Piece& piece, ByteView samples) {
  const std::span<std::byte> out = room_.subspan(filled_);
  size_t size = compress(samples, piece.links.size(), out);
  if (size < samples.size()) {
    const std::span<std::byte> trial = trial_.take(samples.size());
    if (!expand_piece(out.first(size), coding_, trial) ||
        std::memcmp(trial.data(), samples.data(), samples.size()) != 0) {
      spdlog::error("a piece of {} bytes did not survive compression, and is stored as it came",
                    samples.size());
      size = samples.size();
    }
  }
  if (size >= samples.size()) {
    size = std::copy_n(samples.data(), samples.size(), out.data()) - out.data();
  }
  filled_ += size;
  return size;
}

Bytes store_pieces(std::span<StoredPiece> pieces, std::span<const Bytes> samples, const Geometry& detector) {
  PLUCK_CHECK(pieces.size() == samples.size());
  PieceWriter writer(detector);
  writer.start(total_size(samples));
  for (size_t i = 0; i < pieces.size(); ++i) {
    pieces[i].stored_size = writer.add(pieces[i].piece, samples[i].view());
  }
  return writer.finish();
}

bool expand_piece(ByteView compressed, PieceCoding coding, std::span<std::byte> samples) {
  RunSamples run = 0;
  if (coding.pack_format != 1) {
    if (compressed.size() < sizeof run) {
      return false;
    }
    std::memcpy(&run, compressed.data(), sizeof run);
    compressed = compressed.subspan(sizeof run);
  }
  return run == 0 ? expand_samples(compressed, coding.channels, samples)
                  : rice_codecs().front().expand(compressed, {coding.channels, run}, samples);
}

bool is_intact(const Piece& piece, const PieceContents& contents, ByteView stored, const Geometry& detector) {
  if (stored.size() == contents.size) {
    return piece_checksum(piece, contents.gaps, stored) == contents.checksum;
  }
  thread_local Scratch scratch;
  const std::span<std::byte> samples = scratch.take(contents.size);
  return expand_piece(stored, PieceCoding::of(detector), samples) &&
         is_intact(piece, contents, samples, detector);
}

std::optional<Bytes> restore_pieces(std::span<const StoredPiece> pieces, ByteView stored,
                                    PieceCoding coding) {
  size_t size = 0;
  for (const StoredPiece& piece : pieces) {
    size += piece.contents.size;
  }
  Buffer samples(size);
  std::span<std::byte> unfilled = samples.span();
  for (const StoredPiece& piece : pieces) {
    if (piece.stored_size > stored.size() ||
        !restore_piece(piece, stored.first(piece.stored_size), coding, unfilled.first(piece.contents.size))) {
      return std::nullopt;
    }
    stored = stored.subspan(piece.stored_size);
    unfilled = unfilled.subspan(piece.contents.size);
  }
  return stored.empty() ? std::optional(samples.share()) : std::nullopt;
}

}  // namespace pluck
