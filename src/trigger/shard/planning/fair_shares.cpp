#include "trigger/shard/planning/fair_shares.h"

#include <algorithm>

namespace pluck {
namespace {

/// A share is this part of a module's samples, or several times what the median module asks for if that is
/// more. Traffic that is heavy everywhere thus stays in one class.
constexpr double least_share = 0.25;
constexpr double share_per_median = 4;
constexpr Duration measuring_time = 100ms;
/// A bucket holds the samples of this long.
constexpr Duration burst = 20ms;
constexpr Duration filling_interval = 5ms;

}  // namespace

FairShares::FairShares(const Geometry& detector, std::vector<ModuleId> own, Instant now)
    : own_(std::move(own)),
      sample_period_(detector.sample_period),
      bucket_(std::max<int64_t>(1, burst / sample_period_)),
      share_(least_share),
      filled_at_(now),
      measured_since_(now),
      modules_(detector.modules, {.tokens = bucket_}),
      classes_(detector.modules, JobClass::normal) {}

void FairShares::waive(bool is_waived) {
  is_waived_ = is_waived;
  if (is_waived) {
    std::ranges::fill(classes_, JobClass::normal);
  }
}

void FairShares::review(Instant now) {
  if (now >= measured_since_ + measuring_time) {
    measure_share(now);
  }
  const auto tokens = static_cast<int64_t>(share_ * seconds(now - filled_at_) / seconds(sample_period_));
  if (now < filled_at_ + filling_interval || tokens == 0) {
    return;
  }
  filled_at_ = now;
  for (ModuleId id; id.value < modules_.size(); ++id) {
    Module& module = modules_[id.value];
    module.tokens = std::min(bucket_, module.tokens + tokens);
    if (module.tokens >= std::clamp(2 * module.window, bucket_ / 10, bucket_)) {
      classes_[id.value] = JobClass::normal;
    }
  }
}

void FairShares::measure_share(Instant now) {
  std::vector<int64_t> used;
  used.reserve(own_.size());
  for (const ModuleId module : own_) {
    used.push_back(std::exchange(modules_[module.value].used, 0));
  }
  const auto median = used.begin() + (std::ssize(used) - 1) / 2;
  std::ranges::nth_element(used, median);
  const Duration measured = now - std::exchange(measured_since_, now);
  share_ = std::max(least_share, share_per_median * seconds(sample_period_ * *median) / seconds(measured));
}

}  // namespace pluck
