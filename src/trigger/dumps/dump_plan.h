// From the open dumps to the writers' orders, and from their reports to records. All of it follows from the
// log, so every leader gives the same orders.
#pragma once

#include <span>

#include "format/dump_messages.h"
#include "log/dumps.h"

namespace pluck {

struct PlannedShare {
  DumpOrder order;
  uint64_t bytes = 0;
  uint64_t room = 0;  ///< Those of `bytes` that had not left the rings when their dump was accepted.
  DetectorTime end;   ///< Of its own samples.
};

/// The links of the dump that it lacks for an exclusion, and that are no longer `excluded`.
RangeSet<LinkId> links_to_include(const OpenDump& dump, const RangeSet<LinkId>& excluded);

/// For the union of those dumps that are in the volume, by ascending readout node.
std::vector<PlannedShare> plan_shares(std::span<const OpenDump> dumps, VolumeId volume, Duration ring_length);

/// For a share of which nothing was stored.
ShareReport report_of_nothing(const PlannedShare& share);

struct DumpEntries {
  DumpSaved saved;
  std::vector<Gap> missing;
};

/// `shares` are all those of its volume.
DumpEntries record_of(const OpenDump& dump, std::span<const ShareContents* const> shares);

}  // namespace pluck
