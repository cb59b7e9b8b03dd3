// Which process is a given node, or a host's supervisor.
//
// Each holds a POSIX lock on a file named after it. The kernel drops the lock when the process dies, and
// tells anyone who asks which process holds it, so there is no pid file to go stale and it does not matter
// who started the process. The files are never deleted, since a new file of the same name would be a second
// lock.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <utility>

#include "core/result.h"
#include "core/units.h"

namespace pluck {

/// A holder that looks alive may be about to exit, as an etcd node is when its etcd has just been killed.
inline constexpr Duration exit_grace = 1s;

class ProcessLock {
 public:
  /// It waits for a holder that is dying, and fails if the holder is alive. The caller must not open the file
  /// again, as lock_holder() does: closing it would unlock it.
  static Result<ProcessLock> take(const std::filesystem::path& file);

  ProcessLock(ProcessLock&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ProcessLock& operator=(ProcessLock&&) = delete;
  ~ProcessLock();

  void keep_for_good() { descriptor_ = -1; }

 private:
  explicit ProcessLock(int descriptor) : descriptor_(descriptor) {}

  int descriptor_;
};

/// Takes the lock for the rest of this process's life.
Result<> hold_lock(const std::filesystem::path& file);

/// The process that holds the lock, even if it is dying. None if it is in another pid namespace.
std::optional<pid_t> lock_holder(const std::filesystem::path& file);
std::optional<pid_t> living_lock_holder(const std::filesystem::path& file);

}  // namespace pluck
