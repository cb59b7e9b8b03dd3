#include "trigger/admission/overhead.h"

#include <set>

namespace pluck {
namespace {

/// The most by which a storage node pads a blob.
constexpr uint64_t padding_bytes = 4096;
/// For a small record in the log, and its pieces in a pack's index.
constexpr uint64_t entry_bytes = 128;

uint64_t readout_hosts(const Config& config) {
  std::set<std::string_view> hosts;
  for (const Node& node : config.nodes_of(Role::readout)) {
    hosts.insert(node.host);
  }
  return hosts.size();
}

}  // namespace

Overhead::Overhead(const Config& config, Duration job_interval)
    : job_interval_(job_interval),
      links_per_module_(config.detector.links_per_module),
      most_packs_(readout_hosts(config)) {}

/// One page has the records.
uint64_t Overhead::Tick::bytes() const {
  return triggers == 0 ? 0 : (packs + 1) * padding_bytes + triggers * entry_bytes;
}

uint64_t Overhead::add(const Trigger& trigger, Instant now) {
  if (tick_of(trigger.ripe_at) <= tick_of(now)) {
    return 0;
  }
  Tick& tick = ticks_[tick_of(trigger.ripe_at)];
  const uint64_t before = tick.bytes();
  ++tick.triggers;
  tick.packs = std::min(most_packs_, tick.packs + trigger.modules.size() * links_per_module_);
  bytes_ += tick.bytes() - before;
  return tick.bytes() - before;
}

void Overhead::forget_ripe(Instant now) {
  for (; !ticks_.empty() && ticks_.begin()->first < tick_of(now); ticks_.erase(ticks_.begin())) {
    bytes_ -= ticks_.begin()->second.bytes();
  }
}

}  // namespace pluck
