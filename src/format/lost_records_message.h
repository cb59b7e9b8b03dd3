#pragma once

#include "core/range.h"
#include "format/lineage.h"
#include "format/message.h"

namespace pluck {

/// From the monitor to every trigger node: the saved records that name a pack which no storage node has. It
/// is not logged, since a disk may come back.
struct LostRecords {
  static constexpr MessageKind kind = 220;
  /// In one message. More go in further ones.
  static constexpr size_t most_ranges = 1U << 16;

  LogPosition audited;  ///< The numbers mean nothing in a history without it.
  RangeSet<TriggerId> triggers;
  /// Whether all others are known to be whole, unless a later message names them. A monitor that has not yet
  /// been through the whole log takes nothing back.
  bool replaces = false;

  void take(LostRecords later) {
    if (later.replaces || (later.audited.era != audited.era && !later.triggers.empty())) {
      *this = std::move(later);
    } else if (!later.triggers.empty()) {
      audited = later.audited;
      triggers.add(later.triggers);
    }
  }
};

}  // namespace pluck
