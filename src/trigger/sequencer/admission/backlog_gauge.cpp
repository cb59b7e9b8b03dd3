#include "trigger/sequencer/admission/backlog_gauge.h"

namespace pluck {
namespace {

/// What a builder is taken to manage until its group has been measured at its limit.
constexpr double assumed_bytes_per_second = 200e6;
constexpr Duration measuring_time = 100ms;
/// Tiny jobs that finish between two big ones say nothing of the speed.
constexpr uint64_t least_measured_bytes = 64U << 10;

Duration time_at(double bytes_per_second, uint64_t bytes) {
  return from_seconds(std::min(static_cast<double>(bytes) / bytes_per_second, seconds(24h)));
}

}  // namespace

BacklogGauge::BacklogGauge(World& world, std::span<const ByClass<JobBacklog>> backlogs, size_t builders)
    : world_(world), backlogs_(backlogs), drains_(backlogs.size()) {
  const double assumed =
      assumed_bytes_per_second * static_cast<double>(builders) / static_cast<double>(drains_.size());
  for (ByClass<Drain>& drains : drains_) {
    for (const JobClass job_class : all_classes) {
      // A few large triggers can ask for seconds of work before any of it has been measured.
      drains[job_class].bytes_per_second = job_class == JobClass::bulk ? assumed / 2 : assumed;
    }
  }
}

/// The speed shows only while jobs are queuing. A stall is no measure of it, and shows in the delay.
void BacklogGauge::Drain::measure(const JobBacklog& backlog, Instant now) {
  const Duration measured = now - measured_since;
  const uint64_t finished = backlog.bytes_finished - finished_before;
  if (backlog.is_saturated && finished > 0) {
    if (measured < measuring_time || finished < least_measured_bytes) {
      return;
    }
    bytes_per_second = (bytes_per_second + static_cast<double>(finished) / seconds(measured)) / 2;
  }
  measured_since = now;
  finished_before = backlog.bytes_finished;
}

void BacklogGauge::review() {
  const Instant now = world_.now();
  uint64_t finished = 0;
  Duration reserved_delay{};
  Duration longest_delay{};
  bytes_per_second_ = 0;
  for (uint32_t group = 0; group < drains_.size(); ++group) {
    for (const JobClass job_class : all_classes) {
      const JobBacklog& backlog = backlogs_[group][job_class];
      Drain& drain = drains_[group][job_class];
      drain.measure(backlog, now);
      // Without a queue the speed is out of date, and a new job would not wait for the others anyway.
      const Duration queued = backlog.is_saturated ? time_at(drain.bytes_per_second, backlog.bytes) : 0ns;
      drain.wait = std::max(queued, backlog.delay(now));
      finished += backlog.bytes_finished;
      longest_delay = std::max(longest_delay, backlog.delay(now));
    }
    reserved_delay = std::max(reserved_delay, backlogs_[group][JobClass::reserved].delay(now));
    bytes_per_second_ += drains_[group][JobClass::normal].bytes_per_second;
  }
  if (std::exchange(bytes_finished_, finished) != finished) {
    progress_at_ = now;
  }
  stall_ = std::min(reserved_delay, now - progress_at_);
  standstill_ = std::min(longest_delay, now - progress_at_);
}

Duration BacklogGauge::time_for(uint64_t bytes) const {
  return time_at(bytes_per_second_, bytes);
}

}  // namespace pluck
