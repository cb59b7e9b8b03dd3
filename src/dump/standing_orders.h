// A readout node's orders for dumps, in the memory that outlives its process.
//
// Like the Keep they have two copies, and take effect by the store of one word.
#pragma once

#include "core/uptime.h"
#include "dump/share_clock.h"
#include "format/dump_messages.h"
#include "ring/layout.h"

namespace pluck {

struct StandingShare {
  ShareName name;
  std::optional<uint32_t> synced;      ///< As in DumpShare.
  std::vector<LinkStretch> unwritten;  ///< If there are none, the share waits for the leader's next word.
  ShareSchedule schedule;

  Since<5> version_5;
  std::vector<LinkStretch> written;  ///< What synced manifests have.
  std::vector<uint64_t> writers;     ///< As in DumpShare.
};

struct StandingOrders {
  LogPosition as_of;
  uint64_t serial = 0;
  std::optional<DetectorTime> led_since;  ///< The first orders of this era, by the host's clock.
  std::vector<StorageId> retired;
  std::vector<StandingShare> shares;  ///< With the last few that have been left out, since they may return.

  Since<5> version_5;
  Uptime stored_at;
};

/// Empty if there are none, or they are damaged.
StandingOrders load_standing_orders(const HoldLayout& layout, Memory memory);
/// False if they do not fit. The earlier ones then stay.
bool store_standing_orders(const StandingOrders& orders, const HoldLayout& layout, Memory memory);

}  // namespace pluck
