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

uint64_t Overhead::of_one(const TriggerRow& row, bool has_padding) const {
  return row.decision_bytes + (has_padding ? bytes_of({1, row.modules.size()}) : entry_bytes);
}

uint64_t Overhead::most_growth(const Sums& sums) const {
  const auto rows = static_cast<uint64_t>(sums.rows);
  const uint64_t ticks = std::min<uint64_t>(rows, sums.times.size() / job_interval_ + 2);
  const uint64_t packs = std::min(ticks * most_packs_, sums.windows * links_per_module_);
  return (packs + ticks) * padding_bytes + rows * entry_bytes + sums.decision_bytes;
}

void Overhead::add(int64_t number, Tick more, int64_t sign) {
  if (more.triggers == 0) {
    return;
  }
  const auto found = ticks_.try_emplace(number).first;
  Tick& tick = found->second;
  PLUCK_CHECK(sign > 0 || tick.triggers >= more.triggers);
  bytes_ -= bytes_of(tick);
  tick = {tick.triggers + sign * more.triggers, tick.modules + sign * more.modules};
  bytes_ += bytes_of(tick);
  if (tick.triggers == 0) {
    ticks_.erase(found);
  }
}

/// Neighbouring rows mostly end in the same tick.
void Overhead::add(const Rows& rows, int64_t sign) {
  int64_t number = 0;
  Range<Duration> times;
  Tick run;
  uint64_t decision_bytes = 0;
  for (const TriggerRow& row : rows) {
    if (const Duration end = row.window.end.time_since_epoch(); !times.contains(end)) {
      add(number, std::exchange(run, {}), sign);
      number = end / job_interval_;
      times = {number * job_interval_, (number + 1) * job_interval_};
    }
    ++run.triggers;
    run.modules += row.modules.size();
    decision_bytes += row.decision_bytes;
  }
  add(number, run, sign);
  bytes_ += sign * decision_bytes;
}

}  // namespace pluck
