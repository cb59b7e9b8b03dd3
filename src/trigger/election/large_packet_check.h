#pragma once

#include <optional>

#include "net/world.h"

namespace pluck {

/// Finds out whether packets of full size get to another trigger node and back. Probes, heartbeats and swaps
/// in etcd are all small, so they pass a port with a wrong MTU, where a client's batch of decisions sticks.
///
/// It sends Echoes over a connection of their own. Silence alone shows nothing: an Echo counts as dropped
/// only if a probe that left well after it has been answered. The next one takes a new connection, since the
/// old one may be stuck behind a cut that is over. One that has come back in small packets counts as dropped
/// too, since those are a poor way for a leader to work.
class LargePacketCheck {
 public:
  LargePacketCheck(World& world, Peer line);

  Peer line() const { return line_; }
  bool fails() const;
  /// Neither holds while the other node is silent.
  bool passes() const { return is_heard_ && !fails(); }

  void on_close() { sent_at_.reset(); }
  bool on_message(const Message& message);
  /// `probed_at` is when the latest probe left that the other node has answered.
  void step(Instant probed_at);

 private:
  World* world_;
  Peer line_;
  std::optional<Instant> sent_at_;
  Instant next_echo_;
  bool is_heard_ = false;
  uint32_t dropped_ = 0;  ///< In a row.
};

}  // namespace pluck
