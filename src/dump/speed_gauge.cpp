#include "dump/speed_gauge.h"

namespace pluck {
namespace {

/// Bytes a second.
constexpr double slowest_disk = 16e6;
/// What a disk is asked to show beyond the need, so that the writer can also catch up.
constexpr double slack = 1.5;
constexpr Duration retry_interval = 1s;
constexpr size_t most_tried_links = 8;
constexpr int64_t tried_samples = 4 * frame_samples;

}  // namespace

Instant SpeedGauge::step() {
  if (const StorageId disk = tools_.stores.place().first; std::exchange(disk_, disk) != disk) {
    speed_ = 0;
    next_try_ = {};
  }
  if (tools_.world.now() >= next_try_) {
    next_try_ = never;
    measure();
  }
  return next_try_;
}

void SpeedGauge::measure() {
  const Geometry& detector = tools_.config.detector;
  const StorageId disk = disk_.value();
  const auto writers =
      static_cast<double>(std::ranges::count(tools_.stores.places(), disk, &DumpPlace::first));
  const double rate = writers * static_cast<double>(links_.size() * detector.sample_bytes()) /
                      seconds(detector.sample_period);
  if (rate <= slowest_disk) {
    return;
  }
  const std::optional<double> ratio = shrinkage();
  if (!ratio) {
    next_try_ = tools_.world.now() + retry_interval;
    return;
  }
  const double needed = rate / *ratio;
  const auto on_answer = [=, this](const std::optional<DiskSpeed>& answer, const Bytes& /*payload*/) {
    if (disk_ == disk) {
      const auto measured = static_cast<double>(answer.value_or(DiskSpeed{}).bytes_per_second);
      speed_ = measured > 0 ? static_cast<uint64_t>(measured * *ratio / writers) : speed_;
      next_try_ = measured < slack * needed ? tools_.world.now() + retry_interval : never;
    }
  };
  tools_.stores.questions().call<DiskSpeed>(disk, AskDiskSpeed{0, static_cast<uint64_t>(slack * needed) + 1},
                                            {}, on_answer);
}

std::optional<double> SpeedGauge::shrinkage() const {
  const Geometry& detector = tools_.config.detector;
  const int64_t samples = std::min(tried_samples, most_pack_samples(detector));
  double raw = 0;
  double stored = 0;
  for (size_t place = 0; place < links_.size(); place += links_.size() / most_tried_links + 1) {
    const LinkId link = links_[place];
    const SampleIndex end = std::max(tools_.source.ring_of(link).written(), SampleIndex{samples});
    const SampleRange range{end - samples, end};
    if (const auto size = stored_size(tools_.source.view_of(link, range), range, detector)) {
      raw += static_cast<double>(samples * detector.sample_bytes());
      stored += static_cast<double>(*size);
    }
  }
  return stored > 0 ? std::optional(raw / stored) : std::nullopt;
}

}  // namespace pluck
