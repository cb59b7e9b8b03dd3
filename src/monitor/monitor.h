#pragma once

#include <optional>

#include "client/status.h"
#include "monitor/loss_watch.h"
#include "monitor/trends.h"
#include "net/socket_world.h"

namespace pluck {

/// Polls the cluster at a fixed pace and remembers the result. Pages and scrapers read that, so the cluster's
/// nodes do the same work however many people are watching.
class Monitor final : public Machine {
 public:
  Monitor(SocketWorld& world, const Config& config);

  /// Nothing until the first poll has ended.
  const std::optional<ClusterStatus>& status() const { return status_; }
  const Trends& trends() const { return trends_; }

  void on_open(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  SocketWorld& world_;
  Duration interval_;
  StatusPoll poll_;
  bool is_polling_ = false;
  Instant next_poll_;
  std::optional<ClusterStatus> status_;
  Trends trends_;
  LossWatch losses_;
};

}  // namespace pluck
