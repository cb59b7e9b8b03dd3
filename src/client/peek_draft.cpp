#include "client/peek_draft.h"

#include <cstring>

namespace pluck {

bool PeekDraft::add(const Piece& piece, const PieceContents& contents, ByteView bytes) {
  const Geometry& detector = peek_.detector;
  if (!for_each_span(piece, contents, detector, [](const PieceSpan&) {}) ||
      piece_checksum(piece, contents.gaps, bytes) != contents.checksum) {
    return false;
  }
  for_each_span(piece, contents, detector, [&](const PieceSpan& span) {
    std::memcpy(place_of(span.link, span.range.begin), &bytes[span.offset],
                span.range.size() * detector.sample_bytes());
  });
  peek_.missing.insert(peek_.missing.end(), contents.gaps.begin(), contents.gaps.end());
  return true;
}

void PeekDraft::add_gap(LinkRange links, SampleRange range, GapReason reason) {
  for (LinkId link = links.begin; link < links.end && !range.empty(); ++link) {
    peek_.missing.push_back({link, range, reason});
  }
}

Peek PeekDraft::finish(const RangeSet<LinkId>& excluded) {
  if (!unsure_.empty()) {
    for (const Gap& gap : peek_.missing) {
      unsure_.remove({gap.link, gap.link + 1});
    }
    for (const LinkRange links : unsure_.ranges) {
      add_gap(links, {samples().begin, samples().begin + 1}, GapReason::link_gap);
    }
  }
  if (excluded.overlaps(peek_.links)) {
    std::erase_if(peek_.missing, [&](const Gap& gap) { return excluded.contains(gap.link); });
    for (const RangeSet<LinkId> both = excluded & peek_.links; const LinkRange links : both.ranges) {
      add_gap(links, samples(), GapReason::excluded);
    }
  }
  merge_gaps(peek_.missing);
  for (const Gap& gap : peek_.missing) {
    std::memset(place_of(gap.link, gap.range.begin), 0, gap.range.size() * peek_.detector.sample_bytes());
  }
  peek_.bytes = buffer_.share();
  return std::move(peek_);
}

/// A peek that waits for its turn takes no memory.
std::byte* PeekDraft::place_of(LinkId link, SampleIndex sample) {
  const SampleRange all = samples();
  const uint64_t sample_bytes = peek_.detector.sample_bytes();
  if (buffer_.size() == 0) {
    buffer_ = Buffer(length_of(peek_.links) * all.size() * sample_bytes);
  }
  return buffer_.data() + peek_.offset_of(link) + (sample - all.begin) * sample_bytes;
}

}  // namespace pluck
