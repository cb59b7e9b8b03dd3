#include "etcd/gateway_membership.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace pluck {
namespace {

using Json = Gateway::Json;
using Member = Membership::Member;

constexpr Duration call_limit = 1s;

std::optional<MemberId> id_at(const Json& json, const std::string& pointer) {
  MemberId id;
  return absl::SimpleAtoi(text_at(json, pointer).value_or(""), &id.value) ? std::optional(id) : std::nullopt;
}

std::optional<std::vector<Member>> parse_members(const Json& reply, std::span<const Node> nodes) {
  std::vector<Member> members;
  for (const Json& entry : reply.value("members", Json::array())) {
    const std::optional<MemberId> id = id_at(entry, "/ID");
    // A member that has not started has no name. No two nodes have one port.
    const std::string url = text_at(entry, "/peerURLs/0").value_or("");
    const auto node = std::ranges::find_if(
        nodes, [&](const Node& one) { return url.ends_with(fmt::format(":{}", etcd_peer_port(one))); });
    if (!id || node == nodes.end()) {
      return std::nullopt;
    }
    members.push_back({*id, node->index, flag_at(entry, "/isLearner")});
  }
  return members;
}

}  // namespace

std::vector<std::string> etcd_urls(std::span<const std::string> hosts, uint16_t port) {
  std::vector<std::string> urls;
  for (const std::string& host : hosts) {
    const bool is_v6 = host.find(':') != std::string::npos;
    urls.push_back(fmt::format("https://{}:{}", is_v6 ? "[" + host + "]" : host, port));
  }
  return urls;
}

void GatewayMembership::status(uint32_t via, Callback<Status> done) {
  gateway_.call(via, "/v3/maintenance/status", Json::object(), call_limit, [done](const auto& reply) {
    if (!reply) {
      done(std::nullopt);
      return;
    }
    // An alarm, such as a full database, stops writes just as the lack of a leader does.
    done(Status{has(*reply, "/leader") && !has(*reply, "/errors/0"), flag_at(*reply, "/isLearner")});
  });
}

void GatewayMembership::list(uint32_t via, Callback<std::vector<Member>> done) {
  gateway_.call(via, "/v3/cluster/member/list", Json::object(), call_limit,
                [done, nodes = nodes_](const auto& reply) {
                  done(reply ? parse_members(*reply, nodes) : std::nullopt);
                });
}

void GatewayMembership::add_learner(uint32_t via, uint32_t index, Callback<MemberId> done) {
  const Json request{{"peerURLs", etcd_urls(peer_hosts_, etcd_peer_port(nodes_[index]))},
                     {"isLearner", true}};
  gateway_.call(via, "/v3/cluster/member/add", request, call_limit,
                [done](const auto& reply) { done(reply ? id_at(*reply, "/member/ID") : std::nullopt); });
}

void GatewayMembership::remove(uint32_t via, MemberId member, std::function<void()> done) {
  change(via, "/v3/cluster/member/remove", member, std::move(done));
}

void GatewayMembership::promote(uint32_t via, MemberId member, std::function<void()> done) {
  change(via, "/v3/cluster/member/promote", member, std::move(done));
}

void GatewayMembership::change(uint32_t via, std::string path, MemberId member, std::function<void()> done) {
  gateway_.call(via, std::move(path), {{"ID", std::to_string(member.value)}}, call_limit,
                [done = std::move(done)](const auto& /*reply*/) { done(); });
}

}  // namespace pluck
