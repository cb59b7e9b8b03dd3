#include "trigger/porter/porter.h"

#include "format/trigger_messages.h"
#include "trigger/model/intake_room.h"

namespace pluck {
namespace {

constexpr Duration batch_interval = 1ms;
/// The sequencer takes all loads in each step, so this stops the porter only while that thread stands still.
constexpr size_t most_room_under_way = 8U << 20;
/// Beyond this, clients with large queues keep their decisions, where nobody sees how long they wait.
constexpr size_t most_room = 64U << 20;
/// So the Throttle is told before that. Decisions with many hits fill it in a fraction of a second.
constexpr size_t crowded_room = most_room / 4 * 3;
/// Fewer decisions than the least credit are no backlog. If they wait, this thread hardly runs, and refusing
/// them would not help.
constexpr size_t least_backlog = 256;
constexpr size_t message_overhead = 256;

size_t room_of(const Message& message) {
  return message_overhead + message.body.size() + message.payload.size();
}

}  // namespace

size_t Porter::Waiting::room() const {
  const auto* submissions = std::get_if<Submissions>(&what);
  return submissions != nullptr ? message_overhead + submissions->bytes() : room_of(std::get<Message>(what));
}

size_t Porter::Waiting::decisions() const {
  const auto* submissions = std::get_if<Submissions>(&what);
  return submissions != nullptr ? submissions->count() : 0;
}

void Porter::enter(Queue& queue, const Waiting& waiting) {
  queue.room += waiting.room();
  room_ += waiting.room();
  decisions_ += waiting.decisions();
}

void Porter::leave(Queue& queue, const Waiting& waiting) {
  queue.room -= waiting.room();
  room_ -= waiting.room();
  decisions_ -= waiting.decisions();
}

void Porter::run(Errands errands) {
  for (auto& [peer, message] : errands.outgoing) {
    if (message) {
      world_.transmit(peer, message->kind, std::move(message->body), std::span(&message->payload, 1));
    } else {
      world_.close(peer);
    }
  }
  answers_.send(std::move(errands.news));
  if (!can_deliver()) {
    free_since_ = world_.now();
  }
  settings_ = std::move(errands.settings);
  room_under_way_ -= errands.room_taken;
  if (errands.paused) {
    paused_ = std::move(*errands.paused);
    resume_reading();
  }
}

void Porter::resume_reading() {
  has_paused_others_ = false;
  world_.resume_reading();
  for (const Peer peer : paused_) {
    world_.pause_reading(peer);
  }
}

Porter::Queue Porter::let_go(Peer peer) {
  auto removed = queues_.extract(peer);
  if (!removed || removed.mapped().waiting.empty()) {
    return {};
  }
  Queue& queue = removed.mapped();
  for (const Waiting& waiting : queue.waiting) {
    leave(queue, waiting);
  }
  std::erase(line_, peer);
  return std::move(queue);
}

void Porter::on_open(Peer peer) {
  if (auto moved = expected_.extract(peer); moved && !moved.mapped().waiting.empty()) {
    Queue& queue = queues_[peer] = std::move(moved.mapped());
    for (const Waiting& waiting : queue.waiting) {
      enter(queue, waiting);
    }
    line_.push_back(peer);
  }
}

/// The client repeats whatever has had no final answer, so what still waits here is of no use.
void Porter::on_close(Peer peer) {
  let_go(peer);
  closed_.push_back(peer);
}

bool Porter::on_message(Peer peer, const Message& message) {
  Waiting waiting{message, world_.now()};
  if (message.kind == Submit::kind) {
    std::optional<Submissions> submissions = Submissions::of(message);
    if (!submissions) {
      return false;
    }
    waiting.what = std::move(*submissions);
  }
  Queue& queue = queues_[peer];
  if (queue.waiting.empty()) {
    line_.push_back(peer);
  }
  enter(queue, queue.waiting.emplace_back(std::move(waiting)));
  if (room_ > most_room && is_large_part(queue.room, room_, line_.size())) {
    has_paused_others_ = true;
    world_.pause_reading(peer);
  }
  return true;
}

bool Porter::can_deliver() const {
  return settings_ != nullptr && room_under_way_ <= most_room_under_way;
}

Instant Porter::step() {
  if (!closed_.empty()) {
    Load load;
    for (const Peer peer : std::exchange(closed_, {})) {
      load.letters.emplace_back(peer, std::nullopt);
    }
    deliver_(std::move(load));
  }
  const auto is_ready = [this] { return !line_.empty() && can_deliver(); };
  if (const Instant now = world_.now(); is_ready() && now >= next_delivery_) {
    deliver(now);
    next_delivery_ = line_.empty() ? now + batch_interval : now;
  }
  if (has_paused_others_ && room_ <= most_room) {
    resume_reading();
  }
  return is_ready() ? next_delivery_ : never;
}

Duration Porter::wait_of(const Queue& queue, Instant now) const {
  return decisions_ < least_backlog ? 0ns : now - std::max(queue.waiting.front().arrived, free_since_);
}

void Porter::deliver(Instant now) {
  BatchMaker maker(settings_, config_, decisions_, room_);
  Load load;
  for (size_t turns = line_.size(); turns > 0 && !maker.is_full(); --turns) {
    const Peer peer = line_.front();
    Queue& queue = queues_.at(peer);
    const bool has_part = std::holds_alternative<Submissions>(queue.waiting.front().what);
    if (has_part) {
      load.portions.push_back({.waited = wait_of(queue, now)});
    }
    if (!take_decisions(peer, queue, maker)) {
      let_go(peer);
      world_.close(peer);
      continue;
    }
    take_letters(peer, queue, load);
    line_.pop_front();
    if (!queue.waiting.empty()) {
      line_.push_back(peer);
      if (has_part) {
        load.portions.back().next_waited = wait_of(queue, now);
        load.portions.back().crowds = room_ > crowded_room && is_large_part(queue.room, room_, line_.size());
      }
    }
  }
  const SharedBatch batch = std::move(maker).finish();
  PLUCK_CHECK(batch->parts.size() == load.portions.size());
  for (size_t index = 0; Portion & portion : load.portions) {
    portion.batch = batch;
    portion.part = batch->parts[index++];
    load.room += bytes_of(*batch, portion.part);
  }
  room_under_way_ += load.room;
  deliver_(std::move(load));
}

bool Porter::take_decisions(Peer peer, Queue& queue, BatchMaker& maker) {
  while (!queue.waiting.empty() && !maker.is_full()) {
    Waiting& first = queue.waiting.front();
    auto* submissions = std::get_if<Submissions>(&first.what);
    if (submissions == nullptr) {
      break;
    }
    leave(queue, first);
    const bool is_sound = maker.add(peer, *submissions);
    if (!is_sound || submissions->count() > 0) {
      enter(queue, first);
      return is_sound;
    }
    queue.waiting.pop_front();
  }
  return true;
}

/// The decisions behind them are left to the next batch, since a command may change what becomes of those.
void Porter::take_letters(Peer peer, Queue& queue, Load& load) {
  for (; !queue.waiting.empty() && std::holds_alternative<Message>(queue.waiting.front().what);
       queue.waiting.pop_front()) {
    leave(queue, queue.waiting.front());
    load.room += queue.waiting.front().room();
    load.letters.emplace_back(peer, std::get<Message>(std::move(queue.waiting.front().what)));
  }
}

}  // namespace pluck
