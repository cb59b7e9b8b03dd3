#pragma once

#include <cstdint>

#include "core/units.h"

namespace pluck {

/// The table [self_trigger]. The log stores it.
struct SelfTriggerSettings {
  uint32_t min_hits = 0;     ///< In one cluster. 0 if no self-triggers run.
  uint32_t min_charge = 0;   ///< A hit with less, to either side, does not count.
  uint32_t min_samples = 0;  ///< Nor does a shorter one.
  uint32_t max_rate_hz = 0;  ///< A channel with more hits that count is muted.
  Duration gap{};            ///< Hits of neighbouring modules that are this close are of one cluster.
  Duration before{};
  Duration after{};
  uint32_t neighbours = 0;
  uint32_t dump_clusters = 0;  ///< So many are a burst. 0 is never.
  Duration dump_before{};
  Duration dump_after{};

  bool is_on() const { return min_hits != 0; }
  friend bool operator==(const SelfTriggerSettings&, const SelfTriggerSettings&) = default;
};

}  // namespace pluck
