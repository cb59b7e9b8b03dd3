#include "trigger/admission/backlog_gauge.h"

namespace pluck {
namespace {

/// What a builder is taken to manage until the cluster has been measured at its limit.
constexpr double assumed_bytes_per_second = 200e6;
constexpr Duration measuring_time = 200ms;
/// Tiny jobs that finish between two big ones say nothing of the speed.
constexpr uint64_t least_measured_bytes = 64U << 10;

}  // namespace

BacklogGauge::BacklogGauge(World& world, const Dispatcher& dispatcher, size_t builders)
    : world_(world),
      dispatcher_(dispatcher),
      bytes_per_second_(assumed_bytes_per_second * static_cast<double>(builders)) {}

void BacklogGauge::review(Duration inbox_delay) {
  inbox_delay_ = inbox_delay;
  for (const Lane lane : all_lanes) {
    delays_[lane] = dispatcher_.delay(lane);
  }

  // The speed shows only while jobs are queuing. A stall is no measure of it, and shows in the delays.
  const Instant now = world_.now();
  if (std::exchange(finished_at_last_review_, dispatcher_.bytes_finished()) != dispatcher_.bytes_finished()) {
    progress_at_ = now;
  }
  const Duration measured = now - measured_since_;
  const uint64_t finished = dispatcher_.bytes_finished() - finished_before_;
  if (dispatcher_.is_saturated() && finished > 0) {
    if (measured < measuring_time || finished < least_measured_bytes) {
      return;
    }
    bytes_per_second_ = (bytes_per_second_ + static_cast<double>(finished) / seconds(measured)) / 2;
  }
  measured_since_ = now;
  finished_before_ = dispatcher_.bytes_finished();
}

Duration BacklogGauge::time_for(uint64_t bytes) const {
  const double length = std::min(static_cast<double>(bytes) / bytes_per_second_, seconds(24h));
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(length));
}

Duration BacklogGauge::wait(Lane lane) const {
  uint64_t bytes = 0;
  for (const Lane other : all_lanes) {
    bytes += other <= lane ? dispatcher_.backlog(other) : 0;
  }
  return inbox_delay_ + std::max(time_for(bytes), delays_[lane]);
}

}  // namespace pluck
