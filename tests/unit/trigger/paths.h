#pragma once

#include <vector>

#include "format/echo_message.h"
#include "net/world.h"

namespace pluck {

/// Keeps the probes and echoes until they are answered.
class Paths final : public World {
 public:
  Instant now() const override { return time; }
  DetectorTime clock() const override { return {}; }
  uint64_t random() override { return 1; }
  void keep_open(Peer /*dialled*/) override {}
  bool is_open(Peer /*peer*/) const override { return true; }
  void close(Peer /*peer*/) override {}
  void transmit(Peer peer, MessageKind kind, Bytes /*body*/, std::span<const Bytes> /*payload*/) override {
    (kind == Echo::kind ? echoed : probed).push_back(peer);
  }
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }

  Instant time{1h};
  std::vector<Peer> probed;
  std::vector<Peer> echoed;
};

}  // namespace pluck
