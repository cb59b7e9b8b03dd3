#pragma once

#include <optional>

#include "format/salvage.h"
#include "support/sim_world.h"

namespace pluck::sim {

/// Asks the trigger nodes how they are, and gives them an operator's word, as `pluck salvage` does.
class SalvageCommand final : public Machine {
 public:
  SalvageCommand(SimNetwork& network, const Config& config);
  ~SalvageCommand() override { world_.crash(); }

  /// Forgets the answers so far. With `consents` it agrees to whichever plan it is shown.
  void ask(SalvageChoice choice = {}, bool consents = false);

  bool one_leads() const { return one_leads_; }
  const std::optional<UnknownEnd>& doubt() const { return doubt_; }
  /// The leader's, if there is one.
  const std::optional<SalvagePlan>& plan() const { return plan_; }

  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  SimWorld& world_;
  const Config& config_;
  Instant next_round_{};
  AskSalvage question_;
  bool consents_ = false;
  bool one_leads_ = false;
  bool hears_ = false;  ///< Not before it has asked anew.
  std::optional<UnknownEnd> doubt_;
  std::optional<SalvagePlan> plan_;
};

}  // namespace pluck::sim
