#include "config/inquiry.h"

#include <set>

#include "net/socket_world.h"

namespace pluck {
namespace {

constexpr Duration ask_interval = 50ms;

/// It has no detector, which tells the handshake not to compare settings. It has each trigger node's port on
/// each of their hosts, since the asker may number them wrongly.
Config inquirer_config(const Config& config) {
  std::set<std::pair<std::string, uint16_t>> places;
  for (const Node& host : config.nodes_of(Role::trigger)) {
    for (const Node& node : config.nodes_of(Role::trigger)) {
      places.emplace(host.address, node.port);
    }
  }
  Config inquirer{.dir = config.dir};
  for (const auto& [address, port] : places) {
    const auto number = static_cast<uint32_t>(inquirer.nodes.size());
    inquirer.nodes.push_back(
        {.id = NodeId{number}, .role = Role::trigger, .index = number, .address = address, .port = port});
  }
  return inquirer;
}

class Inquiry final : public Machine {
 public:
  Inquiry(SocketWorld& world, const Config& config, Duration limit,
          const std::function<bool(const KnownConfiguration&)>& wanted)
      : world_(world), config_(config), wanted_(wanted), deadline_(world.now() + limit) {
    for (const Node& node : config.nodes) {
      world.dial(node.id);
    }
  }

  const std::optional<KnownConfiguration>& answer() const { return answer_; }

  void on_open(Peer peer) override { world_.send(peer, AskConfiguration{}); }

  bool on_message(Peer peer, const Message& message) override {
    return dispatch<KnownConfiguration>(message, [&](KnownConfiguration known) {
      answered_.insert(peer);
      if (!answer_ && wanted_(known)) {
        answer_ = std::move(known);
      }
    });
  }

  Instant step() override {
    const Instant now = world_.now();
    const auto objects = [&](const Node& node) { return world_.objection_of(node.id).has_value(); };
    if (answer_ || now >= deadline_ || std::ranges::all_of(config_.nodes, objects)) {
      world_.stop();
    } else if (now >= next_round_) {
      next_round_ = now + ask_interval;
      for (const Peer peer : std::exchange(answered_, {})) {
        world_.send(peer, AskConfiguration{});
      }
    }
    return now + ask_interval;
  }

 private:
  SocketWorld& world_;
  const Config& config_;
  const std::function<bool(const KnownConfiguration&)>& wanted_;
  Instant deadline_;
  Instant next_round_;
  std::set<Peer> answered_;
  std::optional<KnownConfiguration> answer_;
};

}  // namespace

std::optional<KnownConfiguration> inquire(const Config& config, Duration limit,
                                          const std::function<bool(const KnownConfiguration&)>& wanted) {
  const Config inquirer = inquirer_config(config);
  const auto world = SocketWorld::create(inquirer, std::nullopt);
  if (!world) {
    return std::nullopt;
  }
  Inquiry inquiry(**world, inquirer, limit, wanted);
  (*world)->run(inquiry);
  return inquiry.answer();
}

std::optional<KnownConfiguration> logged_configuration(const Config& config, Duration limit) {
  return inquire(config, limit, &KnownConfiguration::is_logged);
}

}  // namespace pluck
