#include "trigger/porter/reception.h"

#include <cmath>

#include "net/strangers.h"

namespace pluck {
namespace {

/// Loads are in decisions a second. This one takes about a quarter of a core.
constexpr double busy_load = 400'000;
/// A client may turn out to fill a porter by itself, so it counts as busy until it has had time to show that.
constexpr double load_of_newcomer = 2 * busy_load;
/// Of the heartbeats and answers that any client gets.
constexpr double load_of_client = 2'000;
constexpr size_t bytes_per_decision = 192;
constexpr size_t decisions_per_message = 10;
constexpr Duration load_time = 1s;
constexpr Duration fading_interval = load_time / 16;
constexpr size_t most_doors = 4;
/// Each thread has a few descriptors, which must not use up those that are kept for questions and commands.
constexpr size_t open_files_per_door = 256;
constexpr Duration attempt_interval = 10s;
constexpr Duration longest_standstill = 500ms;
/// With more time between two steps this thread was held up itself, and perhaps the whole process.
constexpr Duration longest_step = 25ms;
/// A Porter is not woken just to hear that less than this has arrived.
constexpr size_t least_reported_room = 1U << 20;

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

double Reception::Door::load() const {
  const auto count = static_cast<double>(clients);
  return work / seconds(load_time) + load_of_client * count + load_of_newcomer * std::min(newcomers, count);
}

void Reception::fade_loads() {
  if (last_step_ < faded_at_ + fading_interval) {
    return;
  }
  // Numbers that fade for ever would become subnormal, which is slow.
  constexpr double negligible = 1e-3;
  const double factor =
      std::exp(-seconds(last_step_ - std::exchange(faded_at_, last_step_)) / seconds(load_time));
  for (Door& door : doors_) {
    for (double* amount : {&door.work, &door.newcomers}) {
      *amount = *amount < negligible ? 0 : *amount * factor;
    }
  }
}

Reception::Door* Reception::choose_door() {
  Door* door = nullptr;
  for (Door& each : doors_) {
    door = !each.is_hung() && (door == nullptr || each.load() < door->load()) ? &each : door;
  }
  if ((door == nullptr || door->load() >= busy_load) &&
      doors_.size() < std::clamp<size_t>(limit_on_open_files() / open_files_per_door, 1, most_doors) &&
      now() >= next_attempt_) {
    if (std::unique_ptr<Branch> thread = world_.branch("porter")) {
      return &doors_.emplace_back(*this, std::move(thread));
    }
    next_attempt_ = now() + attempt_interval;
  }
  return door;
}

void Reception::end_step(const std::shared_ptr<const RunSettings>& settings) {
  const Instant before = std::exchange(last_step_, now());
  fade_loads();
  for (const Peer peer : std::exchange(newcomers_, {})) {
    const Guest guest{choose_door(), world_.version_of(peer)};
    if (guest.door != nullptr && guest.door->branch->adopt(peer)) {
      guests_.emplace(peer, guest);
      ++guest.door->clients;
      ++guest.door->newcomers;
    }
  }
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
  door.work += static_cast<double>(load.room) / bytes_per_decision +
               static_cast<double>(decisions_per_message * (load.portions.size() + load.letters.size()));
  for (Portion& portion : load.portions) {
    if (const Peer peer = portion.part.session; guests_.contains(peer) && !on_portion_(std::move(portion))) {
      close(peer);
    }
  }
  for (const auto& [peer, message] : load.letters) {
    if (!message) {
      guests_.erase(peer);
      --door.clients;
      node_.on_close(peer);
    } else if (guests_.contains(peer) && !node_.on_message(peer, *message)) {
      close(peer);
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
