#pragma once

#include <optional>
#include <string>

#include "core/result.h"
#include "core/silence.h"
#include "format/handover_messages.h"
#include "format/trigger_messages.h"
#include "net/world.h"

namespace pluck {

/// Asks the leader to hand over, and watches who leads next. It asks only the first leader that it finds, so
/// it moves the lead once at most. While a trigger node is silent, it also asks through the others' relays.
class HandoverRequest final : public Machine {
 public:
  struct Outcome {
    const Node* from = nullptr;
    const Node* to = nullptr;  ///< The same, if the wanted node led already.
    Epoch epoch;
    bool was_handed = false;  ///< Otherwise `to` led already, or has won a takeover.
  };

  /// `successor` is the index of a trigger node, or nothing for the best standby.
  HandoverRequest(World& world, const Config& config, std::optional<uint32_t> successor);

  /// It comes within a quarter of a minute.
  const std::optional<Result<Outcome>>& result() const { return result_; }

  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  struct Term {
    const Node* node = nullptr;
    Epoch epoch;
  };

  void hear(const Node& node, const TriggerStatus& status);
  void hear(const Node& node, HandoverState state);
  void hear_on_detour(Peer line, HandoverState state);
  void ask_on_detours();
  Result<Outcome> outcome(Term next, bool was_handed) const;
  Result<Outcome> give_up() const;

  World& world_;
  std::span<const Node> nodes_;
  std::optional<uint32_t> successor_;
  Instant since_;  ///< When the leader was found, or else the start.
  Instant next_round_;
  std::optional<Term> leader_;
  std::optional<Term> next_;  ///< A later leader, which is asked how it came to lead.
  std::vector<Silence> silences_ = std::vector<Silence>(nodes_.size());
  Epoch latest_epoch_;
  std::optional<std::string> hindrance_;
  std::optional<Result<Outcome>> result_;
};

/// The same as a blocking call.
Result<HandoverRequest::Outcome> hand_over(const Config& config, std::optional<uint32_t> successor);

}  // namespace pluck
