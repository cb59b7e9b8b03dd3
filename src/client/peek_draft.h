#pragma once

#include "records/peek.h"

namespace pluck {

/// A peek whose samples are coming in.
class PeekDraft {
 public:
  PeekDraft(const Geometry& detector, RangeSet<LinkId> links) : peek_{detector, std::move(links)} {}

  const RangeSet<LinkId>& links() const { return peek_.links; }
  /// Before anything is added.
  void set_window(TimeRange window) { peek_.window = window; }
  SampleRange samples() const { return peek_.samples(); }

  /// For a piece of one range. False, with nothing added, if the bytes are not what the node has read for it.
  bool add(const Piece& piece, const PieceContents& contents, ByteView bytes);
  void add_gap(LinkRange links, SampleRange range, GapReason reason);
  /// Unless it has a gap anyway, each will lack its first sample, as in a record of a repeated time.
  void mark_as_unsure(LinkRange links) { unsure_.add(links); }
  Peek finish(const RangeSet<LinkId>& excluded);

 private:
  std::byte* place_of(LinkId link, SampleIndex sample);

  Peek peek_;
  Buffer buffer_;
  RangeSet<LinkId> unsure_;
};

}  // namespace pluck
