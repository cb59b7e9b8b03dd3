#pragma once

#include "client/status.h"
#include "output/json.h"

namespace pluck {

/// What `pluck status` and the page say of the self-trigger.
struct SelfTriggerState {
  uint32_t answering = 0;  ///< Of its nodes.
  bool has_run = false;
  /// The rest is of the node that is least behind.
  double lag_s = 0;
  uint64_t skipped_finders = 0;
  uint64_t muted_channels = 0;
  uint64_t burst_clusters = 0;
  uint32_t dump_clusters = 0;

  std::string in_words() const;
  nlohmann::ordered_json json() const;
};

/// Nothing if it is switched off.
std::optional<SelfTriggerState> self_trigger_state(const ClusterStatus& status, const Config& config);

}  // namespace pluck
