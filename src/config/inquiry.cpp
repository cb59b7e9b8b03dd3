#include "config/inquiry.h"

#include <algorithm>
#include <set>

#include "format/trigger_messages.h"
#include "net/socket_world.h"

namespace pluck {
namespace {

constexpr Duration least_interval = 50ms;
/// Hundreds of hosts may be waiting for a leader.
constexpr Duration longest_interval = 2s;

using Places = std::set<std::pair<std::string, uint16_t>>;

/// Each trigger node's port on each of their hosts, since the asker may number them wrongly.
Places places_of_trigger_nodes(const Config& config) {
  Places places;
  for (const Node& host : config.nodes_of(Role::trigger)) {
    for (const Node& node : config.nodes_of(Role::trigger)) {
      places.emplace(host.address, node.port);
    }
  }
  return places;
}

/// It has no detector, which tells the handshake not to compare settings.
Config inquirer_config(const Config& config, const Places& places) {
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
  Inquiry(SocketWorld& world, const Config& config, AskConfiguration ask, Duration limit,
          const std::function<bool(const KnownConfiguration&)>& wanted, Detour detour, size_t needed)
      : world_(world),
        config_(config),
        ask_(ask),
        limit_(limit),
        wanted_(wanted),
        detour_(std::move(detour)),
        needed_(needed) {}

  const std::optional<KnownConfiguration>& answer() const { return answer_; }

  void on_open(Peer peer) override { world_.send(peer, ask_); }

  bool on_message(Peer peer, const Message& message) override {
    return dispatch<KnownConfiguration>(
               message, [&](KnownConfiguration known) { take(peer, message.version, std::move(known)); }) ||
           dispatch<TriggerStatus>(message, [&](const TriggerStatus& status) {
             if (answer_ && status.state) {
               answer_->format = std::max(answer_->format, status.state->version);
             }
             awaits_status_from_.reset();
           });
  }

  void on_close(Peer peer) override {
    if (peer == awaits_status_from_) {
      awaits_status_from_.reset();
    }
  }

  Instant step() override {
    const Instant now = world_.now();
    if ((answer_ && !awaits_status_from_) || now >= began_ + limit_) {
      world_.stop();
    } else if (now >= next_round_) {
      next_round_ = now + std::clamp((now - began_) / 16, least_interval, longest_interval);
      for (const Node& node : config_.nodes) {
        world_.dial_once(peer_of(node));
        if (!detour_.unreachable.empty()) {
          world_.send(peer_of(node), detour_);
        }
        world_.send(peer_of(node), ask_);
      }
    }
    return std::min(next_round_, began_ + limit_);
  }

 private:
  void take(Peer peer, FormatVersion spoken, KnownConfiguration known) {
    if (answer_ || !wanted_(known) || !agreeing_.insert(peer).second || agreeing_.size() < needed_) {
      return;
    }
    // A leader may speak an earlier version than its log has, and only its status then tells the format.
    if (known.is_logged && spoken < decltype(known.version_6)::added_in) {
      world_.send(peer, AskStatus{});
      awaits_status_from_ = peer;
    }
    answer_ = std::move(known);
  }

  SocketWorld& world_;
  const Config& config_;
  AskConfiguration ask_;
  Duration limit_;
  const std::function<bool(const KnownConfiguration&)>& wanted_;
  Detour detour_;
  size_t needed_;  ///< So many nodes must give a wanted answer.
  std::set<Peer> agreeing_;
  Instant began_ = world_.now();
  Instant next_round_;
  std::optional<KnownConfiguration> answer_;
  std::optional<Peer> awaits_status_from_;
};

std::optional<KnownConfiguration> inquire_at(const Places& places, const Config& config, Duration limit,
                                             const std::function<bool(const KnownConfiguration&)>& wanted,
                                             const std::stop_token& stop, Detour detour = {},
                                             size_t needed = 1) {
  const Config inquirer = inquirer_config(config, places);
  const auto world = SocketWorld::create(inquirer, std::nullopt);
  if (!world) {
    return std::nullopt;
  }
  Inquiry inquiry(**world, inquirer, {shape_of(config)}, limit, wanted, std::move(detour), needed);
  const std::stop_callback on_stop(stop, [&] { (*world)->stop(); });
  (*world)->run(inquiry);
  return inquiry.answer();
}

std::function<bool(const KnownConfiguration&)> runs_with(const Config& config) {
  return [shape = shape_of(config), addresses = addresses_of(config)](const KnownConfiguration& known) {
    return known.shape == shape && known.addresses == addresses;
  };
}

}  // namespace

std::optional<KnownConfiguration> inquire(const Config& config, Duration limit,
                                          const std::function<bool(const KnownConfiguration&)>& wanted,
                                          const std::stop_token& stop) {
  return inquire_at(places_of_trigger_nodes(config), config, limit, wanted, stop);
}

bool is_still_in_use(const Config& config) {
  Places places;
  for (const Role role : {Role::readout, Role::storage, Role::trigger, Role::etcd}) {
    for (const Node& node : config.nodes_of(role)) {
      places.emplace(node.address, node.port);
    }
  }
  return inquire_at(places, config, inquiry_limit, runs_with(config), {}).has_value();
}

bool is_used_by(const Config& config, std::span<const Node> nodes, size_t needed,
                const std::stop_token& stop) {
  Places places;
  for (const Node& node : nodes) {
    places.emplace(node.address, node.port);
  }
  return needed == 0 ||
         inquire_at(places, config, inquiry_limit, runs_with(config), stop, {}, needed).has_value();
}

std::optional<KnownConfiguration> logged_configuration(const Config& config, Duration limit) {
  return inquire(config, limit, &KnownConfiguration::is_logged);
}

std::optional<KnownConfiguration> relayed_configuration(const Config& config, Duration limit) {
  Detour detour;
  for (const Node& node : config.nodes_of(Role::trigger)) {
    detour.unreachable.push_back(node.index);
  }
  return inquire_at(places_of_trigger_nodes(config), config, limit, &KnownConfiguration::is_logged, {},
                    std::move(detour));
}

}  // namespace pluck
