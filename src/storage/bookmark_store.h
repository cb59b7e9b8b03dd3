#pragma once

#include <functional>
#include <optional>

#include "core/result.h"
#include "format/bookmark.h"

namespace pluck {

/// Where a storage node's bookmark outlives the node's process and its folder.
class BookmarkStore {
 public:
  virtual ~BookmarkStore() = default;

  /// Nothing if there is none, or it is damaged. It may block, so it is for the node's start.
  virtual std::optional<Bookmark> load() = 0;
  /// After a crash the old bookmark or the new one is there. `done` comes later, on the machine's thread.
  virtual void store(const Bookmark& bookmark, std::function<void(Result<>)> done) = 0;
};

}  // namespace pluck
