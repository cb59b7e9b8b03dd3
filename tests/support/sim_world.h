// A simulated network that gives each Machine a World, with connections that behave like TCP.
//
//   SimLoop loop(seed);
//   SimNetwork network(loop, config);
//   SimWorld& world = network.start(node.id);  // or network.start(network.add_client())
//   auto machine = make_builder(world, config, node);
//   world.run(*machine);
//   loop.run_until([&] { return ...; });
//
// A connection never loses, repeats or reorders a message and then goes on. A lost packet shows as a delay,
// and a cut as a stall that ends when the cut heals or the sender gives up.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "net/world.h"
#include "support/sim_process.h"

namespace pluck {

struct SimConditions {
  Duration delay = 50us;
  Duration jitter = 100us;
  double loss = 0;                  ///< The chance that a message has to be sent again.
  Duration retransmission = 200ms;  ///< The most that this costs.
  double bytes_per_second = 1e9;    ///< For all that one process sends.
  /// If set, it takes the place of that: a host's processes share a port of this speed, each way, and what
  /// stays on a host needs neither the port nor the delay.
  std::optional<double> host_bytes_per_second;
  size_t socket_bytes = 256U << 10;
  size_t max_queued_bytes = 256U << 20;
  /// The most that work waits in the queues between a process's threads. Most waits far less.
  Duration queue_delay = 1ms;
  Duration keep_alive = 5s;
  Duration give_up = 10s;  ///< A connection that cannot deliver for this long closes at the sender.
};

class SimNetwork;

/// One life of a node or client. The network owns it, and keeps it after its death.
class SimWorld final : public World, public SimProcess {
 public:
  SimWorld(SimNetwork& network, SimLoop& loop, NodeId self, FormatVersion spoken)
      : SimProcess(loop), network_(network), self_(self), spoken_(spoken) {}
  /// For a Branch.
  explicit SimWorld(SimWorld* parent)
      : SimProcess(parent), network_(parent->network_), self_(parent->self_), spoken_(parent->spoken_) {}

  NodeId self() const { return self_; }
  /// Kills the process. Its host closes its connections.
  void crash();
  /// Kills it with its host. Peers learn nothing until they send or probe after its next start, or give up.
  void power_off();
  /// Those of its branches too.
  std::vector<std::pair<SimWorld*, Peer>> open_peers();

  Instant now() const override { return monotonic(); }
  DetectorTime clock() const override;
  uint64_t random() override { return loop().random().next(); }
  void keep_open(Peer peer) override;
  void dial_once(Peer peer) override;
  bool is_open(Peer peer) const override { return find_open(peer) != nullptr; }
  void close(Peer peer) override;
  void transmit(Peer peer, MessageKind kind, Bytes body, std::span<const Bytes> payload) override;
  FormatVersion version_of(Peer peer) const override;
  size_t queued_bytes(Peer peer) const override;
  /// Ignores the advice, so that light loads also meet work that is done later.
  void offload(Worker /*worker*/, const std::function<void()>& work) override {
    if (loop().random().chance(0.5)) {
      work();
    } else {
      post_after(loop().random().spread(10us, 1ms), work);
    }
  }
  std::unique_ptr<Branch> branch(const std::string& name) override;
  std::vector<SimWorld*> branches_named(std::string_view name) const;

 private:
  class Thread;
  struct Segment {
    enum class Kind : uint8_t { greeting, message, end } kind;
    Message message;
    Duration arrival{};
  };
  /// One end of a connection, with what it has sent that is still on its way.
  struct Socket {
    enum class State : uint8_t { greeting, open, closed };
    SimWorld* world = nullptr;
    Peer peer;
    Socket* other = nullptr;
    State state = State::greeting;
    std::deque<Segment> sent;
    std::deque<Segment> arrived;  ///< From the other end, and not yet read.
    size_t unread_bytes = 0;
    bool carrying = false;
    std::optional<size_t> put_off;  ///< While it moves between threads: how many segments wait for that.
  };

  Socket* find_open(Peer peer) const;
  void connect(Peer peer);
  void dial_again(Peer peer, Duration pause);
  void push(Socket& socket, Segment segment);
  void carry(Socket& socket);
  void receive(Socket& socket);
  static void shut(Socket& socket);
  void probe(Socket& socket, Duration since);

  SimNetwork& network_;
  NodeId self_;
  FormatVersion spoken_;  ///< The highest version that it offers.
  std::string name_;      ///< Of a branch.
  std::vector<SimWorld*> branches_;
  std::set<Peer> dialled_;  ///< Open, or being dialled.
  std::set<Peer> kept_open_;
  std::deque<Socket> all_sockets_;
  std::map<Peer, Socket*> sockets_;
  Peer next_accepted_ = first_accepted_peer;
};

class SimNetwork {
 public:
  /// `config` must outlive the network. Only its list of nodes and its format matter.
  SimNetwork(SimLoop& loop, const Config& config) : loop_(loop) {
    for (const Node& node : config.nodes) {
      places_.push_back({node.name, &hosts_[node.host], config.format.value_or(newest_version)});
    }
  }

  /// A place for a client, on a host of the same name. Its number, beyond the nodes', is for the calls below.
  NodeId add_client(const std::string& name = "client") {
    places_.push_back({name, &hosts_[name]});
    return NodeId{static_cast<uint32_t>(places_.size() - 1)};
  }
  /// Begins a new life of the node, whose last one is over.
  SimWorld& start(NodeId node) {
    Place& place = places_.at(node.value);
    PLUCK_CHECK(place.world == nullptr || !place.world->alive());
    place.world = &worlds_.emplace_back(*this, loop_, node, place.spoken);
    place.powered = true;
    return *place.world;
  }
  /// The highest version that the node or client offers, from its next life on.
  void set_spoken(NodeId node, FormatVersion version) { places_.at(node.value).spoken = version; }
  FormatVersion spoken(NodeId node) const { return places_.at(node.value).spoken; }
  /// The node's latest life.
  SimWorld& world(NodeId node) const { return *places_.at(node.value).world; }
  const std::string& name(NodeId node) const { return places_.at(node.value).name; }
  bool share_a_host(NodeId one, NodeId other) const {
    return places_.at(one.value).host == places_.at(other.value).host;
  }
  uint32_t size() const { return places_.size(); }

  /// Nothing gets from the one to the other until it is healed. The other way stays as it was.
  void cut(NodeId from, NodeId to) { cuts_.insert({from, to}); }
  void heal(NodeId from, NodeId to) { cuts_.erase({from, to}); }
  void isolate(NodeId node) {
    for (NodeId other; other.value < size(); ++other) {
      cut(node, other);
      cut(other, node);
    }
  }
  void heal() { cuts_.clear(); }
  bool reaches(NodeId from, NodeId to) const {
    return places_[to.value].powered && !cuts_.contains({from, to});
  }
  /// Adds to the delay of all that the node sends.
  void set_delay(NodeId node, Duration extra) { places_.at(node.value).extra_delay = extra; }
  /// With this chance, a message to the node has to be sent again after a whole timeout.
  void set_incoming_loss(NodeId node, double loss) { places_.at(node.value).incoming_loss = loss; }
  /// A larger message to or from the host stalls its connection, as a cut would.
  void set_largest_message(const std::string& host, size_t bytes) { hosts_[host].largest_message = bytes; }
  /// Makes the host's clock jump to this far ahead of the true time.
  void set_clock_offset(const std::string& host, Duration offset) { hosts_[host].clock_offset = offset; }

  SimConditions conditions;
  /// Sees each message as it is sent, alone in `messages`, and may change, drop or add to it.
  std::function<void(NodeId from, NodeId to, std::vector<Message>& messages)> tap;
  /// Hears of each message that its receiver said made no sense.
  std::function<void(NodeId from, NodeId to, const Message&)> on_rejected;

 private:
  friend SimWorld;
  struct Host {
    Duration clock_offset{};
    Duration sending_until{};
    Duration receiving_until{};
    size_t largest_message = SIZE_MAX;
  };
  struct Place {
    std::string name;
    Host* host;
    FormatVersion spoken = newest_version;
    SimWorld* world = nullptr;
    bool powered = true;
    Duration extra_delay{};
    double incoming_loss = 0;
    Duration sending_until{};
  };

  bool carries(NodeId from, NodeId to, const Message& message) const {
    const size_t largest =
        std::min(places_[from.value].host->largest_message, places_[to.value].host->largest_message);
    return reaches(from, to) &&
           (message.body.size() + message.payload.size() <= largest || share_a_host(from, to));
  }

  /// When something that the node sends now arrives, if nothing is in its way.
  Duration arrival(NodeId from, NodeId to, size_t bytes) {
    Place& place = places_[from.value];
    const double speed = conditions.host_bytes_per_second.value_or(conditions.bytes_per_second);
    const Duration on_wire{static_cast<int64_t>(static_cast<double>(bytes) * 1e9 / speed)};
    const auto pass = [&](Duration& busy_until, Duration start) {
      return busy_until = std::max(busy_until, start) + on_wire;
    };
    Duration sent{};
    if (!conditions.host_bytes_per_second) {
      sent = pass(place.sending_until, loop_.elapsed());
    } else if (share_a_host(from, to)) {
      return loop_.elapsed() + SimConditions{}.delay + place.extra_delay;
    } else {
      // The receiver's port takes messages in the order of their sending, which errs on the slow side.
      const Duration first_bit = pass(place.host->sending_until, loop_.elapsed()) - on_wire;
      sent = pass(places_[to.value].host->receiving_until, first_bit);
    }
    SimRandom& random = loop_.random();
    const Duration resent =
        random.chance(conditions.loss) ? random.spread(1ms, conditions.retransmission) : 0ns;
    if (const double loss = places_[to.value].incoming_loss; loss > 0 && random.chance(loss)) {
      sent += conditions.retransmission;
    }
    return sent + conditions.delay + place.extra_delay + resent + random.between(0ns, conditions.jitter);
  }

  SimLoop& loop_;
  std::map<std::string, Host> hosts_;
  std::vector<Place> places_;
  std::deque<SimWorld> worlds_;
  std::set<std::pair<NodeId, NodeId>> cuts_;
};

}  // namespace pluck

#include "support/sim_branch.h"
#include "support/sim_connections.h"
