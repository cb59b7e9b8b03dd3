#pragma once

#include "format/message.h"

namespace pluck {

/// From a client that has itself refused so many decisions as invalid, for the leader to count. It is
/// answered as one decision with this tag is refused, and so is repeated to the next leader until then.
struct OwnRefusals {
  static constexpr MessageKind kind = 15;
  static constexpr uint64_t tag = UINT64_MAX - 1;
  uint32_t decisions = 0;
};

}  // namespace pluck
