#include "storage/move_guard.h"

namespace pluck {

MoveGuard::MoveGuard(std::filesystem::path blobs, std::filesystem::path witness)
    : blobs_{std::move(blobs)}, witness_{std::move(witness)} {
  PLUCK_CHECK(check());
}

bool MoveGuard::has_left(Watched& folder) {
  const std::optional<FileIdentity> present = identity_of(folder.path);
  if (!present && errno != ENOENT) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  if (!folder.first) {
    folder.first = present;
  }
  return folder.first != present;
}

Result<> MoveGuard::check() {
  if (const bool has_no_witness = has_left(witness_); has_left(blobs_) && has_no_witness) {
    return failure(
        "what {} held has been moved or deleted, and so has the node's folder: move it back, or run "
        "`pluck down` and start in the new place",
        witness_.path.parent_path().native());
  }
  return {};
}

}  // namespace pluck
