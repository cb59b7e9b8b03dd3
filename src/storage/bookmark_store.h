#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "core/result.h"
#include "format/bookmark.h"

namespace pluck {

/// Where a storage node's bookmark outlives the node's process and its folder.
class BookmarkStore {
 public:
  virtual ~BookmarkStore() = default;

  /// With its page note. Nothing if there is none, or it is damaged. It may block, so it is for the node's
  /// start.
  virtual std::optional<Bookmark> load() = 0;
  /// After a crash the old bookmark or the new one is there. `done` comes later, on the machine's thread.
  virtual void store(const Bookmark& bookmark, std::function<void(Result<>)> done) = 0;
  /// Success means that the disk has this note or, if it has no room for one, none. One call at a time.
  virtual void note_page(LogPlace page, std::function<void(Result<>)> done) = 0;
  /// Call it for as long as the bookmark is gone together with the folder. See farewell.h.
  virtual void leave_farewell() {}
};

inline std::optional<Bookmark> with_page_note(std::optional<Bookmark> bookmark,
                                              std::optional<LogPlace> note) {
  if (bookmark) {
    bookmark->acknowledged = std::max(bookmark->acknowledged, note.value_or(LogPlace{}));
    bookmark->is_exact = note.has_value();
  }
  return bookmark;
}

}  // namespace pluck
