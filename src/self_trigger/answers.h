#pragma once

#include "client/session.h"

namespace pluck {

inline std::string cause_of(const DecisionEvent& event) {
  const std::string_view name =
      event.kind == DecisionEvent::Kind::refused ? name_of(event.reason) : "unknown";
  return event.detail.empty() ? std::string(name) : fmt::format("{} ({})", name, event.detail);
}

bool is_refused_as(const DecisionEvent& event, std::same_as<RefusalReason> auto... reasons) {
  return event.kind == DecisionEvent::Kind::refused && ((event.reason == reasons) || ...);
}

inline bool is_taken(const DecisionEvent& event) {
  return event.kind == DecisionEvent::Kind::accepted || event.kind == DecisionEvent::Kind::saved;
}

}  // namespace pluck
