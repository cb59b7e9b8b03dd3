#include "trigger/model/step_meter.h"

#include <algorithm>
#include <utility>

namespace pluck {
namespace {

/// A reading costs a system call.
constexpr Duration reading_interval = 10ms;
constexpr Duration least_slow_work = 100ms;
/// On a crowded host a step takes longer than its work. Beyond this factor, the node was frozen.
constexpr int most_stretch = 16;
/// A slow step explains a deposal that is learnt of within this time.
constexpr Duration memory = 5s;
/// A write to etcd spans two rounds, and the next leader may be a little slower.
constexpr int steps_allowed = 3;
constexpr Duration least_spell = 60s;
/// The spell has to outlast the other nodes' turns.
constexpr int steps_per_spell = 10;

}  // namespace

StepMeter::StepMeter(ProcessorTime processor_time, Instant now)
    : processor_time_(std::move(processor_time)), read_at_(now), reading_(processor_time_()) {}

void StepMeter::on_round(Instant now) {
  if (now < read_at_ + reading_interval) {
    return;
  }
  const Instant began = std::exchange(read_at_, now);
  const Duration before = std::exchange(reading_, processor_time_());
  if (const Duration work = reading_ - before; work >= least_slow_work) {
    const Duration length = std::min(now - began, most_stretch * work);
    longest_ = std::max(length, began < slow_at_ + memory ? longest_ : 0ns);
    slow_at_ = now;
  }
}

Forbearance StepMeter::forbearance(Instant now) const {
  if (now >= slow_at_ + memory) {
    return {};
  }
  return {steps_allowed * longest_, now + std::max(least_spell, steps_per_spell * longest_)};
}

}  // namespace pluck
