#include "trigger/model/thread_meter.h"

#include <utility>

namespace pluck {
namespace {

/// A reading costs a system call.
constexpr Duration reading_interval = 10ms;
/// A crowded host may stretch a long step by this factor, which makes no halt of it.
constexpr int most_stretch = 8;

}  // namespace

void ThreadMeter::on_wake(Instant now) {
  count_until(now);
  is_awake_ = true;
  wants_since_ = now;
}

void ThreadMeter::on_sleep(Instant now, Instant due) {
  count_until(now);
  is_awake_ = false;
  wants_since_ = std::max(now, due);
}

void ThreadMeter::count_until(Instant now) {
  wanted_ += now - std::min(now, wants_since_);
  if (now < read_at_ + reading_interval) {
    return;
  }
  read_at_ = now;
  const Duration before = std::exchange(reading_, processor_time_());
  const Duration work = reading_ - before;
  const Duration wanted = std::exchange(wanted_, 0ns);
  const std::scoped_lock lock(mutex_);
  loss_.work += work;
  loss_.total += std::max(0ns, wanted - work);
  if (wanted > most_stretch * work) {
    loss_.longest_halt = std::max(loss_.longest_halt, wanted - work);
  }
}

ThreadMeter::Loss ThreadMeter::take() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(loss_, {});
}

}  // namespace pluck
