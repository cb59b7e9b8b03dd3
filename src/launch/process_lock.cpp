#include "launch/process_lock.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "launch/process.h"

namespace pluck {
namespace {

/// A process with gigabytes mapped takes a while to die.
constexpr Duration dying_limit = 30s;

constexpr struct flock whole_file{.l_type = F_WRLCK, .l_whence = SEEK_SET};

/// Any other process's lock on the file.
std::optional<struct flock> rival_of(int descriptor) {
  struct flock lock = whole_file;
  return fcntl(descriptor, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? std::optional(lock)
                                                                          : std::nullopt;
}

std::optional<pid_t> holder_of(int descriptor) {
  const std::optional<struct flock> rival = rival_of(descriptor);
  return rival && rival->l_pid > 0 ? std::optional(rival->l_pid) : std::nullopt;
}

int set_lock(int descriptor, int16_t type) {
  struct flock lock = whole_file;
  lock.l_type = type;
  return fcntl(descriptor, F_SETLK, &lock) == 0 ? 0 : errno;
}

/// A file that another user has made may only be read. A read lock does as well, if nobody else has one.
int lock_as_only_reader(int descriptor) {
  const int error = set_lock(descriptor, F_RDLCK);
  if (error != 0 || !rival_of(descriptor)) {
    return error;
  }
  set_lock(descriptor, F_UNLCK);
  return EAGAIN;
}

}  // namespace

ProcessLock::~ProcessLock() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

Result<> hold_lock(const std::filesystem::path& file) {
  return ProcessLock::take(file).map([](ProcessLock lock) { lock.keep_for_good(); });
}

Result<ProcessLock> ProcessLock::take(const std::filesystem::path& file) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  int descriptor = open(file.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, DEFFILEMODE);
  const bool is_read_only =
      descriptor < 0 && errno == EACCES && access(file.parent_path().c_str(), W_OK) == 0;
  if (is_read_only) {
    descriptor = open(file.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC);
  }
  if (descriptor < 0) {
    return failure("cannot create {}: {}", file.native(), std::strerror(errno));
  }
  int error = 0;
  std::optional<pid_t> other;
  const auto take = [&] {
    error = is_read_only ? lock_as_only_reader(descriptor) : set_lock(descriptor, F_WRLCK);
    other = holder_of(descriptor);
    // Only these say that waiting may help.
    return error != EAGAIN && error != EACCES && error != EINTR;
  };
  if (!wait_until(take, exit_grace)) {
    wait_until([&] { return take() || (other && is_alive(*other)); }, dying_limit);
  }
  if (error == 0) {
    return ProcessLock(descriptor);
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
