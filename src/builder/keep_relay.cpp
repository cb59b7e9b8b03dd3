#include "builder/keep_relay.h"

#include <algorithm>

namespace pluck {
namespace {

/// A node that says nothing for this long after a Keep is hung up on. An idle connection to a frozen node
/// would otherwise stay open, and pass for a way to it.
constexpr Duration patience = 1s;
/// Neighbouring nodes that were lost within this time are reported as one range.
constexpr Duration lost_together = 1s;

}  // namespace

KeepRelay::KeepRelay(World& world, const Config& config)
    : world_(world), readouts_(config.nodes_of(Role::readout)) {
  for (const Node& node : readouts_) {
    closed_since_[node.index] = world_.now();
  }
}

bool KeepRelay::pass_on(Peer leader, const KeepVia& via) {
  if (via.readout >= readouts_.size()) {
    return false;
  }
  if (const Peer peer = peer_of(readouts_[via.readout]); world_.is_open(peer)) {
    world_.send(peer, via.keep);
    Errand& errand = errands_[via.readout];
    errand.leader = leader;
    errand.silence.expect_answer(world_.now());
  }
  return true;
}

bool KeepRelay::on_message(Peer readout, const Message& message) {
  const auto errand = errands_.find(index_of(readout, readouts_).value());
  if (errand == errands_.end()) {
    return false;
  }
  errand->second.silence.heard();
  return dispatch<Kept>(message, [&](Kept kept) {
    world_.send(errand->second.leader, KeptVia{errand->first, std::move(kept)});
  });
}

void KeepRelay::on_open(Peer readout) {
  closed_since_.erase(index_of(readout, readouts_).value());
}

void KeepRelay::on_close(Peer readout) {
  const uint32_t index = index_of(readout, readouts_).value();
  closed_since_.emplace(index, world_.now());
  errands_.erase(index);
}

Instant KeepRelay::step() {
  Instant due = never;
  for (auto& [index, errand] : errands_) {
    if (errand.silence.has_lasted(patience, world_.now())) {
      errand.silence.heard();
      world_.close(peer_of(readouts_[index]));
    }
    due = std::min(due, errand.silence.reaches(patience));
  }
  return due;
}

std::vector<Unreached> KeepRelay::unreached() const {
  std::vector<Unreached> ranges;
  for (const auto& [index, since] : closed_since_) {
    const Duration lasted = world_.now() - since;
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
