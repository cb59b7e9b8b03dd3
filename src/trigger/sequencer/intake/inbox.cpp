#include "trigger/sequencer/intake/inbox.h"

namespace pluck {
namespace {

constexpr size_t crowded_bytes = 48U << 20;
/// Beyond this, clients with large queues keep their decisions. The others can add a third as much.
constexpr size_t full_bytes = 64U << 20;
constexpr size_t bytes_decoded_ahead = 2U << 20;
constexpr size_t group_bytes = 128U << 10;
constexpr size_t least_offloaded_bytes = 8U << 10;
constexpr size_t modules_per_cost = 256;
constexpr int64_t work_per_step = Budget::for_a_loop / 8;
/// Each session makes the rest of a step longer. With a fixed part, many would leave little time to take
/// their decisions.
constexpr int64_t sessions_per_part = 32;
/// What an item costs apart from its decisions.
constexpr uint64_t work_per_item = 16;
constexpr uint64_t bytes_per_work = 256;

}  // namespace

Inbox::Inbox(World& world, const Config& config, Budget& budget, Hooks hooks)
    : world_(world), config_(config), budget_(budget), hooks_(std::move(hooks)) {}

/// A quarter of the mean, or more.
bool Inbox::is_large(const Queue& queue) const {
  return 4 * queue.bytes * turns_.size() >= bytes_;
}

Inbox::Backlog Inbox::backlog_of(const Queue& queue) const {
  if (queue.items.empty()) {
    return {};
  }
  return {std::max(0ns, reviewed_at_ - std::max(queue.items.front()->arrived, held_up_at_)),
          bytes_ > crowded_bytes && is_large(queue)};
}

void Inbox::review(Instant now, bool is_held_up) {
  reviewed_at_ = now;
  held_up_at_ = is_held_up ? now : held_up_at_;
}

Inbox::Backlog Inbox::backlog_of(Peer peer) const {
  const auto found = queues_.find(peer);
  return found == queues_.end() ? Backlog{} : backlog_of(found->second);
}

bool Inbox::add(Peer peer, const Message& message) {
  if (message.kind != Submit::kind && message.kind != Excess::kind && message.kind != Command::kind) {
    return false;
  }
  add(peer, std::make_shared<Item>(message));
  return true;
}

void Inbox::add(Peer peer, std::shared_ptr<Item> item) {
  Queue& queue = queues_[peer];
  if (queue.items.empty()) {
    queue.turn = std::max(queue.turn, turn_);
    turns_.emplace(queue.turn, peer);
  }
  item->arrived = world_.now();
  queue.bytes += item->room();
  bytes_ += item->room();
  queue.items.push_back(std::move(item));
  if (bytes_ > full_bytes && is_large(queue)) {
    world_.pause_reading(peer);
  }
}

std::shared_ptr<const RunSettings> Inbox::settings_for_porters() const {
  return bytes_ <= bytes_decoded_ahead / 2 ? settings() : nullptr;
}

void Inbox::on_close(Peer peer) {
  if (const auto closed = queues_.extract(peer)) {
    turns_.erase({closed.mapped().turn, peer});
    bytes_ -= closed.mapped().bytes;
  }
}

/// A decision of a few bytes may select every module, so on a large detector fewer bytes are worth a thread.
void Inbox::start_decoding(std::vector<std::shared_ptr<Item>> items, size_t bytes) {
  const size_t cost = bytes * (1 + config_.detector.modules / modules_per_cost);
  for (const std::shared_ptr<Item>& item : items) {
    item->settings = hooks_.settings();
    item->is_decoded.store(false, std::memory_order_relaxed);
  }
  world_.offload(cost < least_offloaded_bytes ? Worker::none : Worker::any,
                 [items = std::move(items), &config = config_] {
                   for (const std::shared_ptr<Item>& item : items) {
                     item->decode(config);
                   }
                 });
}

/// Whether the item is decoded for the present settings. If they have changed, its decoding begins again.
bool Inbox::make_ready(const std::shared_ptr<Item>& item) {
  if (item->is_decoded.load(std::memory_order_acquire) && item->settings != hooks_.settings()) {
    start_decoding({item}, item->bytes);
  }
  return item->is_decoded.load(std::memory_order_acquire);
}

/// Waking a thread costs as much as decoding dozens of decisions, so items go to one in large groups.
void Inbox::decode_ahead() {
  std::vector<std::shared_ptr<Item>> group;
  size_t bytes = 0;
  const auto hand_over = [&] { start_decoding(std::exchange(group, {}), std::exchange(bytes, 0)); };
  for (const auto& [turn, peer] : turns_) {
    Queue& queue = queues_.at(peer);
    const size_t most_started = bytes_decoded_ahead / turns_.size();
    const bool has_room = queue.started_bytes <= most_started / 2;
    while (has_room && queue.started < queue.items.size() && queue.started_bytes <= most_started) {
      const std::shared_ptr<Item>& item = queue.items[queue.started++];
      queue.started_bytes += item->bytes;
      if (item->settings == nullptr) {
        group.push_back(item);
        bytes += item->bytes;
      }
      if (bytes >= group_bytes) {
        hand_over();
      }
    }
  }
  if (!group.empty()) {
    hand_over();
  }
}

bool Inbox::step() {
  decode_ahead();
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
  bool any_needs_decoding = false;
  for (auto next = turns_.begin(); next != turns_.end();) {
    const std::pair<int64_t, Peer> place = *next;
    Queue& queue = queues_.at(place.second);
    any_needs_decoding = any_needs_decoding || queue.started == 0;
    if (queue.started == 0 || !make_ready(queue.items.front()) || hooks_.holds(place.second)) {
      ++next;
    } else if (budget_.is_spent()) {
      return true;
    } else {
      take_turn(place.second, queue);
      next = turns_.upper_bound(place);
    }
  }
  return any_needs_decoding;
}

void Inbox::take_turn(Peer peer, Queue& queue) {
  const int64_t left_before = budget_.left();
  budget_.spend(work_per_item);
  if (pass_on(peer, queue)) {
    const size_t size = queue.items.front()->bytes;
    const size_t room = queue.items.front()->room();
    stays_.add(world_.now() - queue.items.front()->arrived);
    queue.items.pop_front();
    --queue.started;
    queue.started_bytes -= size;
    queue.bytes -= room;
    bytes_ -= room;
    budget_.spend(size / bytes_per_work);
  }
  turns_.erase({queue.turn, peer});
  turn_ = std::max(turn_, queue.turn);
  queue.turn = turn_ + (left_before - budget_.left());
  if (!queue.items.empty()) {
    turns_.emplace(queue.turn, peer);
  }
}

bool Inbox::pass_on(Peer peer, Queue& queue) {
  Item& item = *queue.items.front();
  PLUCK_CHECK(item.settings == hooks_.settings());
  if (auto* candidates = std::get_if<std::vector<Candidate>>(&item.content)) {
    item.passed = hooks_.on_batch(peer, *candidates, item.passed, backlog_of(queue));
    return item.passed == candidates->size();
  }
  if (const auto* excess = std::get_if<Excess>(&item.content)) {
    hooks_.on_excess(peer, *excess);
  } else if (const auto* command = std::get_if<Command>(&item.content)) {
    hooks_.on_command(peer, *command);
  } else {
    hooks_.on_malformed(peer);
  }
  return true;
}

}  // namespace pluck
