#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/hold_ups.h"
#include "etcd/gateway.h"

namespace pluck {

/// Finds the member through which a write is quickest. A write through etcd's leader on the writer's own host
/// takes one round trip between hosts, and one through a follower on another host takes three. So the writer
/// uses etcd's leader, and asks that to hand over to a member on the writer's host.
///
/// Every write waits for etcd's leader, and none for the slower follower. So while writes are held up, all
/// members are timed. A leader that is much slower than both others is asked to hand over, and gets the lead
/// back only after it has been watched and found well.
///
/// Every member answers rightly or not at all, so a wrong or stale choice costs only time.
class NearestMember {
 public:
  using Found = std::function<void(uint32_t index)>;

  NearestMember(SocketWorld& world, Gateway& gateway, const Config& config, std::string host, Found on_found);

  /// Call it after each write, also if it has failed. Now and then it asks the members who leads.
  void note_write(Duration took, bool has_succeeded);
  /// Calls `write`, after a handover if one is due: etcd drops the writes that come during one.
  void before_write(std::function<void()> write);
  /// The network holds up the writer's host, so a member there that leads is asked to hand over to another.
  /// All other writers depend on it, such as the one that should take this one's place.
  void give_way(Instant now);

 private:
  struct Status {
    std::string id;
    std::string leader;
  };
  struct Member {
    std::optional<Status> status;  ///< Nothing unless it has answered the last question as a voter.
    bool is_asked = false;
    HoldUps hold_ups;
    Instant shunned_until;
  };
  struct Handover {
    uint32_t from = 0;
    uint32_t to = 0;
    std::string id;  ///< That of `to`.
  };

  void watch();
  void on_status(uint32_t index, Duration took, const std::optional<Gateway::Json>& reply);
  void choose();
  bool leave_if_slow(uint32_t leader);
  bool bring_home(uint32_t leader);
  void hand_over_from(uint32_t own, const std::string& own_id);

  SocketWorld& world_;
  Gateway& gateway_;
  std::span<const Node> nodes_;
  std::string host_;
  Found on_found_;
  uint64_t writes_ = 0;
  std::vector<Member> members_;
  std::optional<Instant> looks_since_;
  Instant watches_until_;
  bool is_watching_ = false;
  boost::asio::steady_timer timer_;
  std::optional<Handover> handover_;
  Instant next_leaving_;
  Instant next_giving_way_;
  uint64_t ways_given_ = 0;
  Lifetime lifetime_;
};

}  // namespace pluck
