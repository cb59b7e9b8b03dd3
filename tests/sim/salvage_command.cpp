#include "sim/salvage_command.h"

namespace pluck::sim {

SalvageCommand::SalvageCommand(SimNetwork& network, const Config& config)
    : world_(network.start(network.add_client("salvage"))), config_(config) {
  world_.run(*this);
}

void SalvageCommand::ask(SalvageChoice choice, bool consents) {
  question_ = {choice};
  consents_ = consents;
  one_leads_ = hears_ = false;
  doubt_.reset();
  plan_.reset();
}

bool SalvageCommand::on_message(Peer /*peer*/, const Message& message) {
  return !hears_ || dispatch<TriggerStatus, SalvageState>(message, [&]<class Answer>(const Answer& answer) {
    if constexpr (std::same_as<Answer, TriggerStatus>) {
      one_leads_ = one_leads_ || answer.leading;
      doubt_ = answer.unknown_end ? answer.unknown_end : doubt_;
    } else if (answer.plan && (answer.leading || !one_leads_)) {
      plan_ = answer.plan;
    }
  });
}

Instant SalvageCommand::step() {
  if (world_.now() < next_round_) {
    return next_round_;
  }
  next_round_ = world_.now() + 100ms;
  hears_ = true;
  question_.consent = consents_ && plan_ ? std::optional(plan_->digest) : std::nullopt;
  for (const Node& node : config_.nodes_of(Role::trigger)) {
    world_.dial(node.id);
    world_.send(peer_of(node), AskStatus{});
    world_.send(peer_of(node), question_);
  }
  return next_round_;
}

}  // namespace pluck::sim
