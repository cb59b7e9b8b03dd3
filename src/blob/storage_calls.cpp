#include "blob/storage_calls.h"

namespace pluck {
namespace {

constexpr Duration review_interval = 50ms;
constexpr Duration longest_idle = 3s;
constexpr Duration longest_patience = 30s;

}  // namespace

std::optional<StorageId> StorageCalls::node_of(Peer peer) const {
  const std::optional<uint32_t> index = index_of(peer_of(dialled_node(peer)), nodes_);
  return index && this->peer(StorageId{*index}) == peer ? std::optional(StorageId{*index}) : std::nullopt;
}

void StorageCalls::add(StorageId node, Call call) {
  Line& line = lines_.try_emplace(node, Line{.patience = patience_}).first->second;
  if (line.calls.empty()) {
    line.active_at = world_.now();
  }
  if (world_.is_open(peer(node))) {
    std::exchange(call.send, {})(peer(node));
  }
  line.calls.emplace(requests_, std::move(call));
}

bool StorageCalls::on_message(Peer peer, const Message& message) {
  uint64_t request = 0;
  Decoder(message.body.view()).get(request);
  const auto found = lines_.find(node_of(peer).value());
  if (found == lines_.end() || !found->second.calls.contains(request)) {
    return false;
  }
  Line& line = found->second;
  const Duration took = world_.now() - std::exchange(line.active_at, world_.now());
  line.patience = std::clamp(std::max(4 * took, line.patience * 63 / 64), patience_, longest_patience);
  line.calls.extract(request).mapped().done(&message);
  return true;
}

void StorageCalls::on_close(Peer peer) {
  if (const auto found = lines_.find(node_of(peer).value()); found != lines_.end()) {
    found->second.is_closing = false;
    for (const auto& [request, call] : std::exchange(found->second.calls, {})) {
      call.done(nullptr);
    }
  }
}

Instant StorageCalls::step() {
  for (auto& [node, line] : lines_) {
    tend(node, line);
  }
  // A line that has needed more patience is remembered for longer.
  std::erase_if(lines_, [this](const auto& entry) {
    const auto& [node, line] = entry;
    return line.calls.empty() && !world_.is_open(peer(node)) &&
           world_.now() > line.active_at + longest_idle + 8 * line.patience;
  });
  return lines_.empty() ? never : world_.now() + review_interval;
}

void StorageCalls::tend(StorageId node, Line& line) {
  const Duration waited = world_.now() - line.active_at;
  if (line.is_closing) {
    return;
  }
  if (line.calls.empty()) {
    if (waited > longest_idle) {
      hang_up(node, line);
    }
  } else if (!world_.is_open(peer(node))) {
    world_.dial_once(peer(node));
    if (waited > patience_ / 4) {
      on_close(peer(node));
    }
  } else if (waited > line.patience) {
    line.patience = std::min(2 * line.patience, longest_patience);
    hang_up(node, line);
  } else {
    for (auto& [request, call] : line.calls) {
      if (call.send) {
        std::exchange(call.send, {})(peer(node));
      }
    }
  }
}

void StorageCalls::hang_up(StorageId node, Line& line) {
  if (world_.is_open(peer(node))) {
    line.is_closing = true;
    world_.close(peer(node));
  }
}

}  // namespace pluck
