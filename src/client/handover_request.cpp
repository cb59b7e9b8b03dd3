#include "client/handover_request.h"

#include "client/lockout.h"
#include "net/socket_world.h"

namespace pluck {
namespace {

constexpr Duration round_interval = 40ms;
/// For a takeover to end, and then for the standby to get ready. One that has just led must read the log.
constexpr Duration patience = 5s;
/// After the last request: for its offer to lapse, or else for any node to take over.
constexpr Duration time_to_settle = offer_lifetime + 1s;
constexpr Duration unreachable_after = 700ms;
/// A standby no longer answers for itself on a line that it relays.
constexpr uint32_t detour_line = 1;

class Runner final : public Machine {
 public:
  Runner(SocketWorld& world, const Config& config, HandoverRequest& request)
      : world_(world), config_(config), request_(request) {}

  bool on_message(Peer peer, const Message& message) override { return request_.on_message(peer, message); }
  Instant step() override {
    const Instant due = request_.step();
    if (request_.result() || lockout(world_, config_)) {
      world_.stop();
    }
    return due;
  }

 private:
  SocketWorld& world_;
  const Config& config_;
  HandoverRequest& request_;
};

}  // namespace

HandoverRequest::HandoverRequest(World& world, const Config& config, std::optional<uint32_t> successor)
    : world_(world), nodes_(config.nodes_of(Role::trigger)), successor_(successor), since_(world.now()) {
  for (const Node& node : nodes_) {
    world_.dial(node.id);
  }
}

bool HandoverRequest::on_message(Peer peer, const Message& message) {
  const Node& node = nodes_[index_of(peer_of(dialled_node(peer)), nodes_).value()];
  if (peer != peer_of(node)) {
    return result_ || dispatch<HandoverState>(
                          message, [&](HandoverState state) { hear_on_detour(peer, std::move(state)); });
  }
  silences_[node.index].heard();
  return result_ ||
         dispatch<TriggerStatus, HandoverState>(message, [&](auto body) { hear(node, std::move(body)); });
}

void HandoverRequest::hear(const Node& node, const TriggerStatus& status) {
  latest_epoch_ = std::max(latest_epoch_, status.epoch);
  if (!status.leading || status.epoch < latest_epoch_) {
    return;
  }
  if (!leader_) {
    leader_ = {&node, status.epoch};
    since_ = next_round_ = world_.now();
  }
  const bool is_later = status.epoch > leader_->epoch;
  if (is_later) {
    next_ = {&node, status.epoch};
    world_.send(peer_of(node), AskHandover{leader_->epoch, successor_});
  } else if (node.index == successor_) {
    result_ = outcome({&node, status.epoch}, false);
  }
}

void HandoverRequest::hear(const Node& node, HandoverState state) {
  if (next_ && next_->node == &node) {
    result_ = outcome(*next_, state.was_handed);
  } else {
    hindrance_ = std::move(state.hindrance);
  }
}

void HandoverRequest::hear_on_detour(Peer line, HandoverState state) {
  if (!state.from || *state.from >= nodes_.size() || nodes_[*state.from].id == dialled_node(line)) {
    return;
  }
  const Node& node = nodes_[*state.from];
  if (!state.leads_in) {
    world_.close(line);  // A new one is joined to the next leader.
  } else if (leader_ && *state.leads_in > leader_->epoch) {
    result_ = outcome({&node, *state.leads_in}, state.was_handed);
  } else if (leader_) {
    hindrance_ = std::move(state.hindrance);
  } else {
    hear(node, TriggerStatus{.leading = true, .epoch = *state.leads_in});
  }
}

void HandoverRequest::ask_on_detours() {
  Detour detour;
  for (const Node& node : nodes_) {
    if (silences_[node.index].has_lasted(unreachable_after, world_.now())) {
      detour.unreachable.push_back(node.index);
    }
  }
  const bool lets_offer_lapse =
      leader_ && latest_epoch_ == leader_->epoch && world_.now() >= since_ + patience;
  if (detour.unreachable.empty() || lets_offer_lapse) {
    return;
  }
  for (const Node& node : nodes_) {
    if (std::ranges::count(detour.unreachable, node.index) == 0) {
      const Peer line = peer_of(node.id, detour_line);
      world_.dial_once(line);
      world_.send(line, detour);
      // With no epoch, it only asks who leads.
      world_.send(line, AskHandover{leader_ ? leader_->epoch : Epoch{}, successor_});
    }
  }
}

Result<HandoverRequest::Outcome> HandoverRequest::outcome(Term next, bool was_handed) const {
  const Node* const from = leader_.value().node;
  if (successor_ ? next.node->index != *successor_ : next.node == from) {
    return failure("{} has taken over instead; see `pluck status`", next.node->name);
  }
  return Outcome{from, next.node, next.epoch, was_handed};
}

Result<HandoverRequest::Outcome> HandoverRequest::give_up() const {
  if (std::ranges::none_of(nodes_, [this](const Node& node) { return world_.is_open(peer_of(node)); })) {
    return failure("no trigger node answers; is the cluster up? `pluck up` starts it");
  }
  if (!leader_ || latest_epoch_ > leader_->epoch || !hindrance_) {
    return failure("no leader answers; `pluck status` says what the cluster waits for");
  }
  return failure("{} has not handed over: {}", leader_->node->name, *hindrance_);
}

Instant HandoverRequest::step() {
  const Instant now = world_.now();
  if (!result_ && now >= since_ + patience + (leader_ ? time_to_settle : 0s)) {
    result_ = give_up();
  }
  if (result_ || now < next_round_) {
    return result_ ? never : next_round_;
  }
  next_round_ = now + round_interval;
  for (const Node& node : nodes_) {
    world_.send(peer_of(node), AskStatus{});
    silences_[node.index].expect_answer(now);
  }
  ask_on_detours();
  if (leader_ && now < since_ + patience) {
    world_.send(peer_of(*leader_->node), AskHandover{leader_->epoch, successor_});
  }
  return next_round_;
}

Result<HandoverRequest::Outcome> hand_over(const Config& config, std::optional<uint32_t> successor) {
  const Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
  PLUCK_TRY(world);
  HandoverRequest request(**world, config, successor);
  Runner runner(**world, config, request);
  (*world)->run(runner);
  return request.result() ? *request.result() : tl::unexpected(lockout(**world, config).value());
}

}  // namespace pluck
