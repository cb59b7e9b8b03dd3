#include "trigger/porter/reception.h"

#include "trigger/model/prefetch.h"

namespace pluck {
namespace {

constexpr size_t clients_per_door = 48;
constexpr size_t most_doors = 4;
constexpr Duration attempt_interval = 10s;
constexpr Duration longest_standstill = 500ms;
/// With more time between two steps this thread was held up itself, and perhaps the whole process.
constexpr Duration longest_step = 25ms;
/// A Porter is not woken just to hear that less than this has arrived.
constexpr size_t least_reported_room = 32U << 10;

}  // namespace

Reception::Door::Door(Reception& reception, std::unique_ptr<Branch> thread)
    : branch(std::move(thread)),
      porter(branch->world(), reception.config_, [this, &reception](Porter::Load load) {
        branch->post_back(
            [this, &reception, load = std::move(load)]() mutable { reception.take(*this, std::move(load)); });
      }) {
  branch->start(porter);
}

void Reception::Door::watch(Duration elapsed) {
  const uint64_t before = std::exchange(seen_done, done.load(std::memory_order_relaxed));
  stood_still = seen_done == before && seen_done < posted ? stood_still + elapsed : 0ns;
}

bool Reception::Door::is_hung() const {
  return stood_still >= longest_standstill;
}

Reception::Door* Reception::choose_door() {
  Door* door = nullptr;
  for (Door& each : doors_) {
    door = !each.is_hung() && (door == nullptr || each.clients < door->clients) ? &each : door;
  }
  if ((door == nullptr || door->clients >= clients_per_door) && doors_.size() < most_doors &&
      now() >= next_attempt_) {
    if (std::unique_ptr<Branch> thread = world_.branch("porter")) {
      return &doors_.emplace_back(*this, std::move(thread));
    }
    next_attempt_ = now() + attempt_interval;
  }
  return door;
}

void Reception::end_step(const std::shared_ptr<const RunSettings>& settings) {
  for (const Peer peer : std::exchange(newcomers_, {})) {
    const Guest guest{choose_door(), world_.version_of(peer)};
    if (guest.door != nullptr && guest.door->branch->adopt(peer)) {
      guests_.emplace(peer, guest);
      ++guest.door->clients;
    }
  }
  const Instant before = std::exchange(last_step_, now());
  for (Door& door : doors_) {
    door.watch(std::min(last_step_ - before, longest_step));
    Porter::Errands& errands = door.errands;
    if (errands.settings != settings || !errands.outgoing.empty() || errands.paused ||
        errands.room_taken >= least_reported_room) {
      errands.settings = settings;
      ++door.posted;
      door.branch->post([&door, due = std::exchange(errands, {.settings = settings})]() mutable {
        door.porter.run(std::move(due));
        door.done.fetch_add(1, std::memory_order_relaxed);
      });
    }
  }
}

void Reception::take(Door& door, Porter::Load load) {
  door.errands.room_taken += load.room;
  for (const Porter::Event& event : load.events) {
    if (const auto* item = std::get_if<std::shared_ptr<InboxItem>>(&event.what)) {
      prefetch(item->get());
    }
  }
  for (auto& [peer, what] : load.events) {
    if (std::holds_alternative<std::monostate>(what)) {
      guests_.erase(peer);
      --door.clients;
      node_.on_close(peer);
    } else if (guests_.contains(peer)) {
      auto* item = std::get_if<std::shared_ptr<InboxItem>>(&what);
      if (!(item != nullptr ? on_item_(peer, std::move(*item))
                            : node_.on_message(peer, std::get<Message>(what)))) {
        close(peer);
      }
    }
  }
}

void Reception::close(Peer peer) {
  if (const auto guest = guests_.extract(peer)) {
    guest.mapped().door->errands.outgoing.emplace_back(peer, std::nullopt);
  } else {
    world_.close(peer);
  }
}

void Reception::transmit(Peer peer, MessageKind kind, Bytes body, std::span<const Bytes> payload) {
  if (const auto guest = guests_.find(peer); guest != guests_.end()) {
    guest->second.door->errands.outgoing.emplace_back(
        peer, Message{kind, std::move(body), payload.empty() ? Bytes() : Bytes::join(payload)});
  } else {
    world_.transmit(peer, kind, std::move(body), payload);
  }
}

FormatVersion Reception::version_of(Peer peer) const {
  const auto guest = guests_.find(peer);
  return guest != guests_.end() ? guest->second.version : world_.version_of(peer);
}

void Reception::pause_reading(Peer peer) {
  if (const auto guest = guests_.find(peer); guest == guests_.end()) {
    world_.pause_reading(peer);
  } else if (Door& door = *guest->second.door; door.paused.insert(peer).second) {
    door.errands.paused = door.paused;
  }
}

void Reception::resume_reading() {
  world_.resume_reading();
  for (Door& door : doors_) {
    if (!door.paused.empty()) {
      door.paused.clear();
      door.errands.paused.emplace();
    }
  }
}

}  // namespace pluck
