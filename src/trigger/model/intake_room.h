// How much memory decisions may take while they wait to be judged.
#pragma once

#include <cstddef>

namespace pluck {

/// After an outage, all its decisions come at once, and none should be refused for that. This is room for two
/// seconds at 1 MHz, since a small decision takes less than 256 bytes wherever it waits.
inline constexpr size_t room_for_an_outage = size_t{2} * (1U << 20) * 256;

/// Whether one of so many queues has a quarter of the mean, or more. If only those are stopped when the room
/// is used up, the others can add a third as much.
constexpr bool is_large_part(size_t bytes, size_t total, size_t queues) {
  return 4 * bytes * queues >= total;
}

}  // namespace pluck
