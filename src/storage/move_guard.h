// Notices that a running storage node's folder has been moved together with the cluster's.
//
// The node would take its folder for wiped, and fill a new one at the old path. The bookmarks and notes have
// moved too, so the next start in the new place would know nothing of what was saved meanwhile.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// Any thread may call.
class MoveGuard {
 public:
  MoveGuard(const Config& config, const Node& node);
  MoveGuard(const MoveGuard&) = delete;
  MoveGuard& operator=(const MoveGuard&) = delete;
  ~MoveGuard();

  /// Fails while the folder lives on under another name. It costs one system call otherwise.
  Result<> check() const;

 private:
  bool leads_to_it(const std::filesystem::path& path) const;

  std::filesystem::path path_;  ///< The lowest folder that has both the node's and the cluster's.
  int descriptor_;
  struct stat identity_{};
};

}  // namespace pluck
