#include "trigger/election/succession.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace pluck {

HandoverState Succession::request(std::optional<uint32_t> successor) {
  const auto is_wanted = [=](const Colleague& one) { return !successor || one.node->index == successor; };
  if (const Colleague* const best = colleagues_.best(is_wanted); best != nullptr && !offer_) {
    spdlog::info("offering the lead to {} on an operator's word", best->node->name);
    offer_ = {best, world_.now(), std::nullopt, "an operator ran `pluck handover` or `pluck restart`"};
  }
  if (offer_) {
    return {named_ ? "the leader cannot commit"
                   : fmt::format("{} has not caught up with the log", offer_->to->node->name)};
  }
  std::vector<std::string> obstacles;
  for (const Colleague& colleague : colleagues_.all()) {
    if (is_wanted(colleague)) {
      obstacles.push_back(colleagues_.obstacle_of(colleague).value_or(""));
    }
  }
  return {fmt::to_string(fmt::join(obstacles, ", and "))};
}

Probe Succession::probe_for(const Node& colleague) const {
  const bool is_chosen = offer_ && offer_->to->node->id == colleague.id;
  return {.offers_lead = is_chosen,
          .audition = leads_since_ != never ? slowness_.audition() : 0,
          .yields = is_chosen ? offer_->yields : std::nullopt,
          .reason = is_chosen ? offer_->reason : ""};
}

void Succession::step(std::optional<Epoch> epoch, std::optional<std::string_view> hang) {
  const bool leads = epoch.has_value();
  const Instant now = world_.now();
  // A slow node may learn late that its last swap has succeeded.
  if (!leads && std::exchange(found_slow_at_, Instant::min()) > now - 3 * offer_lifetime) {
    slowness_.begin_rest(now - leads_since_);
  }
  leads_since_ = leads ? std::min(leads_since_, now) : never;
  if (offer_ && (!leads || now >= offer_->since + offer_lifetime || colleagues_.obstacle_of(*offer_->to))) {
    offer_.reset();
  }
  const auto any = [](const Colleague& /*one*/) { return true; };
  if (const Colleague* const best = leads && !offer_ && hang ? colleagues_.best(any) : nullptr) {
    offer_ = {best, now, std::nullopt, std::string(hang.value_or(""))};
    spdlog::warn("offering the lead to {}: {}", best->node->name, offer_->reason);
  }
  const auto challenges = [epoch](const Colleague& one) { return one.fitness.challenges == epoch; };
  if (const Colleague* const best = leads && !offer_ ? colleagues_.best(challenges) : nullptr) {
    offer_ = {best, now, std::nullopt, "it was cut off from nodes or clients that the other reaches"};
    spdlog::warn("offering the lead to {}: {}", best->node->name, offer_->reason);
  }
  if (const auto verdict = leads && !offer_ ? slowness_.judge() : std::nullopt) {
    spdlog::warn("offering the lead to {}: {}", verdict->quicker->node->name, verdict->cause);
    offer_ = {verdict->quicker, now, verdict->blames_network ? epoch : std::nullopt,
              fmt::format("it found itself slow ({})", verdict->cause)};
    found_slow_at_ = now;
  }
  const bool is_taken = offer_ && offer_->to->asked_at >= offer_->since && offer_->to->fitness.is_prepared;
  named_ = is_taken ? std::optional(offer_->to->node->index) : std::nullopt;
}

}  // namespace pluck
