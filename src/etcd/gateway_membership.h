#pragma once

#include <span>
#include <string>

#include "etcd/etcd_control.h"
#include "etcd/gateway.h"

namespace pluck {

std::vector<std::string> etcd_urls(std::span<const std::string> hosts, uint16_t port);

class GatewayMembership final : public Membership {
 public:
  /// It adds only its own node, whose member has these `peer_hosts`.
  GatewayMembership(Gateway& gateway, const Config& config, std::vector<std::string> peer_hosts)
      : gateway_(gateway), nodes_(config.nodes_of(Role::etcd)), peer_hosts_(std::move(peer_hosts)) {}

  void status(uint32_t via, Callback<Status> done) override;
  void list(uint32_t via, Callback<std::vector<Member>> done) override;
  void add_learner(uint32_t via, uint32_t index, Callback<MemberId> done) override;
  void remove(uint32_t via, MemberId member, std::function<void()> done) override;
  void promote(uint32_t via, MemberId member, std::function<void()> done) override;

 private:
  void change(uint32_t via, std::string path, MemberId member, std::function<void()> done);

  Gateway& gateway_;
  std::span<const Node> nodes_;
  std::vector<std::string> peer_hosts_;
};

}  // namespace pluck
