#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "etcd/gateway.h"

namespace pluck {

/// Finds the member through which a write is quickest. A write through etcd's leader on the writer's own host
/// takes one round trip between hosts, and one through a follower on another host takes three. So the writer
/// uses etcd's leader, and asks that to hand over to a member on the writer's host.
///
/// Every member answers rightly or not at all, so a wrong or stale choice costs only time.
class NearestMember {
 public:
  using Found = std::function<void(uint32_t index)>;

  NearestMember(Gateway& gateway, const Config& config, std::string host, Found on_found);

  /// Call it after each write. Now and then it asks the members who leads.
  void note_write();
  /// Calls `write`, after a handover if one is due: etcd drops the writes that come during one.
  void before_write(std::function<void()> write);
  /// The writer's host loses packets, so a member there that leads is asked to hand over to another. All
  /// other writers depend on it, such as the one that should take this one's place.
  void give_way(Instant now);

 private:
  struct Status {
    std::string id;
    std::string leader;
    bool is_learner = false;
  };
  struct Handover {
    uint32_t from = 0;
    uint32_t to = 0;
    std::string id;  ///< That of `to`.
  };

  void choose();
  void hand_over_from(uint32_t own, const std::string& own_id);

  Gateway& gateway_;
  std::span<const Node> nodes_;
  std::string host_;
  Found on_found_;
  uint64_t writes_ = 0;
  std::vector<std::optional<Status>> statuses_;
  size_t awaited_ = 0;
  std::optional<Handover> handover_;
  Instant next_giving_way_;
  uint64_t ways_given_ = 0;
};

}  // namespace pluck
