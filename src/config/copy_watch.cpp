#include "config/copy_watch.h"

#include <sys/stat.h>

#include "config/host_copy.h"

namespace pluck {

bool CopyWatch::look() {
  constexpr Duration retry_interval = 10s;
  struct stat facts{};
  std::ignore = ::stat(copy_path(dir_, file_).c_str(), &facts);
  const decltype(seen_) present{facts.st_ino, facts.st_size, facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec};
  // A read may have failed only for want of a descriptor.
  const Instant now = std::chrono::steady_clock::now();
  if (present == seen_ && (config_ || facts.st_ino == 0 || now < read_at_ + retry_interval)) {
    return false;
  }
  std::optional<HostCopy> copy = copy_in_force(dir_, file_);
  config_ = copy ? std::optional(std::move(copy->config)) : std::nullopt;
  seen_ = present;
  read_at_ = now;
  return true;
}

}  // namespace pluck
