#include "net/connector.h"

#include <spdlog/spdlog.h>

#include "format/configuration.h"
#include "net/path_trial.h"
#include "net/seats.h"

namespace pluck {
namespace {

constexpr Duration least_dial_pause = 50ms;
/// With many nodes down, this holds a process to about 2,000 attempts a second.
constexpr Duration dial_pause_per_node = 500us;
/// A client that has been turned away by all its nodes for this long pauses for a tenth of the further time.
constexpr Duration longest_takeover = 2s;
constexpr Duration longest_idle_pause = 1s;
constexpr Duration refused_pause = 500ms;
constexpr Duration warning_interval = 5s;
constexpr Duration trial_interval = 2s;

/// It goes round the nodes of one address.
Node next_beside(const Node& node, const Config& config) {
  for (size_t step = 1; step <= config.nodes.size(); ++step) {
    if (const Node& next = config.nodes[(node.id.value + step) % config.nodes.size()];
        next.address == node.address) {
      return next;
    }
  }
  return node;
}

}  // namespace

Connector::Connector(asio::io_context& io, const Config& config, std::string secret, Connected connected,
                     Outdated outdated)
    : io_(io),
      config_(&config),
      handshake_(config, std::move(secret)),
      connected_(std::move(connected)),
      outdated_(std::move(outdated)),
      addresses_(config) {}

Result<> Connector::listen(NodeId self) {
  const Node& node = config_->node(self);
  const Result<AddressBook::Addresses> addresses = listening_addresses(*config_, node);
  PLUCK_TRY(addresses);
  self_ = self;
  handshake_.offer_at_most(format_of(*config_));
  for (const asio::ip::address& address : *addresses) {
    Result<Tcp::acceptor> acceptor = listen_at(io_, {address, node.port});
    PLUCK_TRY(acceptor);
    spawn(io_, keep_accepting(std::move(*acceptor)));
  }
  return {};
}

void Connector::keep_open(Peer peer) {
  if (kept_open_.insert(peer).second) {
    dial_once(peer);
  }
}

void Connector::dial_once(Peer peer) {
  if (dialled_.insert(peer).second) {
    spawn(io_, keep_dialling(peer, config_, false));
  }
}

void Connector::lost(Peer peer) {
  if (dialled_.contains(peer)) {
    paths_[config_->node(dialled_node(peer)).address].is_suspect = true;
  }
  if (kept_open_.contains(peer)) {
    spawn(io_, keep_dialling(peer, config_, true));
  } else {
    dialled_.erase(peer);
  }
}

void Connector::note_no_seat(NodeId node, bool is_refusal) {
  crowded_.insert(node);
  if (is_refusal) {
    note_refusal(node, std::string(no_seat_objection));
  }
}

std::optional<Error> Connector::refusal() const {
  if (refusals_.empty()) {
    return std::nullopt;
  }
  return Error{.message = describe_refusal(refusals_.begin()->first)};
}

std::optional<std::string> Connector::objection_of(NodeId node) const {
  const auto found = refusals_.find(node);
  return found != refusals_.end() ? std::optional(found->second) : std::nullopt;
}

std::vector<Peer> Connector::renumber(const Config& config) {
  const Config* const before = std::exchange(config_, &config);
  handshake_.go_by(config);
  refusals_.clear();
  has_missed_.clear();
  std::vector<Peer> forgotten;
  std::ranges::copy_if(dialled_, std::back_inserter(forgotten),
                       [&](Peer peer) { return is_forgotten(peer, before); });
  for (const Peer peer : forgotten) {
    dialled_.erase(peer);
    kept_open_.erase(peer);
  }
  return forgotten;
}

bool Connector::is_forgotten(Peer peer, const Config* numbering) const {
  return numbering != config_ && numbering->node(dialled_node(peer)).role != Role::trigger;
}

Async<> Connector::keep_accepting(Tcp::acceptor acceptor) {
  while (true) {
    Tcp::socket socket = co_await accept_next(acceptor);
    if (const std::optional<asio::ip::address> origin = strangers_.make_room()) {
      warn(fmt::format("too many connections have shown no credentials: closing the oldest from {}",
                       origin->to_string()));
    }
    spawn(io_, admit(strangers_.add(std::move(socket))));
  }
}

Async<> Connector::admit(Strangers::Ticket stranger) {
  Tcp::socket& socket = stranger->socket;
  const std::function<void()> on_greeted = [&] { strangers_.note_greeting(stranger); };
  const HandshakeOutcome outcome = co_await handshake_.perform(socket, Side::acceptor, *self_, on_greeted);
  strangers_.remove(stranger);
  if (outcome.passed && socket.is_open()) {
    connected_(std::exchange(next_accepted_, next_accepted_ + 1), std::move(socket), outcome.version);
  } else if (!outcome.objection.empty()) {
    warn(fmt::format("refused a connection from {}: {}", stranger->origin.to_string(), outcome.objection));
  }
}

Async<> Connector::keep_dialling(Peer peer, const Config* numbering, bool pause_first) {
  const NodeId node = dialled_node(peer);
  ++dialling_;
  const Instant since = std::chrono::steady_clock::now();
  if (pause_first) {
    co_await sleep_for(crowded_.erase(node) > 0 ? refused_pause : least_dial_pause);
  }
  while (!is_forgotten(peer, numbering)) {
    const Config* const greeted_with = config_;
    const Instant began = std::chrono::steady_clock::now();
    Tcp::socket socket(io_);
    HandshakeOutcome outcome;
    // Readers may have filled the queues on the way. All others need a healed path back in use at once.
    const bool is_patient = !self_ && !kept_open_.contains(peer) && has_missed_.contains(node);
    has_missed_.insert(node);
    Path& path = paths_[config_->node(node).address];
    const Packets packets = path.packets;
    if (co_await addresses_.connect(socket, config_->node(node).address, config_->node(node).port, is_patient,
                                    packets)) {
      has_missed_.erase(node);
      outcome = co_await handshake_.perform(socket, Side::dialler, node);
    }
    if (greeted_with != config_ || packets != path.packets) {
      hang_up(socket);
      continue;
    }
    note_refusal(node, outcome.objection);
    if (outcome.passed && socket.is_open()) {
      --dialling_;
      if (self_ && config_->node(*self_).role == Role::storage) {
        probe_seldom(socket);  // It dials only its partners, and asks them in rounds.
      }
      if (path.is_suspect && !stays_on_host(socket) && !std::exchange(path.is_on_trial, true)) {
        spawn(io_, keep_trying_path(config_->node(node)));
      }
      connected_(peer, std::move(socket), outcome.version);
      co_return;
    }
    hang_up(socket);
    if (!kept_open_.contains(peer)) {
      --dialling_;
      dialled_.erase(peer);
      co_return;
    }
    const Instant now = std::chrono::steady_clock::now();
    const Duration down_for = now - since;
    // A dial that got no answer has taken its time already.
    const bool is_cluster_down = !self_ && dialling_ >= std::ssize(dialled_);
    const Duration rest =
        is_cluster_down ? std::min((down_for - longest_takeover) / 10, longest_idle_pause) - (now - began)
                        : 0ns;
    co_await sleep_for(std::max(rest, outcome.objection.empty() ? dial_pause(down_for) : refused_pause));
  }
  --dialling_;
}

/// Until the path has large packets. It asks the host's nodes in turn, since some may be down.
Async<> Connector::keep_trying_path(Node node) {
  Path& path = paths_[node.address];
  while (true) {
    path.is_suspect = false;
    const TrialDialler dial = std::bind_front(&Connector::dial_for_trial, this, node);
    if (const std::optional<Packets> found = co_await try_path(dial); found && found != path.packets) {
      change_packets(node, *found);
    }
    if (path.packets == Packets::large) {
      break;
    }
    co_await sleep_for(trial_interval);
    node = next_beside(node, *config_);
  }
  path.is_on_trial = false;
}

Async<bool> Connector::dial_for_trial(Node node, Tcp::socket& socket, Packets packets) {
  if (!co_await addresses_.connect(socket, node.address, node.port, false, packets)) {
    co_return false;
  }
  const HandshakeOutcome outcome = co_await handshake_.perform(socket, Side::dialler, node.id);
  co_return outcome.passed;
}

void Connector::change_packets(const Node& node, Packets packets) {
  paths_[node.address].packets = packets;
  if (self_) {
    spdlog::warn("the path to host {} {}", node.host,
                 packets == Packets::small ? "drops large packets, so small ones are used"
                                           : "carries large packets again");
  }
  for (const Peer peer : dialled_) {
    if (config_->node(dialled_node(peer)).address == node.address) {
      outdated_(peer);
    }
  }
}

Duration Connector::dial_pause(Duration down_for) const {
  return least_dial_pause + std::min(down_for / 2, dial_pause_per_node * dialling_);
}

void Connector::note_refusal(NodeId node, const std::string& objection) {
  if (objection.empty()) {
    refusals_.erase(node);
    return;
  }
  refusals_[node] = objection;
  warn(describe_refusal(node));
}

std::string Connector::describe_refusal(NodeId node) const {
  const Node& other = config_->node(node);
  return fmt::format("cannot talk to {} at {} port {}: {}", other.name, other.address, other.port,
                     refusals_.at(node));
}

/// Only nodes have a log. A client asks for refusal().
void Connector::warn(const std::string& text) {
  const Instant now = std::chrono::steady_clock::now();
  if (self_ && now >= quiet_until_) {
    quiet_until_ = now + warning_interval;
    spdlog::warn("{}", text);
  }
}

}  // namespace pluck
