#include "builder/dialler.h"

#include <algorithm>

namespace pluck {
namespace {

/// Work for a node waits this long for its first connection, and after that not at all.
constexpr Duration time_to_open = 250ms;
constexpr Duration review_interval = 100ms;
constexpr Duration longest_idle = 30s;
/// Neighbouring nodes that were lost within this time are reported as one range.
constexpr Duration lost_together = 1s;

}  // namespace

Dialler::Dialler(World& world, std::span<const Node> nodes, std::span<const uint32_t> neighbours)
    : world_(world), nodes_(nodes), lines_(nodes.size()) {
  for (const uint32_t index : neighbours) {
    lines_[index].is_neighbour = true;
    world_.keep_open(peer(index));
    use(index);
  }
}

Dialler::State Dialler::use(uint32_t index) {
  Line& line = lines_[index];
  if (!line.is_neighbour || !line.is_used) {
    line.used_at = world_.now();
  }
  if (!std::exchange(line.is_used, true)) {
    line.closed_since = line.used_at;
    line.opening_until = line.used_at + time_to_open;
    world_.dial_once(peer(index));
    next_review_ = std::min(next_review_, line.used_at + review_interval);
  }
  return state_of(index);
}

Dialler::State Dialler::state_of(uint32_t index) const {
  if (world_.is_open(peer(index))) {
    return State::open;
  }
  return world_.now() < lines_[index].opening_until ? State::opening : State::unreached;
}

void Dialler::on_close(uint32_t index) {
  lines_[index].closed_since = lines_[index].opening_until = world_.now();
}

Instant Dialler::step() {
  const Instant now = world_.now();
  if (now < next_review_) {
    return next_review_;
  }
  next_review_ = never;
  for (uint32_t index = 0; index < lines_.size(); ++index) {
    Line& line = lines_[index];
    if (line.is_neighbour || !line.is_used) {
      continue;
    }
    if (now - line.used_at >= longest_idle) {
      line.is_used = false;
      world_.close(peer(index));
    } else {
      world_.dial_once(peer(index));
      next_review_ = now + review_interval;
    }
  }
  return next_review_;
}

bool Dialler::reaches_neighbours() const {
  return std::ranges::all_of(nodes_, [this](const Node& node) {
    return !lines_[node.index].is_neighbour || world_.is_open(peer_of(node));
  });
}

std::vector<Unreached> Dialler::unreached() const {
  std::vector<Unreached> ranges;
  for (uint32_t index = 0; index < lines_.size(); ++index) {
    if (!lines_[index].is_used || state_of(index) != State::unreached) {
      continue;
    }
    const Duration lasted = world_.now() - lines_[index].closed_since;
    if (ranges.empty() || ranges.back().readouts.end != index ||
        std::chrono::abs(ranges.back().lasted - lasted) > lost_together) {
      ranges.push_back({{index, index}, lasted});
    }
    ++ranges.back().readouts.end;
    ranges.back().lasted = std::min(ranges.back().lasted, lasted);
  }
  return ranges;
}

}  // namespace pluck
