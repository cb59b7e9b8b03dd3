#include "trigger/sequencer/admission/overhead.h"

#include <set>

#include "trigger/model/context.h"

namespace pluck {
namespace {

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
uint64_t Overhead::bytes_of(Tick tick) const {
  const uint64_t packs = std::min(most_packs_, tick.modules * links_per_module_);
  return tick.triggers == 0 ? 0 : (packs + 1) * padding_bytes + tick.triggers * entry_bytes;
}

uint64_t Overhead::add(const Trigger& trigger) {
  Tick& tick = ticks_[tick_of(trigger)];
  const Tick before = std::exchange(tick, {tick.triggers + 1, tick.modules + trigger.modules.size()});
  const uint64_t growth = bytes_of(tick) - bytes_of(before) + trigger.decision_bytes;
  bytes_ += growth;
  return growth;
}

void Overhead::remove(const Trigger& trigger) {
  const auto found = ticks_.find(tick_of(trigger));
  PLUCK_CHECK(found != ticks_.end());
  Tick& tick = found->second;
  const Tick before = std::exchange(tick, {tick.triggers - 1, tick.modules - trigger.modules.size()});
  bytes_ -= bytes_of(before) - bytes_of(tick) + trigger.decision_bytes;
  if (tick.triggers == 0) {
    ticks_.erase(found);
  }
}

}  // namespace pluck
