#include "launch/drain_wait.h"

#include <thread>

#include "client/client.h"
#include "log/dumps.h"

namespace pluck {
namespace {

/// It outlasts the passing over of a silent storage node.
constexpr Duration longest_standstill = 6s;
constexpr Duration poll_interval = 100ms;

Instant now() {
  return std::chrono::steady_clock::now();
}

uint64_t bytes_with_one_copy(const TriggerStatus& status) {
  uint64_t bytes = 0;
  for (const DumpProgress& dump : status.dumps) {
    bytes += dump.bytes - dump.copied_bytes;
  }
  return bytes;
}

}  // namespace

std::optional<std::string> wait_for_drain(const Config& config, std::optional<std::string> draining,
                                          Instant deadline) {
  if (!draining) {
    return draining;
  }
  const auto client = Client::connect(config);
  uint64_t least_left = UINT64_MAX;
  for (Instant moved_at = now();
       client && draining && now() < std::min(deadline, moved_at + longest_standstill);) {
    std::this_thread::sleep_for(poll_interval);
    const Result<ClusterStatus> status =
        (*client)->poll(StatusDetail::brief, [](const Node& node) { return node.role == Role::trigger; });
    if (status && status->leader && log_state(*status) != nullptr) {
      draining = describe_draining(*log_state(*status));
      if (const uint64_t left = bytes_with_one_copy(status->trigger.value()); left < least_left) {
        least_left = left;
        moved_at = now();
      }
    }
  }
  return draining;
}

}  // namespace pluck
