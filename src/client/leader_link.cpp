#include "client/leader_link.h"

namespace pluck {
namespace {

/// Asking the other nodes costs a healthy session nothing, so this can be short.
constexpr Duration suspect_after = 3 * session_heartbeat;
constexpr Duration ask_every = 40ms;
/// Just after a leader was last heard, when another may be about to take over.
constexpr Duration ask_soonest = 5ms;
/// By then a dead leader has been replaced.
constexpr Duration unreachable_after = 700ms;
constexpr Duration least_patience = 2s;
constexpr Duration most_patience = 16s;

}  // namespace

LeaderLink::LeaderLink(World& world, const Config& config, bool wants_busy_state)
    : world_(world),
      nodes_(config.nodes_of(Role::trigger)),
      candidates_(nodes_.size(), Candidate{.patience = least_patience}),
      hello_{.client = world.random(), .wants_busy_state = wants_busy_state} {
  for (const Node& node : nodes_) {
    world_.dial(node.id);
  }
}

bool LeaderLink::is_alive() const {
  return leader_ && world_.now() < heard_at_ + suspect_after;
}

/// Two Hellos may reach one leader by different ways. It keeps the later, whichever Welcome comes first.
bool LeaderLink::on_welcome(Peer peer, const Welcome& welcome) {
  const std::pair session(welcome.epoch, candidate(peer).attempt);
  if (leader_ && (peer == leader_ || session < session_)) {
    drop(peer);
    return false;
  }
  end_session();
  leader_ = peer;
  session_ = session;
  commands_ = welcome.commands;
  heard_at_ = world_.now();
  candidate(peer).close_at.reset();
  for (Candidate& node : candidates_) {
    node.silence.heard();
  }
  return true;
}

void LeaderLink::on_not_leader(Peer peer) {
  if (peer == leader_) {
    drop(peer);
    return;
  }
  const Duration pause = std::clamp((world_.now() - heard_at_) / 4, ask_soonest, ask_every);
  candidate(peer) = {.ask_at = world_.now() + pause, .patience = least_patience};
  ask_for_detour(peer);
}

void LeaderLink::ask_for_detour(Peer standby) {
  Detour detour;
  for (const Node& node : nodes_) {
    if (candidates_[node.index].silence.has_lasted(unreachable_after, world_.now())) {
      detour.unreachable.push_back(node.index);
    }
  }
  if (!detour.unreachable.empty() && !is_alive()) {
    world_.send(standby, detour);
  }
}

void LeaderLink::on_heard(Peer peer) {
  heard_at_ = world_.now();
  candidate(peer) = {.patience = least_patience};
}

void LeaderLink::on_close(Peer peer) {
  candidate(peer).close_at.reset();
  if (peer == leader_) {
    leader_.reset();
  }
}

void LeaderLink::end_session() {
  if (leader_) {
    drop(*leader_);
  }
}

Instant LeaderLink::step() {
  if (is_alive()) {
    return heard_at_ + suspect_after;
  }
  Instant next = never;
  for (const Node& node : nodes_) {
    candidates_[node.index].silence.expect_answer(world_.now());
    if (world_.is_open(peer_of(node))) {
      next = std::min(next, press(peer_of(node)));
    }
  }
  return next;
}

/// A silent leader's time runs from when the silence is noticed, so that a pause of this process is not held
/// against it.
Instant LeaderLink::press(Peer peer) {
  const Instant now = world_.now();
  Candidate& node = candidate(peer);
  if (!node.close_at && now >= node.ask_at) {
    node.close_at = now + node.patience;
    if (peer != leader_) {
      node.attempt = ++hello_.attempt;
      world_.send(peer, hello_);
    }
  } else if (node.close_at && now >= *node.close_at) {
    node.patience = std::min(2 * node.patience, most_patience);
    drop(peer);
  }
  return node.close_at.value_or(node.ask_at);
}

void LeaderLink::drop(Peer peer) {
  world_.close(peer);
  candidate(peer).close_at = never;
  candidate(peer).ask_at = world_.now() + ask_every;
  if (peer == leader_) {
    leader_.reset();
  }
}

}  // namespace pluck
