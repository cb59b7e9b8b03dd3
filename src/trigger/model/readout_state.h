#pragma once

#include <algorithm>
#include <optional>
#include <ranges>

#include "format/readout_messages.h"
#include "trigger/model/readout_review.h"

namespace pluck {

/// What the leader knows of one readout node.
struct ReadoutState {
  Kept last;  ///< Its latest answer.
  uint64_t answers = 0;
  TriggerId acknowledged;  ///< The highest Kept::through of those.
  Instant answered_at;
  std::optional<DetectorTime> open_rings_reached;  ///< The clock of its latest answer without shut rings.
  /// When the samples were taken that were due as it answered. For a node that has not answered this leader,
  /// since when the one before may not have heard from it.
  Instant read_at;
  /// Since when it has not answered on any route, once that is longer than a node that works ever takes.
  std::optional<Instant> silent_since;
  bool is_out = false;  ///< Whether it has been silent for so long that new triggers no longer wait for it.
  /// It has long been answering the leader, but no builder reaches it. Records wait, since it keeps their
  /// samples.
  bool is_cut_off = false;
  WorkVerdict work;
  Duration lead{};  ///< Its clock less detector time. Zero if they agree.
};

/// The node's entries for these links, but for the excluded ones.
inline auto listed_links(const ReadoutState& readout, const RangeSet<LinkId>& links,
                         const RangeSet<LinkId>& excluded) {
  const std::vector<LinkProgress>& all = readout.last.links;
  return std::ranges::subrange(
             std::ranges::lower_bound(all, links.ranges.front().begin, {}, &LinkProgress::link),
             std::ranges::lower_bound(all, links.ranges.back().end, {}, &LinkProgress::link)) |
         std::views::filter([&excluded](const LinkProgress& link) { return !excluded.contains(link.link); });
}

}  // namespace pluck
