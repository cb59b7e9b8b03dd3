#include "archive/folder_rights.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr auto same_owner = static_cast<uid_t>(-1);

/// Many mounts have neither owners nor modes, so nothing here is an error.
void take_after(const fs::path& folder, int descriptor) {
  struct stat around{};
  struct stat own{};
  if (stat(folder.c_str(), &around) != 0 || fstat(descriptor, &own) != 0 || own.st_uid != geteuid()) {
    return;
  }
  const bool is_shared = (around.st_mode & (S_IWGRP | S_IWOTH)) == S_IWGRP;
  if (is_shared && (own.st_gid == around.st_gid || fchown(descriptor, same_owner, around.st_gid) == 0)) {
    fchmod(descriptor, (own.st_mode & ALLPERMS) | ((own.st_mode & S_IRWXU) >> 3));
  }
  if (own.st_uid == 0 && around.st_uid != 0) {
    std::ignore = fchown(descriptor, around.st_uid, around.st_gid);
  }
}

}  // namespace

int create_in_archive(const fs::path& file, mode_t mode) {
  PLUCK_CHECK((mode & (S_IWGRP | S_IWOTH)) == 0);
  const int descriptor = open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor >= 0) {
    take_after(file.parent_path(), descriptor);
  }
  return descriptor;
}

Result<> make_folder(const fs::path& folder) {
  if (mkdir(folder.c_str(), ACCESSPERMS & ~(S_IWGRP | S_IWOTH)) != 0) {
    const int cause = errno;
    if (std::error_code ignored; cause != EEXIST || !fs::is_directory(folder, ignored)) {
      return failure("cannot create {}: {}", folder.native(), std::strerror(cause));
    }
  }
  // Also if it was there: its maker may have been killed just here.
  if (const int made = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC); made >= 0) {
    take_after(folder.parent_path(), made);
    close(made);
  }
  return {};
}

}  // namespace pluck
