#include "storage/move_guard.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/mounts.h"

namespace pluck {

MoveGuard::MoveGuard(const Config& config, const Node& node) : path_(config.dir) {
  if (lies_in(node.dir, path_)) {
    descriptor_ = ::open(path_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
  }
  PLUCK_CHECK(descriptor_ < 0 || ::fstat(descriptor_, &identity_) == 0);
}

MoveGuard::~MoveGuard() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

bool MoveGuard::leads_to_it(const std::filesystem::path& path) const {
  struct stat found{};
  return ::stat(path.c_str(), &found) == 0 && found.st_dev == identity_.st_dev &&
         found.st_ino == identity_.st_ino;
}

Result<> MoveGuard::check() const {
  if (descriptor_ < 0 || leads_to_it(path_)) {
    return {};
  }
  // No path leads to a folder that was deleted or unmounted.
  std::error_code unknown;
  const auto present = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor_), unknown);
  if (unknown || !leads_to_it(present)) {
    return {};
  }
  return failure("{} has been moved to {}: move it back, and run `pluck down` before you move it",
                 path_.native(), present.native());
}

}  // namespace pluck
