#pragma once

#include "format/volume.h"

namespace pluck {

/// What decides whether the open volume is cut.
struct CutFacts {
  Duration age{};
  Duration longest{};  ///< As configured.
  uint64_t bytes = 0;
  uint64_t triggers = 0;
  uint64_t room = 0;   ///< For how many more bytes like its own the disks have room.
  size_t waiting = 0;  ///< The log's volumes, with this one.
};

/// A volume takes an eighth of the room that it could have, so volumes get smaller as the disks fill. The
/// log's list is short. So while the archive is out, most of the list is kept for those cuts, which leave a
/// few percent of the room for the last volume.
constexpr bool is_time_to_cut(const CutFacts& volume) {
  constexpr size_t most_waiting_for_age = max_logged_volumes / 4;
  // One process indexes a volume, in a minute or two and a temporary file of 1.5 GB for so many. Several
  // volumes are archived at once.
  constexpr uint64_t most_triggers = 30'000'000;
  constexpr uint64_t least_bytes = 1U << 20;
  // Windows on both sides of a cut share no samples, and each volume costs the archive several syncs.
  constexpr Duration least_age = 1s;

  if (volume.waiting >= max_logged_volumes) {
    return false;
  }
  if ((volume.age >= volume.longest || volume.triggers >= most_triggers) &&
      volume.waiting < most_waiting_for_age) {
    return true;
  }
  const bool is_worth_it = volume.bytes >= least_bytes || (volume.triggers > 0 && volume.waiting == 1);
  return volume.age >= least_age && is_worth_it && volume.bytes >= volume.room / 7;
}

}  // namespace pluck
