// The line between logic and I/O.
//
// Each role is a Machine, which learns of time and of other nodes only through a World. SocketWorld runs one
// machine on real sockets, and the simulator runs a whole cluster of them in one thread.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "core/config.h"
#include "core/uptime.h"
#include "format/message.h"
#include "net/tcp_counters.h"

namespace pluck {

/// The other end of a connection. One that this machine dials is always peer_of(node, line). Each one that it
/// accepts gets a new, higher number.
using Peer = Ordinal<struct PeerTag, uint64_t>;
inline constexpr Peer first_accepted_peer{uint64_t{1} << 32};

/// A machine may keep several connections, or lines, to one node, so that the messages on one delay no
/// others.
inline constexpr uint32_t most_lines = 256;
inline constexpr uint64_t peers_per_line = first_accepted_peer.value / most_lines;
constexpr Peer peer_of(NodeId node, uint32_t line = 0) {
  return Peer{line * peers_per_line + node.value};
}
inline Peer peer_of(const Node& node) {
  return peer_of(node.id);
}
constexpr NodeId dialled_node(Peer peer) {
  return NodeId{static_cast<uint32_t>(peer.value % peers_per_line)};
}

/// The place in `nodes`, which are all of one role, of the node that was dialled as `peer`.
inline std::optional<uint32_t> index_of(Peer peer, std::span<const Node> nodes) {
  if (nodes.empty() || peer < peer_of(nodes.front()) || peer > peer_of(nodes.back())) {
    return std::nullopt;
  }
  return static_cast<uint32_t>(peer - peer_of(nodes.front()));
}

/// Advice on where to run offloaded work.
enum class Worker : uint8_t {
  none,  ///< It is not worth the waking of a thread.
  any,
  same  ///< It goes on with the data of the last such work, which that thread's cache still has.
};

class Machine;
class World;

/// A further World of a process, with a thread of its own. It has its parent's clocks, dials connections of
/// its own, and accepts none. The two machines share nothing that changes, and talk through two queues.
///
/// Only the parent's thread may call it, but for post_back() and give_back(). It must not outlive the parent.
class Branch {
 public:
  using Work = absl::AnyInvocable<void()>;

  /// Stops, and closes the branch's connections.
  virtual ~Branch() = default;

  /// It belongs to the branch's thread from start() until stop(), and otherwise to the parent's.
  virtual World& world() = 0;
  virtual void start(Machine& machine) = 0;
  /// Waits for the event in hand. No work runs afterwards, in either direction, and the machine may go.
  virtual void stop() = 0;

  /// Runs `work` on the branch's thread, after all that was posted before, and then Machine::step.
  virtual void post(Work work) = 0;
  /// The same from the branch to the parent.
  virtual void post_back(Work work) = 0;

  /// Takes over a connection that the parent has accepted, with all that is unread and unsent. The branch's
  /// machine gets on_open before any later work, and the parent's hears no more of it. False if it is not
  /// open. Not for calls from Machine::on_message.
  virtual bool adopt(Peer accepted) = 0;
  /// The reverse, on the branch's thread. The parent's machine gets on_open, if the connection was open, and
  /// `then` runs as after post_back(), before anything is read from it.
  virtual void give_back(Peer adopted, Work then) = 0;
};

/// No call to a World calls back into its machine before it returns.
class World {
 public:
  virtual ~World() = default;

  virtual Instant now() const = 0;
  /// Detector time by the host's clock, which may be wrong and may jump. Measure waits and lengths by now().
  virtual DetectorTime clock() const = 0;
  virtual Uptime uptime() const { return {}; }
  virtual uint64_t random() = 0;

  /// Keeps the connection open from now on, dialling again whenever it closes. May be repeated.
  virtual void keep_open(Peer dialled) = 0;
  void dial(NodeId node) { keep_open(peer_of(node)); }
  /// Makes one attempt, unless the connection is open or being dialled. Only its success is reported.
  virtual void dial_once(Peer /*dialled*/) {}
  virtual bool is_open(Peer peer) const = 0;
  /// Drops what is unsent, and delivers nothing more from this connection. Machine::on_close follows.
  virtual void close(Peer peer) = 0;

  /// Messages arrive whole and in order, until the connection closes. If it is not open they are dropped. A
  /// peer that lets too much queue up is closed.
  virtual void transmit(Peer peer, MessageKind kind, Bytes body, std::span<const Bytes> payload) = 0;
  /// The version that the two ends have agreed to speak.
  virtual FormatVersion version_of(Peer /*peer*/) const { return newest_version; }
  /// Bytes passed to transmit() that the connection has not taken yet.
  virtual size_t queued_bytes(Peer peer) const = 0;
  /// Nothing if the connection crosses no network. It costs a system call.
  virtual std::optional<TcpCounters> counters(Peer /*peer*/) const { return std::nullopt; }
  /// Bounds the bytes that the peer may have on their way here.
  virtual void limit_window(Peer /*peer*/, uint64_t /*bytes*/) {}

  /// Advice to stop reading from the peer whose message is in hand, so that it has to keep what it wants to
  /// send. Some more messages may still come.
  virtual void pause_reading(Peer /*peer*/) {}
  /// For all peers.
  virtual void resume_reading() {}

  /// Runs `work` on any thread, perhaps at once, and then Machine::step. It must own all that it touches, but
  /// for the Config.
  virtual void offload(Worker /*worker*/, const std::function<void()>& work) { work(); }
  /// Null if no thread is to be had. The caller then does that work itself. `name` has 15 bytes at most.
  virtual std::unique_ptr<Branch> branch(const std::string& /*name*/) { return nullptr; }

  template <class Body>
  void send(Peer peer, const Body& body, std::span<const Bytes> payload = {}) {
    transmit(peer, Body::kind, encode(body, version_of(peer)), payload);
  }
};

/// All calls come on one thread, and none may block.
class Machine {
 public:
  virtual ~Machine() = default;

  /// A connection, dialled or accepted, is ready.
  virtual void on_open(Peer /*peer*/) {}
  virtual void on_close(Peer /*peer*/) {}
  /// Returning false says that the message makes no sense here, and closes its connection.
  virtual bool on_message(Peer peer, const Message& message) = 0;

  /// Does what is due, and says when to be called again at the latest. It is also called at the start, and
  /// after each batch of events and callbacks, so this is the place to send what has been gathered.
  virtual Instant step() = 0;
};

}  // namespace pluck
