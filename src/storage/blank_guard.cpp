#include "storage/blank_guard.h"

#include "format/configuration.h"

namespace pluck {
namespace {

constexpr Duration round_interval = 200ms;

}  // namespace

BlankGuard::BlankGuard(World& world, const Config& config)
    : world_(world),
      triggers_(config.nodes_of(Role::trigger)),
      shape_(shape_of(config)),
      own_addresses_{addresses_of(config)} {}

void BlankGuard::hear(Peer peer, std::optional<Checksum> addresses) {
  if (addresses && !own_addresses_.contains(*addresses)) {
    strangers_[peer] = *addresses;
  }
}

bool BlankGuard::doubts(Peer peer) const {
  return strangers_.contains(peer);
}

bool BlankGuard::on_message(const Message& message) {
  return dispatch<KnownConfiguration>(message, [this](const KnownConfiguration& known) {
    if (known.addresses) {
      own_addresses_.insert(*known.addresses);
      std::erase_if(strangers_, [&](const auto& stranger) { return stranger.second == *known.addresses; });
    }
  });
}

Instant BlankGuard::step(bool is_blank) {
  if (!is_blank || strangers_.empty()) {
    return never;
  }
  if (world_.now() >= next_round_) {
    next_round_ = world_.now() + round_interval;
    for (const Node& node : triggers_) {
      world_.dial_once(peer_of(node));
      world_.send(peer_of(node), AskConfiguration{shape_});
    }
  }
  return next_round_;
}

}  // namespace pluck
