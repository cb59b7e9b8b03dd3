#pragma once

#include "core/geometry.h"
#include "core/self_trigger_settings.h"
#include "format/hit_messages.h"

namespace pluck {

/// What the self-trigger keeps of a hit.
struct Pulse {
  DetectorTime t;
  uint32_t wire = 0;         ///< link * channels + channel
  uint32_t charge : 24 = 0;  ///< To either side.
  uint32_t later_samples : 8 = 0;

  static Pulse of(const FoundHit& hit, const Geometry& detector) {
    static_assert(max_hit_samples <= 1 << 8 && max_hit_samples * UINT16_MAX < 1 << 24);
    return {hit.t, hit.link.value * detector.channels + hit.channel,
            static_cast<uint32_t>(std::abs(int64_t{hit.charge})), hit.samples - 1};
  }
  bool is_enough_for(const SelfTriggerSettings& settings) const {
    return charge >= settings.min_charge && later_samples + 1U >= settings.min_samples;
  }
  LinkId link(const Geometry& detector) const { return LinkId{wire / detector.channels}; }

  friend bool operator==(const Pulse&, const Pulse&) = default;
};

/// As users know it: LINK:CHANNEL.
inline std::string name_of_wire(uint32_t wire, const Geometry& detector) {
  return fmt::format("{}:{}", wire / detector.channels, wire % detector.channels);
}

}  // namespace pluck
