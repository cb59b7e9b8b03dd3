#pragma once

#include "blob/storage_calls.h"
#include "format/share_messages.h"

namespace pluck {

/// Asks other storage nodes for a dump's writer that does not reach them.
class ShareRelay {
 public:
  ShareRelay(World& world, const Config& config)
      : world_(world), nodes_(config.nodes_of(Role::storage).size()), calls_(world, config, line, 1s) {}

  StorageCalls& calls() { return calls_; }

  void pass_on(Peer writer, const AskShareVia& ask) {
    const auto pass_back = [this, writer, request = ask.request](const std::optional<ShareHeld>& held,
                                                                 const Bytes& /*payload*/) {
      world_.send(writer, ShareHeldVia{request, held});
    };
    if (ask.node.value < nodes_) {
      calls_.call<ShareHeld>(ask.node, AskShare{0, ask.series, ask.readout}, {}, pass_back);
    } else {
      pass_back(std::nullopt, {});
    }
  }

 private:
  /// Apart from those of repair and restitution.
  static constexpr uint32_t line = 2;

  World& world_;
  size_t nodes_;
  StorageCalls calls_;
};

}  // namespace pluck
