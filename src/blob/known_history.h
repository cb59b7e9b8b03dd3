#pragma once

#include <optional>

#include "format/storage_messages.h"

namespace pluck {

/// What one client of the storage nodes knows of the log: whose folders may be written to, and which nodes
/// are retired. A trigger node reads both in the log. Other clients hear the latter from the nodes, use it
/// to steer their requests, and never pass it on.
class KnownHistory {
 public:
  /// The log's own word, if this client has any.
  const std::optional<StorageOrders>& followed() const { return followed_; }
  /// The latest word from any source. Only its retired and draining nodes count.
  const StorageOrders& latest() const { return latest_; }
  bool admits(const FolderIdentity& folder) const;

  void follow(const StorageOrders& orders);
  void hear(const StorageState& state);
  /// No node is connected, so the cluster may come back as another.
  void doubt() { is_confirmed_ = false; }

 private:
  void take(const LogPosition& position, const std::vector<StorageId>& retired,
            const std::vector<StorageId>& draining);

  std::optional<StorageOrders> followed_;
  StorageOrders latest_;
  LogPosition position_;       ///< Of `latest_`.
  bool is_confirmed_ = false;  ///< Whether `latest_` is from a folder that a leader has confirmed.
};

}  // namespace pluck
