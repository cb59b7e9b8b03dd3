#include "trigger/handover/succession.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace pluck {

HandoverState Succession::request(std::optional<uint32_t> successor) {
  std::vector<std::string> obstacles;
  for (const Colleague& colleague : colleagues_.all()) {
    if (successor.value_or(colleague.node->index) != colleague.node->index) {
      continue;
    }
    if (std::optional<std::string> obstacle = colleagues_.obstacle_of(colleague)) {
      obstacles.push_back(std::move(*obstacle));
    } else if (!offer_) {
      offer_to(colleague, "an operator has asked for it");
    }
  }
  if (!offer_) {
    return {obstacles.empty() ? "that is no standby" : fmt::to_string(fmt::join(obstacles, ", and "))};
  }
  return {named_ ? "the leader cannot commit"
                 : fmt::format("{} has not caught up with the log", offer_->to->node->name)};
}

void Succession::offer_to(const Colleague& colleague, std::string_view reason) {
  spdlog::info("offering the lead to {}: {}", colleague.node->name, reason);
  offer_ = {&colleague, world_.now()};
}

Probe Succession::probe_for(const Node& colleague) const {
  return {.offers_lead = offer_ && offer_->to->node->id == colleague.id};
}

void Succession::step(bool leads) {
  if (offer_ &&
      (!leads || world_.now() >= offer_->since + offer_lifetime || colleagues_.obstacle_of(*offer_->to))) {
    offer_.reset();
  }
  const bool is_taken = offer_ && offer_->to->asked_at >= offer_->since && offer_->to->fitness.is_prepared;
  named_ = is_taken ? std::optional(offer_->to->node->index) : std::nullopt;
}

}  // namespace pluck
