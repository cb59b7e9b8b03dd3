#pragma once

#include <memory>

#include "logbook/logbook.h"
#include "net/world.h"

namespace pluck {

class LogbookFile;

/// The monitor and trigger nodes.
std::vector<const Node*> logbook_keepers(const Config& config);

/// A node's Machine, which also keeps a copy of the logbook and trades entries with whoever asks.
class LogbookKeeper final : public Machine {
 public:
  LogbookKeeper(World& world, const Config& config, const Node& self);
  ~LogbookKeeper() override;

  /// Call it before the world runs.
  LogbookKeeper& beside(Machine& node);
  /// What the node merges into it is saved after its step.
  Logbook& book() { return book_; }
  /// Until when the node last ran, to within a second.
  std::optional<DetectorTime> last_ran() const;

  void on_open(Peer peer) override { node_->on_open(peer); }
  void on_close(Peer peer) override { node_->on_close(peer); }
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  World& world_;
  Machine* node_ = nullptr;
  Logbook book_;
  std::unique_ptr<LogbookFile> file_;
};

}  // namespace pluck
