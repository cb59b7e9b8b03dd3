#include "trigger/shard/claims/readout_routes.h"

#include <spdlog/spdlog.h>

#include "format/echo_message.h"

namespace pluck {
namespace {

/// How long one route gets to answer before the next is tried as well.
constexpr Duration patience = 250ms;

}  // namespace

ReadoutRoutes::ReadoutRoutes(World& world, const Config& config, const BuilderWatch& builders,
                             ClaimBook& claims)
    : world_(world),
      builders_(builders),
      claims_(claims),
      nodes_(config.nodes_of(Role::readout)),
      routes_(nodes_.size()),
      passes_(config) {
  for (const Node& node : nodes_) {
    routes_[node.index].builder = node.index;  // So that a wide cut does not load one builder.
  }
}

Keep ReadoutRoutes::next_keep(uint32_t readout) {
  Keep keep = claims_.next_keep(readout);
  keep.lead = routes_[readout].lead;
  keep.recorded = recorded_;
  keep.recorded.times.remove({recorded_ends_[readout], end_of_time});
  passes_.complete(readout, keep);
  if (routes_[readout].answered == 0) {
    const auto rival = rivals_.find(readout);
    keep.overrules = rival != rivals_.end() && rival->second.is_overruled ? rival->second.rank : KeepRank{};
  }
  return keep;
}

/// One of this leader's own Keeps may have overtaken another.
void ReadoutRoutes::note_rival(uint32_t readout, const Kept& kept) {
  const KeepRank rank = kept.outranked_by.value();
  if (rank <= KeepRank{kept.epoch, routes_[readout].asked}) {
    return;
  }
  if (rivals_[readout].rank != rank) {
    rivals_[readout] = {rank};
  }
  if (!rivals_[readout].is_overruled && asked_about_.empty()) {
    asked_about_ = rivals_;
    has_rank_question_ = true;
  }
}

void ReadoutRoutes::on_rank_answer(bool is_confirmed) {
  for (const auto& [readout, rival] : std::exchange(asked_about_, {})) {
    if (is_confirmed) {
      rivals_[readout] = {rival.rank, true};
    }
  }
}

bool ReadoutRoutes::send_keep(uint32_t readout) {
  Route& route = routes_[readout];
  const Instant now = world_.now();
  const Peer peer = peer_of(nodes_[readout]);
  route.unanswered_since = std::min(route.unanswered_since, now);
  // The node ignores a Keep that one from a builder has overtaken, and that builder may never pass on the
  // answer.
  const bool may_be_ignored = route.direct && route.direct->serial < route.asked &&
                              now - route.direct->asked_at >= 2 * patience && world_.queued_bytes(peer) == 0;
  if ((!route.direct || may_be_ignored) && world_.is_open(peer)) {
    const Keep keep = next_keep(readout);
    world_.send(peer, keep);
    route.direct = {keep.serial, now};
    route.asked = keep.serial;
    return true;
  }
  const bool wants_detour =
      now - route.unanswered_since >= patience || (route.detoured_since != never && !route.direct);
  return wants_detour && (!route.detour || now - route.detour->asked_at >= patience) &&
         send_via_builder(readout);
}

bool ReadoutRoutes::send_echo(uint32_t readout, const Bytes& payload) {
  const Peer peer = peer_of(nodes_[readout]);
  if (!world_.is_open(peer) || std::exchange(routes_[readout].awaits_echo, true)) {
    return false;
  }
  world_.send(peer, Echo{}, {&payload, 1});
  return true;
}

/// It keeps to a builder for as long as answers come through it.
bool ReadoutRoutes::send_via_builder(uint32_t readout) {
  Route& route = routes_[readout];
  const std::optional<uint32_t> builder =
      builders_.next_that_reaches(readout, route.builder + (route.detour ? 1 : 0));
  if (!builder) {
    return false;
  }
  const KeepVia via{readout, next_keep(readout)};
  world_.send(peer_of(builders_.nodes()[*builder]), via);
  route.builder = *builder;
  route.asked = via.keep.serial;
  route.detour = {via.keep.serial, world_.now()};
  return true;
}

std::optional<ReadoutRoutes::Answer> ReadoutRoutes::on_kept(uint32_t readout, const Kept& kept,
                                                            bool came_via_builder) {
  Route& route = routes_[readout];
  std::optional<Question>& question = came_via_builder ? route.detour : route.direct;
  Answer answer;
  if (question && question->serial == kept.serial) {
    answer.asked_at = std::exchange(question, std::nullopt)->asked_at;
  }
  if (kept.outranked_by) {
    note_rival(readout, kept);
    return std::nullopt;
  }
  if (kept.serial < route.answered || kept.serial > route.asked) {
    return std::nullopt;
  }
  route.answered = kept.serial;
  passes_.on_kept(readout, kept, world_.now());
  rivals_.erase(readout);
  route.unanswered_since = never;
  if (!came_via_builder) {
    route.detour.reset();
  } else if (route.direct && route.direct->serial < kept.serial && !route.awaits_echo) {
    // The node ignores a Keep that was overtaken, so this connection would wait for ever.
    world_.close(peer_of(nodes_[readout]));
  }
  const bool needs_detour = came_via_builder && !world_.is_open(peer_of(nodes_[readout]));
  route.detoured_since = needs_detour ? std::min(route.detoured_since, world_.now()) : never;
  const bool is_broken = route.detoured_since <= world_.now() - time_to_reconnect;
  if (std::exchange(route.is_path_broken, is_broken) != is_broken) {
    spdlog::warn("{} is reached {}", nodes_[readout].name,
                 is_broken ? "only through a builder" : "directly again");
  }
  return answer;
}

bool ReadoutRoutes::is_reached_by_detour(uint32_t readout) const {
  return routes_[readout].is_path_broken && routes_[readout].unanswered_since > world_.now() - 4 * patience;
}

}  // namespace pluck
