#pragma once

#include <filesystem>
#include <utility>

#include "core/result.h"
#include "core/units.h"

namespace pluck {

/// Keeps a start and a `pluck down` on one cluster folder apart. Otherwise `down` could delete the rings that
/// new nodes have just opened. It locks a folder, so it needs no room on the disk. That is lock_dir(), or the
/// cluster's until a node has made that. A folder that does not exist has no nodes, and needs no lock.
class LaunchLock {
 public:
  /// Hosts that share a machine start one at a time, and may go down together.
  enum class Purpose : uint8_t { start, stop };

  static Result<LaunchLock> take(const std::filesystem::path& dir, Purpose purpose, Duration limit);

  LaunchLock(LaunchLock&& other) noexcept : folder_(std::exchange(other.folder_, -1)) {}
  LaunchLock& operator=(LaunchLock&& other) noexcept {
    std::swap(folder_, other.folder_);
    return *this;
  }
  ~LaunchLock() { release(); }

  void release();

 private:
  explicit LaunchLock(int folder) : folder_(folder) {}

  int folder_;
};

}  // namespace pluck
