// Notices two boards that send as one link and one sender, which only their values can tell apart.
//
// Each frame then comes twice, with different values, while the link keeps going on to new frames. A clock
// that has gone back contradicts too, but brings nothing new meanwhile, and stray timestamps are not in
// sequence. Which board is the right one cannot be known, so neither is used until one has been alone for a
// second.
//
// It keeps its own fingerprints of the latest frames, since the ring gets nothing during a contest.
#pragma once

#include <vector>

#include "core/bytes.h"
#include "ring/frame.h"

namespace pluck {

class RivalWatch {
 public:
  explicit RivalWatch(const Geometry& geometry);

  /// Takes note of a packet, and returns whether it must be dropped.
  bool is_contested_after(SampleRange range, ByteView samples, Instant now);

 private:
  /// Of the last packet that began with this frame.
  struct Print {
    FrameIndex frame{-1};
    uint32_t bytes = 0;
    uint32_t hash = 0;
  };

  bool contradicts(FrameIndex frame, ByteView samples);
  void note_contradiction(SampleRange range, Instant now);

  std::vector<Print> prints_;  ///< By frame, going round.
  SampleIndex furthest_;
  SampleIndex contradicted_;  ///< Where the last contradicted packet began,
  SampleIndex furthest_then_;
  int turns_ = 0;  ///< and how often the link has gone on between those in sequence with it.
  Instant contested_until_;
};

}  // namespace pluck
