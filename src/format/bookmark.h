#pragma once

#include "format/lineage.h"
#include "format/version.h"

namespace pluck {

/// How far a storage node has seen the log go. It is kept outside the node's folder, so it still tells of
/// pages that went with the folder (T11). It may lag behind the log, but is never ahead of it.
struct Bookmark {
  Lineage lineage;
  LogPlace committed;  ///< By a leader's word.
  /// The newest page that the node has synced, leaving out opening pages, or the place of the era's first
  /// stamp once that is synced. So the folder has been there.
  LogPlace acknowledged;
  RunNumber run;  ///< The latest.
  bool unused = false;

  Since<3> version_3;
  std::vector<StorageId> retired;
  bool is_exact = false;             ///< The node has acknowledged no page beyond both places.
  LogPlace stamped;                  ///< The folder has had a stamp of this place on its disk.
  std::optional<uint64_t> commands;  ///< How many had taken effect at `committed`.

  LogPosition position() const { return lineage.position(committed); }

  friend bool operator==(const Bookmark&, const Bookmark&) = default;
};

}  // namespace pluck
