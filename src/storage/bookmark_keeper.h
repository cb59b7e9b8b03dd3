#pragma once

#include <optional>

#include "format/storage_messages.h"
#include "net/world.h"
#include "storage/page_note_keeper.h"

namespace pluck {

/// Keeps the node's bookmark up with the log. A commit waits only for its page's note, and a failed write
/// of the rest stops nothing.
///
/// The bookmark that the node starts with does not go back until a leader has confirmed the folder, so a
/// doubt that it raises outlasts restarts.
class BookmarkKeeper {
 public:
  BookmarkKeeper(World& world, BookmarkStore& store)
      : world_(world), store_(store), note_(world, store), current_(store.load()) {}

  const std::optional<Bookmark>& current() const { return current_; }

  /// Why the node can acknowledge no page, if it cannot.
  std::optional<std::string> trouble() const { return note_.trouble(); }

  void on_obeyed(const StorageOrders& orders);
  /// As in Bookmark. It may be repeated.
  void on_stamped(LogPlace stamped);
  /// May call back at once.
  void on_synced(const BlobLabel& label, PageNoteKeeper::Done done);
  Instant step();

 private:
  Instant store_if_due();

  World& world_;
  BookmarkStore& store_;
  PageNoteKeeper note_;
  std::optional<Bookmark> current_;
  LogPlace synced_;  ///< The newest page since the node started.
  bool has_obeyed_ = false;
  bool is_stale_ = false;  ///< Whether `current_` awaits a write.
  bool writing_ = false;
  bool is_failing_ = false;
  Instant next_write_{};
};

}  // namespace pluck
