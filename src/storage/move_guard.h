// Notices that a running storage node has lost both its folder and the cluster's.
//
// Either is a witness for the other. If both are moved, in whatever way, the node would take its folder for
// wiped and fill a new one at the old path, and the next start in the new place would know nothing of that.
#pragma once

#include <filesystem>
#include <mutex>

#include "core/result.h"
#include "storage/file_identity.h"

namespace pluck {

/// Any thread may call.
class MoveGuard {
 public:
  /// `witness` is a folder that lies beside the node's bookmark, and that nothing replaces.
  MoveGuard(std::filesystem::path blobs, std::filesystem::path witness);

  /// Fails while neither path leads to the first folder that was seen there.
  Result<> check();

 private:
  struct Watched {
    std::filesystem::path path;
    std::optional<FileIdentity> first;
  };

  bool has_left(Watched& folder);

  std::mutex mutex_;  ///< Never held during a system call.
  Watched blobs_;
  Watched witness_;
};

}  // namespace pluck
