#include "trigger/handover/colleagues.h"

#include "trigger/standby/relay.h"

namespace pluck {
namespace {

constexpr Duration probe_interval = 20ms;
constexpr Duration patience = 500ms;

}  // namespace

Colleagues::Colleagues(World& world, const Config& config, const Node& self) : world_(world) {
  for (const Node& node : config.nodes_of(Role::trigger)) {
    if (node.id != self.id) {
      lines_.push_back({peer_of(node.id, Relay::most_clients), colleagues_.size()});
      colleagues_.push_back({&node});
      world_.keep_open(lines_.back().peer);
    }
  }
}

std::optional<std::string> Colleagues::obstacle_of(const Colleague& colleague) const {
  if (colleague.asked_at < world_.now() - patience) {
    return fmt::format("{} does not answer the leader", colleague.node->name);
  }
  if (colleague.fitness.obstacle) {
    return fmt::format("{} is not ready ({})", colleague.node->name, *colleague.fitness.obstacle);
  }
  return std::nullopt;
}

bool Colleagues::owns(Peer peer) const {
  return std::ranges::count(lines_, peer, &Line::peer) > 0;
}

void Colleagues::on_close(Peer peer) {
  std::ranges::find(lines_, peer, &Line::peer)->asked_at.reset();
}

bool Colleagues::on_message(Peer peer, const Message& message) {
  Line& line = *std::ranges::find(lines_, peer, &Line::peer);
  const std::optional<Instant> asked_at = std::exchange(line.asked_at, std::nullopt);
  return asked_at && dispatch<Fitness>(message, [&](Fitness fitness) {
           colleagues_[line.colleague].fitness = std::move(fitness);
           colleagues_[line.colleague].asked_at = *asked_at;
         });
}

Instant Colleagues::step(absl::FunctionRef<Probe(const Node&)> probe_for) {
  const Instant now = world_.now();
  if (now >= next_round_) {
    next_round_ = now + probe_interval;
    for (Line& line : lines_) {
      if (!line.asked_at && world_.is_open(line.peer) && world_.version_of(line.peer) >= handover_version) {
        line.asked_at = now;
        world_.send(line.peer, probe_for(*colleagues_[line.colleague].node));
      }
    }
  }
  return next_round_;
}

}  // namespace pluck
