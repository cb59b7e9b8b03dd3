#pragma once

#include <functional>
#include <memory>

#include "format/piece_store.h"
#include "format/readout_messages.h"
#include "ring/link_pace.h"
#include "ring/ring.h"
#include "ring/spent_times.h"

namespace pluck {

/// The rings of a readout node on the builder's own host. Copying from them spares two copies and TCP.
///
/// Only whole pieces are taken, under the same check of the stamps as in the node, so it stays the one judge
/// of what is missing or late.
class LocalRings {
 public:
  /// attach_block() has accepted the memory, and `owner` keeps it alive.
  LocalRings(const RingLayout& layout, Memory memory, std::shared_ptr<const void> owner = {});

  /// Fills in the pieces that `reply` has as ready, and adds them to the writer, which has been started.
  /// False if any sample is not in the rings.
  bool complete(std::span<const Piece> pieces, Fetched& reply, PieceWriter& writer) const;
  void plan_reading(std::span<const Piece> pieces, ReadAhead& ahead) const;
  /// How long to wait until the links may have written the pieces, whose ranges ascend. Zero if they have.
  Duration time_until_written(std::span<const Piece> pieces, DetectorTime clock) const;

 private:
  std::span<const Ring> rings_of(const Piece& piece) const;
  bool copy(const Piece& piece, std::byte* out) const;

  std::shared_ptr<const void> owner_;
  Geometry geometry_;
  std::vector<LinkId> links_;
  SpentTimes spent_;
  LinkPace pace_;
  std::vector<Ring> rings_;
  std::vector<uint32_t> place_of_;  ///< By link: the place of the first ring that is not of an earlier one.
};

/// A readout node's rings, or null while they cannot be read here.
using FindRings = std::function<std::shared_ptr<const LocalRings>(uint32_t readout)>;

}  // namespace pluck
