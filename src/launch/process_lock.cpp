#include "launch/process_lock.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "launch/process.h"

namespace pluck {
namespace {

/// A process with gigabytes mapped takes a while to die.
constexpr Duration dying_limit = 30s;

constexpr struct flock whole_file{.l_type = F_WRLCK, .l_whence = SEEK_SET};

std::optional<pid_t> holder_of(int descriptor) {
  struct flock lock = whole_file;
  if (fcntl(descriptor, F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK || lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

}  // namespace

Result<> hold_lock(const std::filesystem::path& file) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  const int descriptor = open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  if (descriptor < 0) {
    return failure("cannot create {}: {}", file.native(), std::strerror(errno));
  }
  int error = 0;
  std::optional<pid_t> other;
  const auto take = [&] {
    error = fcntl(descriptor, F_SETLK, &whole_file) == 0 ? 0 : errno;
    other = holder_of(descriptor);
    // Only these say that waiting may help.
    return error != EAGAIN && error != EACCES && error != EINTR;
  };
  if (!wait_until(take, exit_grace)) {
    wait_until([&] { return take() || (other && is_alive(*other)); }, dying_limit);
  }
  if (error == 0) {
    return {};
  }
  close(descriptor);
  if (other) {
    return failure("{} is already running, as process {}", file.stem().native(), *other);
  }
  return failure("cannot lock {}: {}", file.native(), std::strerror(error));
}

std::optional<pid_t> lock_holder(const std::filesystem::path& file) {
  const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return std::nullopt;
  }
  const std::optional<pid_t> holder = holder_of(descriptor);
  close(descriptor);
  return holder;
}

std::optional<pid_t> living_lock_holder(const std::filesystem::path& file) {
  const std::optional<pid_t> holder = lock_holder(file);
  return holder && is_alive(*holder) ? holder : std::nullopt;
}

}  // namespace pluck
