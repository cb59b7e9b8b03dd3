#include "client/exclusion_watch.h"

namespace pluck {
namespace {

constexpr Duration ask_interval = 200ms;
/// After this, the next node is asked too.
constexpr Duration answer_patience = 50ms;
/// Peeks wait for a note that is younger, but no longer than this either. Samples do not depend on disks.
constexpr Duration fresh_for = 500ms;

}  // namespace

ExclusionWatch::ExclusionWatch(World& world, const Config& config) : world_(world), config_(config) {}

bool ExclusionWatch::is_settled() const {
  return world_.now() < heard_at_ + fresh_for || world_.now() >= awaited_since_ + fresh_for;
}

void ExclusionWatch::on_open(Peer peer) {
  if (open_.empty()) {
    ask_at_ = {};
  }
  open_.insert(peer);
}

void ExclusionWatch::on_close(Peer peer) {
  open_.erase(peer);
}

void ExclusionWatch::on_peeked() {
  if (!std::exchange(has_peeked_, true)) {
    awaited_since_ = world_.now();
  }
}

/// A host that was cut off has an older note.
bool ExclusionWatch::on_message(Peer peer, const Message& message) {
  return dispatch<Noted>(message, [&](const Noted& noted) {
    if (noted.unreadable) {
      return;
    }
    if (index_of(peer, config_.nodes_of(Role::readout))) {
      for (const Node& node : config_.nodes_of(Role::trigger)) {
        world_.close(peer_of(node));
      }
    }
    heard_at_ = world_.now();
    ask_at_ = heard_at_ + ask_interval;
    if (!noted.note || noted.note->lineage.eras.empty()) {
      return;
    }
    const LogPosition position = noted.note->position();
    if (!position_ || position_->era != position.era || position_->place <= position.place) {
      position_ = position;
      excluded_ = noted.note->excluded;
    }
  });
}

Instant ExclusionWatch::step() {
  const Instant now = world_.now();
  if (std::exchange(needed_until_, now + fresh_for) < now) {
    awaited_since_ = now;
    has_peeked_ = false;
    dial_at_ = now + 2 * answer_patience;
  }
  if (now < ask_at_) {
    return ask_at_;
  }
  if (!open_.empty()) {
    const auto next = open_.upper_bound(asked_);
    asked_ = next != open_.end() ? *next : *open_.begin();
    world_.send(asked_, AskNote{});
  }
  if (now >= dial_at_ && now >= heard_at_ + ask_interval + answer_patience) {
    dial_at_ = now + ask_interval;
    dial_others();
  }
  ask_at_ = now + answer_patience;
  return ask_at_;
}

void ExclusionWatch::dial_others() {
  const std::span<const Node> readouts = config_.nodes_of(Role::readout);
  world_.dial_once(peer_of(readouts[world_.random() % readouts.size()]));
  for (const Node& node : config_.nodes_of(Role::trigger)) {
    world_.dial_once(peer_of(node));
  }
}

}  // namespace pluck
