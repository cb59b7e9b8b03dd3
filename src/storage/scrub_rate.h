#pragma once

#include "storage/pace.h"

namespace pluck {

/// One read of the scrub, and the state of the node when it was done.
struct ScrubRead {
  uint64_t bytes = 0;
  Duration took{};
  uint64_t stored_bytes = 0;
  bool packs_are_queued = false;
};

/// How long after the start of a read the scrub makes its next one.
///
/// The scrub aims at a round every six hours, so its rate grows with the store and outruns any writer. It has
/// one read under way, and leaves the disk alone for as long as that took. So a write waits for one read at
/// most, at any rate, and reads that queue behind writes slow the scrub down. The least rate holds on any
/// disk.
constexpr Duration scrub_interval(const ScrubRead& read) {
  constexpr uint64_t least_bytes_per_second = 32U << 20;
  constexpr int64_t slowdown_for_packs = 4;
  constexpr uint64_t round_seconds = 6 * 3600;
  constexpr uint64_t overhead_bytes = 64U << 10;

  const uint64_t cost = read.bytes + overhead_bytes;
  const Duration longest = time_for(cost, least_bytes_per_second);
  const Duration wanted = time_for(cost, std::max(read.stored_bytes / round_seconds, least_bytes_per_second));
  const Duration spare = std::min(std::max(wanted, 2 * read.took), longest);
  return read.packs_are_queued ? slowdown_for_packs * spare : spare;
}

}  // namespace pluck
