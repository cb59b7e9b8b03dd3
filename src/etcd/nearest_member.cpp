#include "etcd/nearest_member.h"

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

}  // namespace

NearestMember::NearestMember(Gateway& gateway, const Config& config, std::string host, Found on_found)
    : gateway_(gateway),
      nodes_(config.nodes_of(Role::etcd)),
      host_(std::move(host)),
      on_found_(std::move(on_found)) {}

void NearestMember::note_write() {
  if (++writes_ % writes_between_looks != writes_before_first_look || awaited_ > 0) {
    return;
  }
  statuses_.assign(nodes_.size(), std::nullopt);
  awaited_ = nodes_.size();
  for (const Node& node : nodes_) {
    gateway_.call(node.index, "/v3/maintenance/status", Gateway::Json::object(), call_limit,
                  [this, index = node.index](const std::optional<Gateway::Json>& reply) {
                    if (reply && has(*reply, "/leader")) {
                      statuses_[index] = {text_at(*reply, "/header/member_id").value_or(""),
                                          text_at(*reply, "/leader").value_or(""),
                                          flag_at(*reply, "/isLearner")};
                    }
                    if (--awaited_ == 0) {
                      choose();
                    }
                  });
  }
}

/// A cluster that is short of a member, or disagrees, is left alone.
void NearestMember::choose() {
  const auto agrees = [this](const std::optional<Status>& status) {
    return status && !status->is_learner && status->leader == statuses_.front()->leader;
  };
  if (!std::ranges::all_of(statuses_, agrees)) {
    return;
  }
  const auto leader = std::ranges::find_if(nodes_, [this](const Node& node) {
    return statuses_[node.index]->id == statuses_[node.index]->leader;
  });
  if (leader == nodes_.end()) {
    return;
  }
  on_found_(leader->index);
  if (const auto own = std::ranges::find(nodes_, host_, &Node::host);
      own != nodes_.end() && leader->host != host_) {
    handover_ = {leader->index, own->index, statuses_[own->index]->id};
  }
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
