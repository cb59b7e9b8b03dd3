// A host leaves its drained nodes out by its own note. That may be behind the log, as when the node was
// reinstated while the host was down, or ahead of a backup that has been restored. The same goes for spares.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "format/trigger_messages.h"
#include "launch/host.h"

namespace pluck {

/// Whether the trigger node calls for a node that is left out.
bool is_recalled(const Config& config, const Node& node, const TriggerStatus& status);

/// Asks the trigger nodes on a thread of its own, and only while the host leaves a storage node out, or has
/// spares.
class RecallWatch {
 public:
  /// `host` must outlive it.
  explicit RecallWatch(const Host& host);

  /// Whether a supervisor is to start the node. It is spare or not as in the host's latest copy.
  bool is_wanted(const Node& node) const;
  /// Whether a supervisor is to end it. That takes a leader's word, and is never so for a link node (C6).
  bool is_dismissed(const Node& node) const;
  void follow_spares(bool has_any) { has_spares_ = has_any; }

 private:
  void watch(const std::stop_token& stop);
  void ask(const std::stop_token& stop);

  const Host& host_;
  mutable std::mutex mutex_;
  std::optional<TriggerStatus> word_;
  std::atomic<bool> has_spares_;
  std::jthread thread_;
};

}  // namespace pluck
