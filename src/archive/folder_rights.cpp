#include "archive/folder_rights.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr auto same_owner = static_cast<uid_t>(-1);

bool has_attribute(const fs::path& folder, const char* name) {
  return getxattr(folder.c_str(), name, nullptr, 0) > 0;
}

/// Under a default ACL the group's bits grant nothing. They only cap what the site has granted.
mode_t mode_in(const fs::path& folder, mode_t mode) {
  return has_attribute(folder, "system.posix_acl_default") ? mode | ((mode & S_IRWXU) >> 3) : mode;
}

/// Many mounts have neither owners nor modes, so nothing here is an error.
void take_after(const fs::path& folder, int descriptor) {
  struct stat around{};
  struct stat own{};
  if (stat(folder.c_str(), &around) != 0 || fstat(descriptor, &own) != 0 || own.st_uid != geteuid()) {
    return;
  }
  const bool is_shared = (around.st_mode & (S_IWGRP | S_IWOTH)) == S_IWGRP;
  // With an ACL those bits are its mask. And a stranger to the group would clear the setgid bit.
  const bool may_share = !has_attribute(folder, "system.posix_acl_access") &&
                         (own.st_uid == 0 || getegid() == around.st_gid || group_member(around.st_gid) != 0);
  if (is_shared && may_share &&
      (own.st_gid == around.st_gid || fchown(descriptor, same_owner, around.st_gid) == 0)) {
    fchmod(descriptor, (own.st_mode & ALLPERMS) | ((own.st_mode & S_IRWXU) >> 3));
  }
  if (own.st_uid == 0 && around.st_uid != 0) {
    std::ignore = fchown(descriptor, around.st_uid, around.st_gid);
  }
}

}  // namespace

int create_in_archive(const fs::path& file, mode_t mode) {
  PLUCK_CHECK((mode & (S_IWGRP | S_IWOTH)) == 0);
  const int descriptor =
      open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode_in(file.parent_path(), mode));
  if (descriptor >= 0) {
    take_after(file.parent_path(), descriptor);
  }
  return descriptor;
}

Result<> make_folder(const fs::path& folder) {
  if (mkdir(folder.c_str(), mode_in(folder.parent_path(), ACCESSPERMS & ~(S_IWGRP | S_IWOTH))) != 0) {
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
