// Notices two boards that send as one link and one sender, which only their values can tell apart.
//
// Each frame then comes twice, with different values, while the link keeps going on to new frames. A clock
// that has gone back contradicts too, but brings nothing new meanwhile. Stray timestamps contradict single
// packets, which came long before or after them. Which board is the right one cannot be known, so neither is
// used until one has been alone for a second.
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
  struct Hash {
    Hash() = default;
    explicit Hash(ByteView samples);
    bool contradicts(Hash other) const { return bytes == other.bytes && value != other.value; }
    friend bool operator==(Hash, Hash) = default;

    uint32_t value = 0;
    uint32_t bytes = 0;
  };
  /// Of the last packet in which this frame began.
  struct Print {
    FrameIndex frame{-1};
    int64_t brought = 0;  ///< As `brought_`, after that packet.
    Hash start;           ///< It can be compared with a packet of another length.
    Hash whole;           ///< As much of the frame as the packet had.
    Hash replaced{};   ///< The `whole` that it contradicted. A late copy of that is no further contradiction.
    uint16_t run = 0;  ///< How many frames in a row have been contradicted, up to this one.
  };
  /// From the weakest to the strongest.
  enum class Contradiction : uint8_t { none, lone, like_a_rival };

  Print& print_of(FrameIndex frame) {
    return prints_[static_cast<size_t>(frame.value) & (prints_.size() - 1)];
  }
  Contradiction take_print(FrameIndex frame, ByteView samples, int64_t packet_size);
  void note_contradiction(SampleRange range, Contradiction contradiction, Instant now);

  uint64_t sample_bytes_;
  int64_t brought_ = 0;        ///< The samples of all packets so far.
  std::vector<Print> prints_;  ///< By frame, going round.
  SampleIndex furthest_;
  SampleRange contradicted_;  ///< The last packet that was,
  SampleIndex furthest_then_;
  int turns_ = 0;  ///< and how often the link has gone on between those in sequence with it.
  Instant contested_until_;
};

}  // namespace pluck
