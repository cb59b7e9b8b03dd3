#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <tuple>

namespace pluck {

/// The inode and its time of birth, since a new file or folder may get the number of one that was deleted.
using FileIdentity = std::tuple<uint64_t, int64_t, uint32_t>;

/// Of the file that `path` names, or with an empty path of the open file `fd`.
inline std::optional<FileIdentity> identity_of(const std::filesystem::path& path, int fd = AT_FDCWD) {
  struct statx facts{};
  if (::statx(fd, path.c_str(), AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts) != 0) {
    return std::nullopt;
  }
  const statx_timestamp born = (facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime : statx_timestamp{};
  return FileIdentity{facts.stx_ino, born.tv_sec, born.tv_nsec};
}

}  // namespace pluck
