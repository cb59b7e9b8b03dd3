#pragma once

#include <optional>

#include "format/storage_messages.h"
#include "net/world.h"
#include "storage/bookmark_store.h"

namespace pluck {

/// Keeps the node's bookmark up with the log. No commit waits for it, and a failed write stops nothing.
///
/// The bookmark that the node starts with stays as it is until a leader has confirmed the folder, so a doubt
/// that it raises outlasts restarts.
class BookmarkKeeper {
 public:
  BookmarkKeeper(World& world, BookmarkStore& store)
      : world_(world), store_(store), current_(store.load()), stored_(current_) {}

  const std::optional<Bookmark>& current() const { return current_; }
  /// Whether the bookmark on the disk says that `pluck down` has ended the log.
  bool has_stored_down() const { return has_obeyed_ && stored_ && stored_->saw_down; }

  void on_obeyed(const StorageOrders& orders);
  void on_synced(const BlobLabel& label);
  Instant step();

 private:
  World& world_;
  BookmarkStore& store_;
  std::optional<Bookmark> current_;
  std::optional<Bookmark> stored_;
  LogPlace acknowledged_;
  Instant ended_at_{};  ///< When orders last said that the log is ending.
  bool has_obeyed_ = false;
  bool is_stale_ = false;  ///< Whether `current_` awaits a write.
  bool writing_ = false;
  bool is_failing_ = false;
  Instant next_write_{};
};

}  // namespace pluck
