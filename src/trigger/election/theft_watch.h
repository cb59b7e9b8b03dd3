#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "core/units.h"

namespace pluck {

/// What part of this machine's cores a hypervisor gives to others. Every message then waits for a core
/// several times, in the machine's network too, long before any one thread starves.
class TheftWatch {
 public:
  /// As stolen_time() in core/cores.h.
  using StolenTime = std::function<std::optional<Duration>()>;

  explicit TheftWatch(StolenTime stolen_time) : stolen_time_(std::move(stolen_time)) {}

  void step(Instant now);

  /// In the best and the worst of the last few seconds. Nothing until it has watched for that long.
  std::optional<double> least() const;
  std::optional<double> most() const;

 private:
  StolenTime stolen_time_;
  Instant read_at_ = Instant::min();
  std::optional<Duration> reading_;
  std::deque<double> spans_;
};

}  // namespace pluck
