#include "format/pack.h"

#include <array>

namespace pluck {

std::string_view name_of(GapReason reason) {
  constexpr std::array names{"link_gap", "overwritten", "not_arrived", "readout_unreachable",
                             "excluded", "lost"};
  return names.at(static_cast<size_t>(reason));
}

void merge_gaps(std::vector<Gap>& gaps) {
  if (gaps.empty()) {
    return;
  }
  std::ranges::sort(gaps);
  std::vector<Gap> merged;
  for (Gap gap : gaps) {
    if (!merged.empty() && merged.back().link == gap.link && gap.range.begin <= merged.back().range.end) {
      Gap& last = merged.back();
      if (last.reason == gap.reason) {
        last.range.end = std::max(last.range.end, gap.range.end);
      }
      gap.range.begin = last.range.end;
    }
    if (!gap.range.empty()) {
      merged.push_back(gap);
    }
  }
  gaps = std::move(merged);
}

uint64_t Piece::full_bytes(const Geometry& geometry) const {
  uint64_t samples = 0;
  for (const SampleRange range : ranges) {
    samples += range.size();
  }
  return samples * links.size() * geometry.sample_bytes();
}

Checksum piece_checksum(const Piece& piece, std::span<const Gap> gaps, ByteView bytes) {
  static_assert(std::endian::native == std::endian::little && sizeof(SampleRange) == 16);
  const Checksum seed{(uint64_t{piece.links.begin.value} << 32) | piece.links.end.value};
  Checksum sum = checksum(std::as_bytes(std::span(piece.ranges)), seed);
  for (const Gap& gap : gaps) {
    const std::array<int64_t, 4> fields{gap.link.value, gap.range.begin.value, gap.range.end.value,
                                        static_cast<int64_t>(gap.reason)};
    sum = checksum(std::as_bytes(std::span(fields)), sum);
  }
  return checksum(bytes, sum);
}

}  // namespace pluck
