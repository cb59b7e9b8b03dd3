// The numbers that a lost tail of the log may have used (T10).
//
// A page that is on three nodes outlives two lost disks, and reserves the run and epoch numbers that follow
// its own. No leader uses a run number beyond that. So a salvage, which goes on from that page or a later
// one, skips as many and repeats none.
#pragma once

#include "format/page.h"

namespace pluck {

inline constexpr uint32_t reserved_runs = 1000;
/// A takeover each second would take thirty years to use these up.
inline constexpr uint64_t reserved_epochs = 1'000'000'000;

inline RunNumber next_run(const LogState& state) {
  const bool follows_salvage = state.skipped.contains(state.run + 1);
  return follows_salvage ? state.skipped.ranges.back().end : state.run + 1;
}

/// The highest run number that a page with this state reserves.
inline RunNumber reserve_of(const LogState& state) {
  return next_run(state) + (reserved_runs - 1);
}

/// Whether a leader in this epoch goes on from that head after a salvage. The epoch carries the operator's
/// word, in etcd and then in an opening page, so a leader that dies early passes it on.
inline bool is_salvage(Epoch epoch, const PageHeader& head) {
  return epoch > head.epoch + reserved_epochs;
}

}  // namespace pluck
