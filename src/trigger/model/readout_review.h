// What passes between the ReadoutWatch, which judges the readout nodes, and the shards, which talk to them.
#pragma once

#include <optional>
#include <vector>

#include "format/readout_messages.h"
#include "trigger/model/interim_record.h"

namespace pluck {

/// What a DeliveryWatch makes of a node's work.
struct WorkVerdict {
  std::optional<Instant> failing_since;  ///< Some of its samples have not arrived in several tries.
  bool is_given_up = false;              ///< Records may list those as unreachable.
};

/// A node's latest answer to a Keep of this leader. Its values are sensible.
struct ReadoutAnswer {
  uint32_t readout = 0;
  Kept kept;
  std::optional<Instant> asked_at;  ///< When that Keep went out, if it is still known.
  WorkVerdict work;
};

/// There is one every 10 ms.
struct ReadoutReview {
  struct Verdict {
    bool is_due = false;  ///< For a Keep.
    // As in ReadoutState.
    bool is_silent = false;
    bool is_out = false;
    bool is_cut_off = false;
    Duration lead{};
  };

  std::vector<Verdict> nodes;
  Duration round{};  ///< Between two turns of a node.
  // As in ReadoutWatch.
  DetectorTime detector_now;
  bool knows_time = false;
  SharedLinks silent_links;
  /// The links of nodes that have been silent for so long that records no longer wait for them.
  RangeSet<LinkId> unreachable;
};

}  // namespace pluck
