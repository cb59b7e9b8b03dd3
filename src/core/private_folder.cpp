#include "core/private_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

namespace pluck {
namespace {

namespace fs = std::filesystem;

Result<> check_each_name(const fs::path& path) {
  for (fs::path name = path; name.has_relative_path(); name = name.parent_path()) {
    struct stat own{};
    struct stat above{};
    if (::lstat(name.c_str(), &own) == 0 && own.st_uid != ::geteuid() && own.st_uid != 0 &&
        ::stat(name.parent_path().c_str(), &above) == 0 && (above.st_mode & S_IWOTH) != 0) {
      return failure("{} belongs to another user, and anybody could have made it", name.native());
    }
  }
  return {};
}

}  // namespace

Result<> check_private_folder(const fs::path& folder) {
  struct stat status{};
  if (::lstat(folder.c_str(), &status) == 0 && (!S_ISDIR(status.st_mode) || status.st_uid != ::geteuid())) {
    return failure("{} is not a folder that belongs to this user", folder.native());
  }
  return {};
}

Result<> make_private_folder(const fs::path& folder) {
  if (::mkdir(folder.c_str(), S_IRWXU) == 0) {
    return {};
  }
  if (errno == EEXIST) {
    PLUCK_TRY(check_private_folder(folder));
    if (::chmod(folder.c_str(), S_IRWXU) == 0) {
      // The name may have been free during the first look.
      return check_private_folder(folder);
    }
  }
  return failure("cannot create {}: {}", folder.native(), std::strerror(errno));
}

int open_private_lock(const fs::path& file) {
  constexpr mode_t own = S_IRUSR | S_IWUSR;
  constexpr int flags = O_CREAT | O_NOFOLLOW | O_CLOEXEC;
  // NFS grants an exclusive lock only to a writer. Other file systems also lock a file that may only be read.
  int lock = ::open(file.c_str(), O_RDWR | flags, own);
  if (lock < 0) {
    lock = ::open(file.c_str(), O_RDONLY | flags, own);
  }
  if (struct stat status{}; ::fstat(lock, &status) == 0 && (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    ::fchmod(lock, own);
  }
  return lock;
}

Result<> check_not_squatted(const fs::path& path) {
  std::error_code ignored;
  PLUCK_TRY(check_each_name(fs::absolute(path, ignored)));
  return check_each_name(fs::weakly_canonical(path, ignored));
}

}  // namespace pluck
