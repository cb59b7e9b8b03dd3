#pragma once

#include "format/lineage.h"

namespace pluck {

/// How far a storage node has seen the log go. It is kept outside the node's folder, so it still tells of
/// pages that went with the folder (T11). It may lag behind the log, but is never ahead of it.
struct Bookmark {
  Lineage lineage;
  LogPlace committed;     ///< By a leader's word.
  LogPlace acknowledged;  ///< The newest page that the node has synced, leaving out opening pages.
  RunNumber run;          ///< The latest.
  bool saw_down = false;  ///< `pluck down` has ended the log since that run started.

  friend bool operator==(const Bookmark&, const Bookmark&) = default;
};

}  // namespace pluck
