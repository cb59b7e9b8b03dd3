#include "trigger/standby/relay.h"

#include <spdlog/spdlog.h>

#include "format/trigger_messages.h"

namespace pluck {
namespace {

constexpr uint32_t most_clients = 64;
static_assert(most_clients <= most_lines);

}  // namespace

Relay::~Relay() {
  for (const auto& [peer, other] : other_end_) {
    world_.close(peer);
  }
}

void Relay::join(Peer client, const Node& leader) {
  for (uint32_t number = 0; number < most_clients && !other_end_.contains(client); ++number) {
    const Peer line = peer_of(leader.id, number);
    if (other_end_.contains(line)) {
      continue;
    }
    world_.keep_open(line);
    if (world_.is_open(line)) {
      spdlog::warn("relaying a client that cannot reach {}", leader.name);
      other_end_.insert({{client, line}, {line, client}});
    }
    return;
  }
}

bool Relay::pass_on(Peer from, const Message& message) {
  const auto found = other_end_.find(from);
  if (found == other_end_.end()) {
    return false;
  }
  if (message.kind == NotLeader::kind) {
    world_.close(from);
  } else {
    world_.transmit(found->second, message.kind, message.body, {});
  }
  return true;
}

void Relay::on_close(Peer peer) {
  if (const auto ended = other_end_.extract(peer)) {
    other_end_.erase(ended.mapped());
    world_.close(ended.mapped());
  }
}

}  // namespace pluck
