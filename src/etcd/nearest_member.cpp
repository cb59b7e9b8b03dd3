#include "etcd/nearest_member.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace pluck {
namespace {

/// The first look is about two seconds after a takeover, when that no longer has anybody waiting.
constexpr uint64_t writes_before_first_look = 20;
constexpr uint64_t writes_between_looks = 1000;
constexpr Duration call_limit = 150ms;
/// etcd gives a handover up after its election timeout.
constexpr Duration giving_way_interval = 400ms;
/// Where all hosts lose packets, the members must not pass the lead round without a pause.
constexpr uint64_t handovers_in_a_row = 4;
constexpr Duration rest_from_giving_way = 60s;
constexpr Duration watch_interval = 20ms;
constexpr Duration watch_length = 2s;
constexpr Duration shunning_length = 60s;

}  // namespace

NearestMember::NearestMember(SocketWorld& world, Gateway& gateway, const Config& config, std::string host,
                             Found on_found)
    : world_(world),
      gateway_(gateway),
      nodes_(config.nodes_of(Role::etcd)),
      host_(std::move(host)),
      on_found_(std::move(on_found)),
      members_(nodes_.size()),
      timer_(world.io()) {}

void NearestMember::note_write(Duration took, bool has_succeeded) {
  const Instant now = world_.now();
  if (took >= HoldUps::shortest) {
    watches_until_ = now + watch_length;
  }
  if (has_succeeded && ++writes_ % writes_between_looks == writes_before_first_look) {
    looks_since_ = now;
  }
  if (!is_watching_) {
    watch();
  }
}

void NearestMember::watch() {
  const Instant now = world_.now();
  if (looks_since_ < now - 2 * watch_length) {
    looks_since_.reset();
  }
  is_watching_ = looks_since_ || now < watches_until_;
  if (!is_watching_) {
    return;
  }
  for (const Node& node : nodes_) {
    if (!std::exchange(members_[node.index].is_asked, true)) {
      gateway_.call(node.index, "/v3/maintenance/status", Gateway::Json::object(), call_limit,
                    [this, now, index = node.index](const std::optional<Gateway::Json>& reply) {
                      on_status(index, world_.now() - now, reply);
                    });
    }
  }
  timer_.expires_after(watch_interval);
  timer_.async_wait([&world = world_, again = lifetime_.guard([this] {
    choose();
    watch();
  })](const auto& /*error*/) { world.post(again); });
}

void NearestMember::on_status(uint32_t index, Duration took, const std::optional<Gateway::Json>& reply) {
  Member& member = members_[index];
  member.is_asked = false;
  member.hold_ups.note(took, world_.now());
  member.status.reset();
  if (reply && has(*reply, "/leader") && !flag_at(*reply, "/isLearner")) {
    member.status = {text_at(*reply, "/header/member_id").value_or(""),
                     text_at(*reply, "/leader").value_or("")};
  }
}

/// By the answers of the round that has just ended. A member that was cut off may still think that it leads.
void NearestMember::choose() {
  for (const Node& node : nodes_) {
    const Member& member = members_[node.index];
    const auto follows_it = [&](const Member& other) {
      return !other.is_asked && other.status && member.status && other.status->leader == member.status->id;
    };
    const auto followers = static_cast<size_t>(std::ranges::count_if(members_, follows_it));
    if (!follows_it(member) || 2 * followers <= members_.size()) {
      continue;
    }
    on_found_(node.index);
    // A cluster that is short of a member is not disturbed for a small gain.
    if (leave_if_slow(node.index) ||
        (looks_since_ && followers == members_.size() && bring_home(node.index))) {
      looks_since_.reset();
    }
  }
}

/// If two members seem slow, the cause is likely to be on the writer's side.
bool NearestMember::leave_if_slow(uint32_t leader) {
  const Instant now = world_.now();
  const Duration sum = members_[leader].hold_ups.at(now);
  std::optional<uint32_t> quickest;
  for (const Node& node : nodes_) {
    const Member& member = members_[node.index];
    if (node.index != leader && !HoldUps::are_few(member.hold_ups.at(now), sum)) {
      return false;
    }
    if (member.status && (!quickest || member.hold_ups.at(now) < members_[*quickest].hold_ups.at(now))) {
      quickest = node.index;
    }
  }
  if (sum < HoldUps::many || now < next_leaving_) {
    return false;
  }
  spdlog::warn("asking {} to give up the lead of etcd, since it keeps answering late", nodes_[leader].name);
  handover_ = {leader, quickest.value(), members_[quickest.value()].status.value().id};
  members_[leader].shunned_until = now + shunning_length;
  next_leaving_ = now + watch_length / 2;
  return true;
}

/// Says whether the look is over.
bool NearestMember::bring_home(uint32_t leader) {
  const auto node = std::ranges::find(nodes_, host_, &Node::host);
  if (node == nodes_.end() || nodes_[leader].host == host_) {
    return true;
  }
  const Member& own = members_[node->index];
  const Instant since = looks_since_.value();
  if (world_.now() < own.shunned_until || own.hold_ups.has_one_since(since)) {
    return true;
  }
  if (own.hold_ups.has_one_since(Instant::min()) && world_.now() < since + watch_length) {
    return false;
  }
  handover_ = {leader, node->index, own.status.value().id};
  return true;
}

/// These calls stay on the host, so none of them is lost.
void NearestMember::give_way(Instant now) {
  handover_.reset();
  const auto own = std::ranges::find(nodes_, host_, &Node::host);
  if (own == nodes_.end() || now < next_giving_way_) {
    return;
  }
  next_giving_way_ = now + giving_way_interval;
  gateway_.call(own->index, "/v3/maintenance/status", Gateway::Json::object(), call_limit,
                [this, now, index = own->index](const std::optional<Gateway::Json>& reply) {
                  const std::optional<std::string> leader = reply ? text_at(*reply, "/leader") : std::nullopt;
                  if (leader && leader == text_at(*reply, "/header/member_id")) {
                    if (++ways_given_ % handovers_in_a_row == 0) {
                      next_giving_way_ = now + rest_from_giving_way;
                    }
                    hand_over_from(index, *leader);
                  }
                });
}

/// The others take turns, since one may be down.
void NearestMember::hand_over_from(uint32_t own, const std::string& own_id) {
  const auto choose_from = [this, own, own_id](const std::optional<Gateway::Json>& reply) {
    std::vector<std::string> others;
    for (const Gateway::Json& member :
         reply ? reply->value("members", Gateway::Json::array()) : Gateway::Json::array()) {
      if (const auto id = text_at(member, "/ID"); id && id != own_id && !flag_at(member, "/isLearner")) {
        others.push_back(*id);
      }
    }
    if (!others.empty()) {
      gateway_.call(own, "/v3/maintenance/transfer-leadership",
                    {{"targetID", others[ways_given_ % others.size()]}}, call_limit,
                    [](const auto& /*reply*/) {});
    }
  };
  gateway_.call(own, "/v3/cluster/member/list", Gateway::Json::object(), call_limit, choose_from);
}

void NearestMember::before_write(std::function<void()> write) {
  const std::optional<Handover> handover = std::exchange(handover_, std::nullopt);
  if (!handover) {
    write();
    return;
  }
  // The reply is empty, and so looks like a failure. The next write shows whether the member works.
  gateway_.call(handover->from, "/v3/maintenance/transfer-leadership", {{"targetID", handover->id}},
                call_limit, [this, to = handover->to, write = std::move(write)](const auto& /*reply*/) {
                  on_found_(to);
                  write();
                });
}

}  // namespace pluck
