// How a leader with many clients keeps their messages few.
#pragma once

#include "format/message.h"

namespace pluck {

inline constexpr Duration longest_batch_interval = 10ms;

/// Advice to leave so long between two Submits of this session. A message costs the leader as much as dozens
/// of decisions.
struct BatchPace {
  static constexpr MessageKind kind = 150;
  Duration interval{};  ///< At most longest_batch_interval.
};

}  // namespace pluck
