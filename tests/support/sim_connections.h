// How SimWorld's connections open, carry messages and close. Include sim_world.h, not this.
#pragma once

#include "support/sim_world.h"

namespace pluck {

inline DetectorTime SimWorld::clock() const {
  return loop().clock() + network_.places_[self_.value].host->clock_offset;
}

inline void SimWorld::crash() {
  die();
  std::ranges::for_each(branches_, &SimWorld::crash);
  while (!sockets_.empty()) {
    shut(*sockets_.begin()->second);
  }
}

inline void SimWorld::power_off() {
  crash();
  std::ranges::for_each(branches_, &SimWorld::power_off);
  network_.places_[self_.value].powered = false;
  for (Socket& socket : all_sockets_) {
    // What is overdue has met a cut, and nobody is left to send it again.
    if (!socket.sent.empty() && socket.sent.front().arrival < loop().elapsed()) {
      socket.sent.clear();
    }
    std::erase_if(socket.sent, [](const Segment& segment) { return segment.kind == Segment::Kind::end; });
  }
}

inline SimWorld::Socket* SimWorld::find_open(Peer peer) const {
  const auto found = sockets_.find(peer);
  return found != sockets_.end() && found->second->state == Socket::State::open ? found->second : nullptr;
}

inline std::vector<std::pair<SimWorld*, Peer>> SimWorld::open_peers() {
  std::vector<std::pair<SimWorld*, Peer>> peers;
  for (SimWorld* branch : branches_) {
    std::ranges::copy(branch->open_peers(), std::back_inserter(peers));
  }
  for (const auto& [peer, socket] : sockets_) {
    if (socket->state == Socket::State::open) {
      peers.emplace_back(this, peer);
    }
  }
  return peers;
}

inline void SimWorld::keep_open(Peer peer) {
  kept_open_.insert(peer);
  dial_once(peer);
}

inline void SimWorld::dial_again(Peer peer, Duration pause) {
  if (kept_open_.contains(peer)) {
    post_after(pause, [this, peer] { connect(peer); });
  } else {
    dialled_.erase(peer);
  }
}

inline void SimWorld::dial_once(Peer peer) {
  if (dialled_.insert(peer).second) {
    post([this, peer] { connect(peer); });
  }
}

/// The dialler greets, the acceptor opens and greets back, and then the dialler opens.
inline void SimWorld::connect(Peer peer) {
  const NodeId node = dialled_node(peer);
  SimWorld* const target = network_.places_.at(node.value).world;
  if (target == nullptr || !target->alive() || !network_.reaches(self_, node) ||
      !network_.reaches(node, self_)) {
    dial_again(peer, loop().random().between(20ms, 100ms));
    return;
  }
  Socket& near = all_sockets_.emplace_back(Socket{this, peer});
  Socket& far = target->all_sockets_.emplace_back(Socket{target, target->next_accepted_, &near});
  ++target->next_accepted_;
  near.other = &far;
  sockets_[near.peer] = &near;
  target->sockets_[far.peer] = &far;
  push(near, {Segment::Kind::greeting});
  post_after(network_.conditions.give_up, [this, &near] {
    if (near.state == Socket::State::greeting) {
      shut(near);
    }
  });
}

inline void SimWorld::close(Peer peer) {
  if (Socket* const socket = find_open(peer)) {
    shut(*socket);
  }
}

inline void SimWorld::shut(Socket& socket) {
  const Socket::State before = std::exchange(socket.state, Socket::State::closed);
  if (before == Socket::State::closed) {
    return;
  }
  SimWorld& world = *socket.world;
  world.sockets_.erase(socket.peer);
  // What the kernel has already taken may still arrive, however much later.
  socket.sent.resize(world.loop().random().below(socket.sent.size() + 1));
  world.push(socket, {Segment::Kind::end});
  socket.other->world->probe(*socket.other, world.loop().elapsed());
  world.post([&world, before, peer = socket.peer] {
    if (before == Socket::State::open) {
      world.loop().trace("{} lost connection {:x}", world.network_.name(world.self_), peer);
      world.machine().on_close(peer);
    }
    if (peer < first_accepted_peer) {
      world.dial_again(peer, world.loop().random().spread(1ms, 50ms));
    }
  });
}

/// Keep-alive, by which a socket finds out that its other end has closed even if the news is lost.
inline void SimWorld::probe(Socket& socket, Duration since) {
  loop().after(network_.conditions.keep_alive, [this, &socket, since] {
    const NodeId other = socket.other->world->self_;
    const bool answered = network_.reaches(self_, other) && network_.reaches(other, self_);
    if (answered ? socket.other->sent.empty() : loop().elapsed() - since > network_.conditions.give_up) {
      shut(socket);
    } else if (socket.state != Socket::State::closed) {
      probe(socket, since);
    }
  });
}

inline void SimWorld::transmit(Peer peer, MessageKind kind, Bytes body, std::span<const Bytes> payload) {
  PLUCK_CHECK(body.size() <= max_body_bytes && total_size(payload) <= max_payload_bytes);
  Socket* const socket = find_open(peer);
  if (socket == nullptr) {
    return;
  }
  const NodeId to = socket->other->world->self_;
  loop().observe(static_cast<uint64_t>(checksum(body.view())) + kind + (uint64_t{to.value} << 32));
  std::vector<Message> messages{{kind, std::move(body), Bytes::join(payload), version_of(peer)}};
  if (network_.tap) {
    network_.tap(self_, to, messages);
  }
  for (Message& message : messages) {
    socket->unread_bytes += message.body.size() + message.payload.size();
    push(*socket, {Segment::Kind::message, std::move(message)});
  }
  if (queued_bytes(peer) > network_.conditions.max_queued_bytes) {
    shut(*socket);
  }
}

inline FormatVersion SimWorld::version_of(Peer peer) const {
  const Socket* const socket = find_open(peer);
  return socket == nullptr ? spoken_ : std::min(spoken_, socket->other->world->spoken_);
}

inline size_t SimWorld::queued_bytes(Peer peer) const {
  const Socket* const socket = find_open(peer);
  const size_t unread = socket == nullptr ? 0 : socket->unread_bytes;
  return unread - std::min(unread, network_.conditions.socket_bytes);
}

inline void SimWorld::push(Socket& socket, Segment segment) {
  segment.arrival = network_.arrival(self_, socket.other->world->self_,
                                     segment.message.body.size() + segment.message.payload.size());
  socket.sent.push_back(std::move(segment));
  if (!std::exchange(socket.carrying, true)) {
    loop().after(socket.sent.front().arrival - loop().elapsed(), [this, &socket] { carry(socket); });
  }
}

/// Hands over the segments that are due, and comes back for the rest.
inline void SimWorld::carry(Socket& socket) {
  Socket& far = *socket.other;
  const auto is_due = [&] { return !socket.sent.empty() && socket.sent.front().arrival <= loop().elapsed(); };
  const auto passes = [&] { return network_.carries(self_, far.world->self_, socket.sent.front().message); };
  if (is_due() && !passes()) {
    const Duration stalled = loop().elapsed() - socket.sent.front().arrival;
    if (stalled < network_.conditions.give_up) {
      const Duration backoff = std::min<Duration>(stalled / 2, 500ms) + loop().random().between(10ms, 50ms);
      loop().after(backoff, [this, &socket] { carry(socket); });
      return;
    }
    shut(socket);
    socket.sent.clear();
  }
  for (; is_due() && passes(); socket.sent.pop_front()) {
    if (far.state != Socket::State::closed) {
      far.arrived.push_back(std::move(socket.sent.front()));
      far.world->post([&far, world = far.world] { world->receive(far); });
    } else if (socket.sent.front().kind != Segment::Kind::end && far.sent.empty()) {
      far.world->push(far, {Segment::Kind::end});
    }
  }
  socket.carrying = !socket.sent.empty();
  if (socket.carrying) {
    loop().after(std::max(0ns, socket.sent.front().arrival - loop().elapsed()),
                 [this, &socket] { carry(socket); });
  }
}

inline void SimWorld::receive(Socket& socket) {
  if (socket.world != this) {  // A branch has adopted it.
    socket.world->post([&socket] { socket.world->receive(socket); });
    return;
  }
  if (socket.put_off) {
    ++*socket.put_off;
    return;
  }
  const Segment segment = std::move(socket.arrived.front());
  socket.arrived.pop_front();
  if (socket.state == Socket::State::closed) {
    return;
  }
  SimWorld& sender = *socket.other->world;
  if (segment.kind == Segment::Kind::end) {
    shut(socket);
  } else if (segment.kind == Segment::Kind::greeting) {
    socket.state = Socket::State::open;
    if (socket.peer >= first_accepted_peer) {
      push(socket, {Segment::Kind::greeting});
    }
    loop().trace("{} has connection {:x} with {}", network_.name(self_), socket.peer,
                 network_.name(sender.self_));
    machine().on_open(socket.peer);
  } else {
    if (socket.other->unread_bytes > network_.conditions.socket_bytes) {
      sender.wake();
    }
    socket.other->unread_bytes -= segment.message.body.size() + segment.message.payload.size();
    if (!machine().on_message(socket.peer, segment.message)) {
      if (network_.on_rejected) {
        network_.on_rejected(sender.self_, self_, segment.message);
      }
      shut(socket);
    }
  }
}

}  // namespace pluck
