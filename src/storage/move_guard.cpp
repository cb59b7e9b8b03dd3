#include "storage/move_guard.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace pluck {
namespace {

std::filesystem::path common_folder(const std::filesystem::path& one, const std::filesystem::path& other) {
  std::filesystem::path common;
  std::for_each(one.begin(), std::ranges::mismatch(one, other).in1,
                [&](const auto& part) { common /= part; });
  return common;
}

}  // namespace

MoveGuard::MoveGuard(const Config& config, const Node& node)
    : path_(common_folder(config.dir, node.dir)),
      descriptor_(::open(path_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {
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
