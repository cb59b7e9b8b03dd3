#include "trigger/sequencer/intake/inbox.h"

#include <absl/container/inlined_vector.h>

namespace pluck {
namespace {

constexpr size_t crowded_bytes = room_for_an_outage / 4 * 3;
/// Beyond this, clients with large queues keep their decisions.
constexpr size_t full_bytes = room_for_an_outage;
/// A decision of 20 bytes may select thousands of modules. Behind this backlog, rows that take so many times
/// their encoded bytes wait in that form.
constexpr size_t roomy_bytes = 16U << 20;
constexpr size_t most_inflation = 32;
constexpr size_t item_overhead = 256;
/// For so long a session that is held may keep the batches in memory that it has a part of.
constexpr Duration longest_attachment = 1s;
/// After a takeover or a hold-up, a Porter may be crowded for so long by what its clients have gathered.
constexpr Duration time_to_catch_up = 2s;
constexpr int64_t work_per_step = Budget::for_a_loop / 8;
/// Each session makes the rest of a step longer. With a fixed part, many would leave little time to take
/// their decisions.
constexpr int64_t sessions_per_part = 32;
/// By so much a session may get ahead of the others, for the sake of whole batches.
constexpr int64_t most_lead = work_per_step;
/// What an item costs apart from its decisions.
constexpr uint64_t work_per_item = 16;
constexpr uint64_t bytes_per_work = 256;
/// For putting one into a batch.
constexpr uint64_t work_per_row = 4;

}  // namespace

Inbox::Inbox(World& world, const Config& config, Budget& budget, Hooks hooks)
    : world_(world), config_(config), budget_(budget), hooks_(std::move(hooks)) {}

Inbox::Backlog Inbox::backlog_of(const Queue& queue) const {
  const Instant since = queue.items.empty() ? queue.porter_since : queue.items.front().arrived;
  if (since == never) {
    return {};
  }
  return {std::max(0ns, reviewed_at_ - std::max(since, held_up_at_)),
          (bytes_ > crowded_bytes && is_large(queue)) ||
              (queue.crowds_porter && reviewed_at_ > caught_up_at_.value_or(never))};
}

void Inbox::review(Instant now, bool is_held_up) {
  reviewed_at_ = now;
  held_up_at_ = is_held_up ? now : held_up_at_;
  if (is_held_up || !caught_up_at_) {
    caught_up_at_ = now + time_to_catch_up;
  }
}

Inbox::Backlog Inbox::backlog_of(Peer peer) const {
  const auto found = queues_.find(peer);
  return found == queues_.end() ? Backlog{} : backlog_of(found->second);
}

bool Inbox::add(Peer peer, const Message& message) {
  if (message.kind == Excess::kind || message.kind == Command::kind) {
    append(peer, queues_[peer], {message, world_.now()});
    return true;
  }
  std::optional<Submissions> submissions =
      message.kind == Submit::kind ? Submissions::of(message) : std::nullopt;
  if (submissions) {
    append(peer, queues_[peer], {std::move(*submissions), world_.now()});
  }
  return submissions.has_value();
}

void Inbox::add(Portion portion) {
  const Instant now = world_.now();
  const Instant arrived = now - portion.waited;
  const Peer peer = portion.part.session;
  Queue& queue = queues_[peer];
  queue.porter_since = portion.next_waited ? now - *portion.next_waited : never;
  queue.crowds_porter = portion.crowds;
  const auto& [batch, part, waited, next_waited, crowds] = portion;
  const size_t encoded = batch->encoded_starts[part.end] - batch->encoded_starts[part.begin];
  if (bytes_ > roomy_bytes && bytes_of(*batch, part) > item_overhead + most_inflation * encoded) {
    append(peer, queue, {Submissions(*batch, part), arrived});
  } else {
    append(peer, queue, {std::move(portion), arrived});
  }
}

void Inbox::append(Peer peer, Queue& queue, Item item) {
  if (queue.items.empty()) {
    queue.turn = std::max(queue.turn, turn_);
    turns_.emplace(queue.turn, peer);
  }
  measure(queue, queue.items.emplace_back(std::move(item)));
  if (bytes_ > full_bytes && is_large(queue)) {
    world_.pause_reading(peer);
  }
}

void Inbox::measure(Queue& queue, Item& item) {
  size_t room = item_overhead;
  if (const auto* portion = std::get_if<Portion>(&item.what)) {
    room += bytes_of(*portion->batch, portion->part);
  } else if (const auto* submissions = std::get_if<Submissions>(&item.what)) {
    room += submissions->bytes();
  } else {
    room += std::get<Message>(item.what).body.size() + std::get<Message>(item.what).payload.size();
  }
  queue.bytes = queue.bytes - item.room + room;
  bytes_ = bytes_ - item.room + room;
  item.room = room;
}

void Inbox::on_close(Peer peer) {
  if (const auto closed = queues_.extract(peer)) {
    turns_.erase({closed.mapped().turn, peer});
    bytes_ -= closed.mapped().bytes;
  }
}

void Inbox::turn_back(Queue& queue, Item& item) {
  const Portion portion = std::get<Portion>(std::move(item.what));
  item.what = Submissions(*portion.batch, portion.part);
  measure(queue, item);
  budget_.spend(item.room / bytes_per_work);
}

/// One row in each batch would keep all that the others have sent in memory, for as long as it is held.
void Inbox::detach(Queue& queue) {
  const Instant old = reviewed_at_ - longest_attachment;
  for (; queue.detached < queue.items.size() && queue.items[queue.detached].arrived < old &&
         !budget_.is_spent();
       ++queue.detached) {
    Item& item = queue.items[queue.detached];
    if (const auto* portion = std::get_if<Portion>(&item.what);
        portion != nullptr && portion->batch->parts.size() > 1) {
      turn_back(queue, item);
    }
  }
}

bool Inbox::step() {
  // With a budget of its own, the step's last turn ends with it. Otherwise a step would do up to half as much
  // again, depending on how the clients have cut their batches.
  const int64_t work =
      std::min(budget_.left(), work_per_step * (1 + std::ssize(queues_) / sessions_per_part));
  const Budget of_loop = std::exchange(budget_, Budget(work));
  const bool more_is_ready = take_turns();
  budget_ = Budget(of_loop.left() - (work - budget_.left()));
  if (bytes_ <= full_bytes) {
    world_.resume_reading();
  }
  return more_is_ready;
}

bool Inbox::take_turns() {
  for (auto next = turns_.begin(); next != turns_.end();) {
    const std::pair<int64_t, Peer> place = *next;
    Queue& queue = queues_.at(place.second);
    if (hooks_.holds(place.second)) {
      detach(queue);
      ++next;
    } else if (budget_.is_spent()) {
      return true;
    } else {
      turn_ = std::max(turn_, queue.turn);
      const Peer first = first_for(place.second, queue);
      take_turn(first, queues_.at(first));
      next = turns_.lower_bound(place);
    }
  }
  turn_ = last_turn_;
  return false;
}

Peer Inbox::first_for(Peer peer, const Queue& queue) const {
  const auto shares_batch = [](const Queue& each) {
    const auto* portion = std::get_if<Portion>(&each.items.front().what);
    return portion != nullptr && portion->batch->parts.size() > 1;
  };
  if (queue.items.size() == 1 || !shares_batch(queue)) {
    return peer;
  }
  Instant oldest = queue.items.front().arrived;
  for (auto next = turns_.begin(); next != turns_.end() && next->first <= turn_ + most_lead; ++next) {
    if (const Queue& other = queues_.at(next->second);
        other.items.front().arrived < oldest && shares_batch(other) && !hooks_.holds(next->second)) {
      oldest = other.items.front().arrived;
      peer = next->second;
    }
  }
  return peer;
}

void Inbox::take_turn(Peer peer, Queue& queue) {
  const int64_t left_before = budget_.left();
  const bool has_rows = prepare(peer, queue);
  if (const int64_t work = left_before - budget_.left(); !has_rows) {
    end_turn(peer, queue, work, true);
  } else {
    offer_batch(peer, std::get<Portion>(queue.items.front().what).batch, work);
  }
}

void Inbox::offer_batch(Peer peer, SharedBatch batch, int64_t work_so_far) {
  absl::InlinedVector<Offer, 4> offers;
  absl::InlinedVector<Queue*, 4> queues;
  for (const Batch::Part& part : batch->parts) {
    const auto found = queues_.find(part.session);
    if (found == queues_.end() || found->second.items.empty()) {
      continue;
    }
    Queue& queue = found->second;
    const auto* portion = std::get_if<Portion>(&queue.items.front().what);
    if (portion != nullptr && portion->batch == batch &&
        (part.session == peer || (queue.turn <= turn_ + most_lead && !hooks_.holds(part.session)))) {
      offers.push_back({portion->part, backlog_of(queue)});
      queues.push_back(&queue);
    }
  }
  const auto part_of = [&](size_t index) -> Batch::Part& {
    return std::get<Portion>(queues[index]->items.front().what).part;
  };
  int64_t common_work = budget_.left();
  hooks_.on_batch(batch, offers);
  common_work -= budget_.left();
  int64_t rows = 0;
  for (size_t index = 0; index < offers.size(); ++index) {
    rows += offers[index].part.begin - part_of(index).begin;
    common_work -= offers[index].work;
  }
  for (size_t index = 0; index < offers.size(); ++index) {
    const auto& [part, backlog, own_work] = offers[index];
    const int64_t taken = part.begin - std::exchange(part_of(index).begin, part.begin);
    end_turn(part.session, *queues[index],
             own_work + common_work * taken / std::max<int64_t>(rows, 1) +
                 (part.session == peer ? work_so_far : 0),
             part.begin == part.end);
  }
}

void Inbox::end_turn(Peer peer, Queue& queue, int64_t work, bool is_item_done) {
  uint64_t own_work = work_per_item;
  if (is_item_done) {
    const Item& item = queue.items.front();
    stays_.add(world_.now() - item.arrived);
    queue.bytes -= item.room;
    bytes_ -= item.room;
    own_work += item.room / bytes_per_work;
    queue.items.pop_front();
    queue.detached -= std::min<size_t>(queue.detached, 1);
  }
  budget_.spend(own_work);
  turns_.erase({queue.turn, peer});
  queue.turn = std::max(turn_, queue.turn) + work + static_cast<int64_t>(own_work);
  last_turn_ = std::max(last_turn_, queue.turn);
  if (!queue.items.empty()) {
    turns_.emplace(queue.turn, peer);
  }
}

bool Inbox::make_batch(Peer peer, Queue& queue) {
  Item& item = queue.items.front();
  auto& submissions = std::get<Submissions>(item.what);
  BatchMaker maker(settings(), config_, submissions.count(), submissions.bytes());
  const bool is_sound = maker.add(peer, submissions);
  const SharedBatch batch = std::move(maker).finish();
  budget_.spend(work_per_row * batch->size() + batch->encoded.size() / Budget::decoded_bytes_per_unit);
  if (!is_sound) {
    return false;
  }
  if (submissions.count() > 0) {
    measure(queue, item);
    queue.items.push_front({Portion{}, item.arrived});
    ++queue.detached;
  }
  queue.items.front().what = Portion{batch, batch->parts.front()};
  measure(queue, queue.items.front());
  return true;
}

bool Inbox::prepare(Peer peer, Queue& queue) {
  const auto first = [&]() -> auto* { return &queue.items.front().what; };
  if (const auto* message = std::get_if<Message>(first())) {
    if (!dispatch<Excess>(*message, [&](const Excess& excess) { hooks_.on_excess(peer, excess); }) &&
        !dispatch<Command>(*message, [&](const Command& command) { hooks_.on_command(peer, command); })) {
      hooks_.on_malformed(peer);
    }
    return false;
  }
  if (const auto* made = std::get_if<Portion>(first());
      made != nullptr && made->batch->settings != settings()) {
    turn_back(queue, queue.items.front());
  }
  if (std::holds_alternative<Submissions>(*first()) && !make_batch(peer, queue)) {
    hooks_.on_malformed(peer);
    return false;
  }
  return true;
}

}  // namespace pluck
