#include "trigger/porter/reception.h"

#include <cmath>

#include "core/limit.h"
#include "net/strangers.h"

namespace pluck {
namespace {

/// Loads are in decisions a second. This one takes about a quarter of a core.
constexpr Limit busy_load{"load of a busy porter", 400'000};
/// A client may turn out to fill a porter by itself, so it counts as busy until it has had time to show that.
constexpr double load_of_newcomer = 2 * busy_load.usual;
/// Of the heartbeats and answers that any client gets.
constexpr double load_of_client = 2'000;
constexpr size_t bytes_per_decision = 192;
constexpr size_t decisions_per_message = 10;
constexpr Duration load_time = 1s;
constexpr Duration fading_interval = load_time / 16;
/// A client moves only if it has at least so much of an equal part of the difference between two loads.
constexpr double least_moved_part = 1.0 / 16;
constexpr size_t most_doors = 4;
/// Each thread has a few descriptors, which must not use up those that are kept for questions and commands.
constexpr size_t open_files_per_door = 256;
constexpr Duration attempt_interval = 10s;
/// A Porter is not woken just to hear that less than this has arrived.
constexpr size_t least_reported_room = 1U << 20;

}  // namespace

Reception::Door::Door(Reception& reception, std::unique_ptr<Branch> branch)
    : thread(std::move(branch)),
      porter(thread->world(), reception.config_, [this, &reception](Porter::Load load) {
        thread->post_back(
            [this, &reception, load = std::move(load)]() mutable { reception.take(*this, std::move(load)); });
      }) {
  thread->start(porter);
}

double Reception::Door::load() const {
  return work / seconds(load_time);
}

double Reception::Door::expected_load() const {
  const auto count = static_cast<double>(clients);
  return load() + load_of_client * count + load_of_newcomer * std::min(newcomers, count);
}

void Reception::fade_loads() {
  if (last_step_ < faded_at_ + fading_interval) {
    return;
  }
  // Numbers that fade for ever would become subnormal, which is slow.
  constexpr double negligible = 1e-3;
  const double factor =
      std::exp(-seconds(last_step_ - std::exchange(faded_at_, last_step_)) / seconds(load_time));
  const auto fade = [&](double& amount) { amount = amount < negligible ? 0 : amount * factor; };
  for (Door& door : doors_) {
    fade(door.work);
    fade(door.newcomers);
  }
  for (auto& [peer, guest] : guests_) {
    fade(guest.work);
  }
  is_balance_due_ = true;
}

Reception::Door* Reception::choose_door(double (Door::*load)() const) {
  Door* door = nullptr;
  for (Door& each : doors_) {
    door = !each.thread.is_hung() && (door == nullptr || (each.*load)() < (door->*load)()) ? &each : door;
  }
  if ((door == nullptr || (door->*load)() >= static_cast<double>(busy_load())) &&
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
  last_step_ = now();
  fade_loads();
  for (const Peer peer : std::exchange(newcomers_, {})) {
    const Guest guest{choose_door(&Door::expected_load), world_.version_of(peer)};
    if (guest.door != nullptr && guest.door->thread->adopt(peer)) {
      guests_.emplace(peer, guest);
      ++guest.door->clients;
      ++guest.door->newcomers;
    }
  }
  for (Door& door : doors_) {
    door.thread.watch(last_step_);
    Porter::Errands& errands = door.errands;
    if (errands.settings != settings || !errands.outgoing.empty() || !errands.news.empty() ||
        errands.paused || errands.room_taken >= least_reported_room) {
      errands.settings = settings;
      door.thread.give([&door, due = std::exchange(errands, {.settings = settings})]() mutable {
        door.porter.run(std::move(due));
      });
    }
  }
  if (settings != nullptr && !move_ && !doors_.empty() && std::exchange(is_balance_due_, false)) {
    balance();
  }
}

/// It moves the client that leaves two Porters' loads closest to each other.
void Reception::balance() {
  const double busy_work = static_cast<double>(busy_load()) * seconds(load_time);
  Door* from = nullptr;
  for (Door& door : doors_) {
    from = door.clients > 1 && door.work >= (from == nullptr ? busy_work : from->work) ? &door : from;
  }
  Door* const to = from == nullptr ? nullptr : choose_door(&Door::load);
  if (to == nullptr || from->work - to->work < busy_work / 2) {
    return;
  }
  const double gap = from->work - to->work;
  std::pair<double, Peer> best{least_moved_part * gap / static_cast<double>(from->clients), Peer{}};
  for (const auto& [peer, guest] : guests_) {
    if (guest.door == from) {
      best = std::max(best, {std::min(guest.work, gap - guest.work), peer});
    }
  }
  if (best.second != Peer{}) {
    begin_move(best.second, *from, *to);
  }
}

void Reception::begin_move(Peer client, Door& from, Door& to) {
  move_ = {client, &to};
  from.thread.give([this, &from, client] {
    const bool is_open = from.thread->world().is_open(client);
    from.thread->give_back(client, [this, &from, is_open, queue = from.porter.let_go(client)]() mutable {
      finish_move(from, is_open, std::move(queue));
    });
  });
}

/// If the connection had closed before, its Porter tells of that as ever. From then on this thread's World
/// does.
void Reception::finish_move(Door& from, bool was_open, Porter::Queue queue) {
  auto [client, to, held] = std::exchange(move_, {}).value();
  is_balance_due_ = true;
  if (!was_open) {
    return;
  }
  --from.clients;
  const bool was_paused = from.paused.erase(client) > 0;
  if (was_paused) {
    from.errands.paused = from.paused;
  }
  if (!guests_.contains(client) || !world_.is_open(client)) {
    guests_.erase(client);
    world_.close(client);
    return;
  }
  to->thread.give(
      [to, client, queue = std::move(queue)]() mutable { to->porter.expect(client, std::move(queue)); });
  PLUCK_CHECK(to->thread->adopt(client));
  Guest& guest = guests_.at(client);
  guest.door = to;
  ++to->clients;
  from.work -= std::min(from.work, guest.work);
  to->work += guest.work;
  std::ranges::move(held.outgoing, std::back_inserter(to->errands.outgoing));
  std::ranges::move(held.news.of_rows, std::back_inserter(to->errands.news.of_rows));
  std::ranges::move(held.news.others, std::back_inserter(to->errands.news.others));
  if (was_paused) {
    pause_reading(client);
  }
}

Porter::Errands& Reception::errands_for(Peer client, const Guest& guest) {
  return move_ && move_->client == client ? move_->errands : guest.door->errands;
}

News* Reception::news_for(Peer client) {
  const auto guest = guests_.find(client);
  return guest == guests_.end() ? nullptr : &errands_for(client, guest->second).news;
}

void Reception::take(Door& door, Porter::Load load) {
  door.errands.room_taken += load.room;
  door.work += static_cast<double>(load.room) / bytes_per_decision +
               static_cast<double>(decisions_per_message * (load.portions.size() + load.letters.size()));
  for (Portion& portion : load.portions) {
    const Peer peer = portion.part.session;
    if (const auto guest = guests_.find(peer); guest != guests_.end()) {
      guest->second.work += static_cast<double>(bytes_of(*portion.batch, portion.part)) / bytes_per_decision +
                            decisions_per_message;
      if (!on_portion_(std::move(portion))) {
        close(peer);
      }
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
    errands_for(peer, guest.mapped()).outgoing.emplace_back(peer, std::nullopt);
  } else {
    world_.close(peer);
  }
}

void Reception::transmit(Peer peer, MessageKind kind, Bytes body, std::span<const Bytes> payload) {
  if (const auto guest = guests_.find(peer); guest != guests_.end()) {
    errands_for(peer, guest->second)
        .outgoing.emplace_back(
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
