// Answers fetches, and lets those wait whose samples are only moments away.
#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "format/piece_store.h"
#include "format/readout_messages.h"
#include "net/world.h"
#include "readout/passes.h"
#include "ring/link_pace.h"

namespace pluck {

/// The longest that a fetch waits before the answer is "not yet".
inline constexpr Duration max_fetch_wait = 100ms;
/// The same for a link that nearly all of the node's others have left behind.
inline constexpr Duration max_straggler_wait = 20ms;
/// The most ranges that waiting fetches have in all. A fetch that would pass it is answered at once.
inline constexpr size_t max_parked_ranges = 1U << 17;

struct FetchCounts {
  uint64_t requests = 0;
  uint64_t parked = 0;
  uint64_t pieces_not_yet = 0;
  uint64_t fragments = 0;
  uint64_t bytes = 0;
  std::array<uint64_t, static_cast<size_t>(last_of(GapReason{})) + 1> missing_samples{};  ///< By reason.
};

class FetchServer {
 public:
  /// `pace` is RingLayout::pace.
  FetchServer(World& world, const Config& config, ServedLinks& links, const Passes& passes,
              const SharedWord& pace);

  /// Whether a range has samples, and only ones that could exist.
  bool is_valid(SampleRange range) const;
  /// Whether it asks only for valid ranges on links that are served here, and for no more than the limit.
  bool is_valid(const Fetch& fetch) const;

  /// The fetch must be valid.
  void serve(Peer peer, Fetch fetch);
  void forget(Peer peer);
  /// Serves the waiting fetches whose time has come, and says when the next one's will.
  Instant step(Instant now);

  /// Until the piece's links are likely to have its samples, or nothing if it can be answered now.
  std::optional<Duration> time_to_wait(const Piece& piece, SampleRange overdue, Instant now);

  const FetchCounts& counts() const { return counts_; }
  /// Whether a link has been later than expected since the last call.
  bool take_saw_delay() { return std::exchange(saw_delay_, false); }

 private:
  struct Request {
    Peer peer;
    Fetch fetch;
    Instant arrived;
  };

  void attempt(Request request, Instant now);
  Duration longest_wait_for(const Piece& piece);
  SampleIndex awaited_end(const Piece& piece, SampleRange overdue, DetectorTime reached) const;
  void answer(const Request& request);
  Bytes read_raw(const Fetch& fetch, uint64_t most_bytes);
  Bytes read_compressed(const Fetch& fetch, uint64_t most_bytes);
  template <class Visit>
  void for_each_ready(std::span<const Piece> pieces, Visit visit);
  void prefetch(const Piece& piece);
  std::optional<PieceContents> read(const Piece& piece, Epoch epoch, std::byte* out);

  World& world_;
  Geometry geometry_;
  Duration longest_lag_;
  SampleIndex end_of_samples_;
  ServedLinks& links_;
  const Passes& passes_;
  LinkPace pace_;
  absl::btree_multimap<Instant, Request> parked_;  ///< By when to try again.
  size_t parked_ranges_ = 0;
  Fetched reply_;  ///< Kept for its memory.
  PieceWriter writer_;
  FetchCounts counts_;
  bool saw_delay_ = false;
};

}  // namespace pluck
