#pragma once

#include <map>

#include "net/world.h"

namespace pluck {

/// Requests to storage nodes over one line, which is dialled when it is needed and hung up when it is idle.
///
/// Each request ends once, and never inside the call. It fails if its node cannot be reached, or has answered
/// nothing for `patience`. That doubles for a node each time it runs out, so a slow node gets through at
/// last.
class StorageCalls {
 public:
  StorageCalls(World& world, const Config& config, uint32_t line, Duration patience)
      : world_(world), nodes_(config.nodes_of(Role::storage)), line_(line), patience_(patience) {}

  /// It sets `body.request`. `done` gets the Reply, or nothing, and its payload.
  template <class Reply, class Body, class Done>
  void call(StorageId node, Body body, std::vector<Bytes> payload, Done done) {
    body.request = ++requests_;
    const auto send = [this, body, payload = std::move(payload)](Peer to) { world_.send(to, body, payload); };
    add(node, {send, [done = std::move(done)](const Message* message) mutable {
                 std::optional<Reply> reply;
                 if (message != nullptr) {
                   dispatch<Reply>(*message, [&](Reply got) { reply = std::move(got); });
                 }
                 done(reply, reply ? message->payload : Bytes{});
               }});
  }

  bool owns(Peer peer) const { return node_of(peer).has_value(); }
  bool on_message(Peer peer, const Message& message);
  void on_close(Peer peer);
  Instant step();

 private:
  struct Call {
    std::function<void(Peer)> send;  ///< Empty once it has been sent.
    std::function<void(const Message*)> done;
  };
  struct Line {
    std::map<uint64_t, Call> calls;
    Instant active_at;  ///< Its last answer, or the call that ended its idleness.
    Duration patience{};
    bool is_closing = false;
  };

  Peer peer(StorageId node) const { return peer_of(nodes_[node.value].id, line_); }
  std::optional<StorageId> node_of(Peer peer) const;
  void add(StorageId node, Call call);
  void tend(StorageId node, Line& line);
  void hang_up(StorageId node, Line& line);

  World& world_;
  std::span<const Node> nodes_;
  uint32_t line_;
  Duration patience_;
  std::map<StorageId, Line> lines_;
  uint64_t requests_ = 0;
};

}  // namespace pluck
