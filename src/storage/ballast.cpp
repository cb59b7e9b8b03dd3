#include "storage/ballast.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/files.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// The first few have the bytes, and the others are empty.
constexpr uint32_t all_files = 32;
constexpr uint32_t heavy_files = 8;
constexpr uint64_t heavy_file_bytes = 256U << 10;
constexpr uint64_t least_free_bytes = 4 * heavy_files * heavy_file_bytes;

}  // namespace

fs::path Ballast::file(uint32_t number) const {
  return folder_ / fmt::format("ballast-{}", number);
}

void Ballast::replenish(const Disk::Space& space) {
  const std::lock_guard lock(mutex_);
  if (space.free_bytes <= least_free_bytes) {
    return;
  }
  // The last free inodes are left to the segments.
  for (uint64_t inodes = space.free_inodes; whole_files_ < all_files && inodes > all_files; --inodes) {
    const int fd = ::open(file(whole_files_).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    if (fd < 0) {
      return;
    }
    const bool is_whole = whole_files_ >= heavy_files || ::posix_fallocate(fd, 0, heavy_file_bytes) == 0;
    ::close(fd);
    if (!is_whole) {
      return;
    }
    ++whole_files_;
  }
}

void Ballast::distrust() {
  const std::lock_guard lock(mutex_);
  whole_files_ = 0;
}

bool Ballast::free_bytes(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  whole_files_ = 0;
  for (uint32_t number = heavy_files; number-- > 0;) {
    std::error_code error;
    const uint64_t size = fs::file_size(file(number), error);
    if (!error && size > 0) {
      fs::resize_file(file(number), size - std::min(size, bytes), error);
      // A journalling filesystem hands the blocks out again only once this is committed.
      std::ignore = sync_path(file(number));
      return !error;
    }
  }
  return false;
}

bool Ballast::free_inode(Disk::Lane lane) {
  const std::lock_guard lock(mutex_);
  whole_files_ = 0;
  for (uint32_t number = all_files; number-- > (lane == Disk::Lane::log ? 0 : all_files / 2);) {
    if (::unlink(file(number).c_str()) == 0) {
      return true;
    }
  }
  return false;
}

}  // namespace pluck
