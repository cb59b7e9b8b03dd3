#include "sim/bounds.h"

namespace pluck::sim {
namespace {

/// Both are many times what the busiest healthy trial reaches.
constexpr size_t max_queued_bytes = 48U << 20;
constexpr uint64_t max_events_per_second = 400'000;
/// For clusters of hundreds of nodes, whose busiest second is the one in which they connect.
constexpr uint64_t max_events_per_node_and_second = 2'500;
/// A step takes no time here, so the work for claims is counted. A range costs a tenth of this, so a node
/// that falls behind at this price spends more than a tenth of its time on them.
constexpr Duration time_per_claimed_range = 2us;
constexpr Duration longest_work_for_claims = 1s;

}  // namespace

void BoundsChecker::on_transmit(NodeId from, NodeId to, const Message& message) {
  findings_.require(network_.world(from).queued_bytes(peer_of(to)) <= max_queued_bytes, "bounded",
                    "{} goes on queuing for {}", network_.name(from), network_.name(to));
  dispatch<Keep>(message, [&](Keep keep) { listen(listeners_[{from, to}], std::move(keep)); });
}

void BoundsChecker::listen(Listener& listener, Keep keep) {
  charge(listener, keep);
  if (!listener.assembler.has_base(keep, listener.in_force)) {
    return;  // Its base went by another route.
  }
  if (std::optional<Keep> whole = listener.assembler.add(std::move(keep), listener.in_force)) {
    listener.in_force = std::move(*whole);
    check(listener.in_force);
  }
}

void BoundsChecker::charge(Listener& listener, const Keep& keep) {
  const Duration now = loop_.elapsed();
  listener.busy_until = std::max(listener.busy_until, now);
  for (const ModuleRanges& claim : keep.claims) {
    listener.busy_until += time_per_claimed_range * std::ssize(claim.ranges);
  }
  findings_.require(listener.busy_until - now <= longest_work_for_claims, "bounded",
                    "a readout node is sent claims faster than it can afford");
}

void BoundsChecker::check(const Keep& keep) {
  const int64_t room = (config_.detector.frames_in(config_.hold) + 1) * frame_samples;
  for (const ModuleRanges& claim : keep.claims) {
    SampleSet claimed;
    for (const SampleRange range : claim.ranges) {
      claimed.add(range);
    }
    const auto samples = static_cast<int64_t>(length_of(claimed));
    findings_.require(samples <= room, "bounded", "more of module {} is accepted than can be kept",
                      claim.module);
  }
}

void BoundsChecker::check_pace() {
  const uint64_t events = loop_.events_scheduled() - std::exchange(events_before_, loop_.events_scheduled());
  const uint64_t most =
      std::max(max_events_per_second, max_events_per_node_and_second * config_.nodes.size());
  findings_.require(events <= most, "bounded", "something spins: {} events in a second", events);
}

}  // namespace pluck::sim
