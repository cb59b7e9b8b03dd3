#include "trigger/intake/inbox.h"

namespace pluck {
namespace {

constexpr size_t crowded_bytes = 48U << 20;
/// Beyond this, clients keep their decisions. Reading must not take the time that would clear the backlog.
constexpr size_t full_bytes = 64U << 20;
constexpr size_t item_overhead = 256;
constexpr size_t bytes_decoded_ahead = 2U << 20;
constexpr size_t group_bytes = 128U << 10;
constexpr size_t least_offloaded_bytes = 8U << 10;
constexpr size_t bytes_per_step = 64U << 10;

}  // namespace

Inbox::Inbox(World& world, const Config& config, const Budget& budget, Hooks hooks)
    : world_(world), config_(config), budget_(budget), hooks_(std::move(hooks)) {}

bool Inbox::is_crowded() const {
  return bytes_ > crowded_bytes;
}

bool Inbox::add(Peer peer, const Message& message) {
  const auto item = std::make_shared<Item>();
  const auto keep = [&](Command command) { item->command = command; };
  if (message.kind != Submit::kind && !dispatch<Command>(message, keep)) {
    return false;
  }
  item->peer = peer;
  item->arrived = world_.now();
  item->body = message.body;
  bytes_ += item->body.size() + item_overhead;
  items_.push_back(item);
  if (bytes_ > full_bytes) {
    world_.pause_reading(peer);
  }
  return true;
}

/// Waking a thread costs as much as decoding dozens of decisions, so items go to one in large groups.
void Inbox::decode_ahead() {
  while (started_ < items_.size() && started_bytes_ + group_bytes <= bytes_decoded_ahead) {
    std::vector<std::shared_ptr<Item>> group;
    size_t bytes = 0;
    while (started_ < items_.size() && bytes < group_bytes) {
      Item& item = *group.emplace_back(items_[started_++]);
      item.settings = hooks_.settings();
      bytes += item.body.size();
    }
    started_bytes_ += bytes;
    const auto decode = [group = std::move(group), &config = config_] {
      for (const std::shared_ptr<Item>& item : group) {
        if (!item->command) {
          item->candidates = read_candidates(item->body.view(), *item->settings, config);
        }
        item->is_decoded.store(true, std::memory_order_release);
      }
    };
    world_.offload(bytes < least_offloaded_bytes ? Worker::none : Worker::any, decode);
  }
}

bool Inbox::step() {
  const bool more_is_ready = pass_on();
  if (bytes_ <= full_bytes) {
    world_.resume_reading();
  }
  return more_is_ready;
}

bool Inbox::pass_on(Item& item) {
  if (item.command) {
    hooks_.on_command(item.peer, *item.command);
    return true;
  }
  if (item.settings != hooks_.settings()) {
    item.settings = hooks_.settings();
    item.candidates = read_candidates(item.body.view(), *item.settings, config_);
  }
  const std::optional<size_t> next = hooks_.on_batch(item.peer, item.candidates, item.passed);
  item.passed = next.value_or(0);
  return !next;
}

bool Inbox::pass_on() {
  decode_ahead();
  for (size_t passed = 0; !items_.empty() && items_.front()->is_decoded.load(std::memory_order_acquire);) {
    if (passed >= bytes_per_step || budget_.is_spent() || !pass_on(*items_.front())) {
      return true;
    }
    const std::shared_ptr<Item> item = std::move(items_.front());
    items_.pop_front();
    stays_.add(world_.now() - item->arrived);
    --started_;
    started_bytes_ -= item->body.size();
    bytes_ -= item->body.size() + item_overhead;
    passed += item->body.size() + item_overhead;
  }
  return started_ == 0 && !items_.empty();
}

}  // namespace pluck
