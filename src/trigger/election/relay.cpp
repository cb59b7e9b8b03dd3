#include "trigger/election/relay.h"

#include <spdlog/spdlog.h>

#include "format/configuration.h"
#include "format/trigger_messages.h"

namespace pluck {
namespace {

static_assert(Relay::most_clients <= most_lines);
/// A client without a leader asks more often than this, and a leader sends heartbeats more often.
constexpr Duration recently = 300ms;
/// What a client sends beyond this waits in the client, as it would without the relay.
constexpr size_t most_queued_bytes = 1U << 20;

}  // namespace

Relay::~Relay() {
  for (const auto& [peer, other] : other_end_) {
    world_.close(peer);
  }
  world_.resume_reading();
}

void Relay::join(Peer client, const Node& leader) {
  asked_at_ = world_.now();
  stop_waiting(client);
  for (uint32_t number = 0; number < most_clients && !other_end_.contains(client); ++number) {
    const Peer line = peer_of(leader.id, number);
    if (!other_end_.contains(line) && waiting_.emplace(line, client).second) {
      world_.dial_once(line);
      return;
    }
  }
}

void Relay::stop_waiting(Peer client) {
  std::erase_if(waiting_, [client](const auto& entry) { return entry.second == client; });
}

bool Relay::has_stranded_client() const {
  const Instant since = world_.now() - recently;
  return asked_at_ > since && heard_leader_at_ <= since;
}

void Relay::on_open(Peer line) {
  heard_leader_at_ = world_.now();
  if (const auto waiting = waiting_.extract(line)) {
    spdlog::warn("relaying a client that cannot reach the leader");
    other_end_.insert({{waiting.mapped(), line}, {line, waiting.mapped()}});
  } else {
    world_.close(line);
  }
}

bool Relay::pass_on(Peer from, const Message& message) {
  const auto found = other_end_.find(from);
  if (found == other_end_.end()) {
    return false;
  }
  if (from < first_accepted_peer) {
    heard_leader_at_ = world_.now();
  }
  // The two connections may differ in version. Only these messages differ with it, as a golden test checks.
  const auto encode_anew = [&](const auto& body) { world_.send(found->second, body); };
  if (message.kind == NotLeader::kind) {
    world_.close(from);
  } else if (const FormatVersion version = world_.version_of(found->second);
             message.kind == Answers::kind && version < message.version) {
    return dispatch<Answers>(message, [&](Answers answers) {
      for (RefusedAnswer& refused : answers.refused) {
        refused.reason = as_told_in(version, refused.reason);
      }
      encode_anew(answers);
    });
  } else if (!dispatch<KnownConfiguration, Command, Head, Credit>(message, encode_anew)) {
    world_.transmit(found->second, message.kind, message.body, {});
    if (from >= first_accepted_peer && world_.queued_bytes(found->second) > most_queued_bytes) {
      world_.pause_reading(from);
      full_lines_.insert(found->second);
    }
  }
  return true;
}

void Relay::step() {
  const auto has_room = [this](Peer line) { return world_.queued_bytes(line) <= most_queued_bytes; };
  if (std::erase_if(full_lines_, has_room) > 0 && full_lines_.empty()) {
    world_.resume_reading();
  }
}

void Relay::on_close(Peer peer) {
  stop_waiting(peer);
  if (const auto ended = other_end_.extract(peer)) {
    other_end_.erase(ended.mapped());
    world_.close(ended.mapped());
  }
}

}  // namespace pluck
