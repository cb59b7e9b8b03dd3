#pragma once

#include <optional>

#include "client/handover_request.h"
#include "support/sim_world.h"

namespace pluck::sim {

/// An operator's `pluck handover`.
class HandoverCommand {
 public:
  HandoverCommand(SimNetwork& network, const Config& config)
      : network_(network), config_(config), world_(&network.start(network.add_client("handover"))) {}
  ~HandoverCommand() { world_->crash(); }
  HandoverCommand(const HandoverCommand&) = delete;
  HandoverCommand& operator=(const HandoverCommand&) = delete;

  /// Kills the last one.
  void start(std::optional<uint32_t> successor) {
    world_->crash();
    world_ = &network_.start(world_->self());
    world_->run(request_.emplace(*world_, config_, successor));
  }
  const auto& result() const { return request_.value().result(); }

 private:
  SimNetwork& network_;
  const Config& config_;
  SimWorld* world_;
  std::optional<HandoverRequest> request_;
};

}  // namespace pluck::sim
