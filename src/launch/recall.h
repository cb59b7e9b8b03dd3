// A host leaves its drained nodes out by its own note. That may be behind the log, as when the node was
// reinstated while the host was down, or ahead of a backup that has been restored.
#pragma once

#include <mutex>
#include <thread>

#include "format/trigger_messages.h"
#include "launch/host.h"

namespace pluck {

/// Whether the trigger node calls for a node that is left out.
bool is_recalled(const Config& config, const Node& node, const TriggerStatus& status);

/// Asks the trigger nodes on a thread of its own, and only while the host leaves a storage node out.
class RecallWatch {
 public:
  /// `host` must outlive it.
  explicit RecallWatch(const Host& host);

  /// Whether a supervisor is to run the node.
  bool is_wanted(const Node& node) const;

 private:
  void watch(const std::stop_token& stop);
  void ask(const std::stop_token& stop);

  const Host& host_;
  mutable std::mutex mutex_;
  std::optional<TriggerStatus> word_;
  std::jthread thread_;
};

}  // namespace pluck
