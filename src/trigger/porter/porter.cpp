#include "trigger/porter/porter.h"

namespace pluck {
namespace {

constexpr size_t most_room = 1U << 20;
/// More is left to the Inbox, which has several threads for it.
constexpr size_t most_decoded_bytes = 128U << 10;
/// Each client's part of a load costs the sequencing thread as much as a trigger does. Deliveries are so far
/// apart that this takes a few percent of it, however finely the clients cut their batches.
constexpr Duration pause_per_client = 40us;
constexpr Duration shortest_pause = 1ms;
constexpr Duration longest_pause = 5ms;
constexpr Duration usual_stay = 10ms;

}  // namespace

void Porter::run(Errands errands) {
  for (auto& [peer, message] : errands.outgoing) {
    if (message) {
      world_.transmit(peer, message->kind, std::move(message->body), std::span(&message->payload, 1));
    } else {
      world_.close(peer);
    }
  }
  settings_ = std::move(errands.settings);
  const bool was_full = is_full();
  room_under_way_ -= errands.room_taken;
  if (errands.paused) {
    paused_ = std::move(*errands.paused);
  }
  if ((was_full || errands.paused) && !is_full()) {
    world_.resume_reading();
    for (const Peer peer : paused_) {
      world_.pause_reading(peer);
    }
  }
}

bool Porter::is_full() const {
  return room_under_way_ + load_.room > most_room;
}

void Porter::on_close(Peer peer) {
  --clients_;
  load_.events.push_back({peer, {}});
}

bool Porter::on_message(Peer peer, const Message& message) {
  InboxItem*& last = last_items_[peer];
  if (message.kind != Submit::kind) {
    last = nullptr;
    load_.events.push_back({peer, message});
  } else if (last == nullptr || !last->extend(message)) {
    auto item = std::make_shared<InboxItem>(message);
    last = item.get();
    load_.events.push_back({peer, std::move(item)});
  }
  load_.room += sizeof(Event) + message.body.size() + message.payload.size();
  if (is_full()) {
    world_.pause_reading(peer);
  }
  return true;
}

void Porter::decode() {
  size_t bytes = room_under_way_;
  for (const Event& event : load_.events) {
    const auto* item = std::get_if<std::shared_ptr<InboxItem>>(&event.what);
    if (item != nullptr && bytes + (*item)->bytes <= most_decoded_bytes) {
      bytes += (*item)->bytes;
      (*item)->settings = settings_;
      (*item)->decode(config_);
      delivered_.emplace_back(next_delivery_ + usual_stay, *item);
    }
  }
}

Instant Porter::step() {
  const Instant now = world_.now();
  while (!delivered_.empty() && delivered_.front().first <= now) {
    delivered_.pop_front();
  }
  if (!load_.events.empty() && (now >= next_delivery_ || is_full())) {
    deliver();
  }
  return std::min(load_.events.empty() ? never : next_delivery_,
                  delivered_.empty() ? never : delivered_.back().first);
}

void Porter::deliver() {
  next_delivery_ = world_.now() + std::clamp(pause_per_client * clients_, shortest_pause, longest_pause);
  if (settings_ != nullptr) {
    decode();
  }
  last_items_.clear();
  room_under_way_ += load_.room;
  deliver_(std::exchange(load_, {}));
}

}  // namespace pluck
