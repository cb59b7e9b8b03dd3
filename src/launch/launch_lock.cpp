#include "launch/launch_lock.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>

#include "launch/host.h"
#include "launch/process.h"

namespace pluck {

Result<LaunchLock> LaunchLock::take(const std::filesystem::path& dir, Purpose purpose, Duration limit) {
  std::error_code absent;
  const std::filesystem::path folder = exists(lock_dir(dir), absent) ? lock_dir(dir) : dir;
  LaunchLock lock(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const auto is_free = [&] {
    return flock(lock.folder_, (purpose == Purpose::start ? LOCK_EX : LOCK_SH) | LOCK_NB) == 0 ||
           errno != EWOULDBLOCK;
  };
  if (!wait_until(is_free, 2s)) {
    spdlog::info("waiting for another `pluck up` or `pluck down` to finish");
    if (!wait_until(is_free, limit)) {
      return failure("another `pluck up` or `pluck down` is still at work in {}", dir.native());
    }
  }
  return lock;
}

void LaunchLock::release() {
  if (folder_ >= 0) {
    close(std::exchange(folder_, -1));
  }
}

}  // namespace pluck
