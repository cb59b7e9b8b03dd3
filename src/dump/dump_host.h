#pragma once

#include <list>

#include "dump/dump_share.h"
#include "dump/speed_gauge.h"
#include "dump/standing_orders.h"

namespace pluck {

/// The part of a readout node that carries out the orders for dumps (format/dump.h).
///
/// An order needs no leader once it has come, and a restarted process takes it up from shared memory. The
/// node claims just what no synced manifest covers. So a dump that keeps up costs no room in the hold areas.
class DumpHost {
 public:
  DumpHost(World& world, const Config& config, uint32_t readout, DumpSource& source, HoldLayout layout,
           Memory memory);

  /// False if they make no sense here.
  bool obey(Peer peer, const DumpOrders& orders);

  bool owns(Peer peer) const { return stores_.owns(peer); }
  bool on_message(Peer peer, const Message& message) { return stores_.on_message(peer, message); }
  void on_close(Peer peer) { stores_.on_close(peer); }
  Instant step();

 private:
  using Shares = std::list<std::pair<const ShareName, DumpShare>>;

  std::optional<SamplesByLink> wanted_by(const DumpOrder& order) const;
  StandingShare recall(const DumpOrder& order, bool was_led) const;
  DumpShare& add_share(const StandingShare& share);
  void secure();
  DumpReports reports() const;

  World& world_;
  uint32_t readout_;
  HoldLayout layout_;
  Memory memory_;
  std::vector<LinkId> links_;
  DumpStores stores_;
  StretchPacker packer_;
  DumpTools tools_;
  SpeedGauge gauge_;

  LogPosition as_of_;
  uint64_t serial_ = 0;
  std::optional<DetectorTime> led_since_;  ///< As in StandingOrders.
  bool is_led_ = false;                    ///< Whether this process has heard a leader.
  Shares shares_;                          ///< Oldest first, which is how they get the threads.
  std::deque<StandingShare> dropped_;      ///< Latest last.
  bool has_changed_ = false;
  bool is_secured_ = true;
};

}  // namespace pluck
