#include "storage/ballast.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/files.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

// By number: the log's heavy files, the packs' heavy files, the log's spare files, the packs' spare files.
constexpr uint32_t first_heavy_for_packs = 4;
constexpr uint32_t first_spare = 8;
constexpr uint32_t first_spare_for_packs = 24;
constexpr uint32_t all_files = 32;

constexpr uint64_t heavy_file_bytes = 256U << 10;
constexpr uint64_t least_free_bytes = 8U << 20;

uint64_t size_of(const fs::path& file) {
  std::error_code error;
  const uint64_t size = fs::file_size(file, error);
  return error ? 0 : size;
}

/// Says whether the file had anything to give.
bool shrink(const fs::path& file, uint64_t bytes) {
  const uint64_t size = size_of(file);
  if (size == 0) {
    return false;
  }
  std::error_code error;
  fs::resize_file(file, size - std::min(size, bytes), error);
  // A journalling filesystem hands the blocks out again only once this is committed.
  std::ignore = sync_path(file);
  return !error;
}

}  // namespace

fs::path Ballast::file(uint32_t number) const {
  return folder_ / fmt::format("ballast-{}", number);
}

bool Ballast::make_file(uint32_t number) const {
  const int fd = ::open(file(number).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (fd < 0) {
    return false;
  }
  bool is_whole = true;
  if (number < first_spare) {
    is_whole = ::posix_fallocate(fd, 0, heavy_file_bytes) == 0;
  } else {
    // On a filesystem that cannot do this, the file still holds an inode.
    ::fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, spare_file_bytes);
  }
  ::close(fd);
  return is_whole;
}

uint64_t Ballast::replenish(const Disk::Space& space) {
  const std::lock_guard lock(mutex_);
  // The last free inodes are left to the segments.
  for (uint64_t inodes = space.free_inodes; space.free_bytes > least_free_bytes && inodes > all_files &&
                                            whole_files_ < all_files && make_file(whole_files_);
       --inodes) {
    ++whole_files_;
  }
  uint64_t bytes = 0;
  for (uint32_t number = first_heavy_for_packs; number < first_spare; ++number) {
    bytes += number < whole_files_ ? heavy_file_bytes : size_of(file(number));
  }
  return bytes;
}

void Ballast::keep(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  const int fd = ::open(kept_file().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (fd < 0) {
    return;
  }
  // Whatever comes of these, kept_bytes() tells it.
  if (const uint64_t size = kept_bytes(); bytes > size) {
    ::fallocate(fd, 0, static_cast<off_t>(size), static_cast<off_t>(bytes - size));
  } else {
    std::ignore = ::ftruncate(fd, static_cast<off_t>(bytes));
  }
  ::close(fd);
}

uint64_t Ballast::kept_bytes() const {
  return size_of(kept_file());
}

void Ballast::distrust() {
  const std::lock_guard lock(mutex_);
  whole_files_ = 0;
}

bool Ballast::free_bytes(uint64_t bytes, Disk::Lane lane) {
  const std::lock_guard lock(mutex_);
  whole_files_ = 0;
  if (shrink(kept_file(), bytes)) {
    return true;
  }
  for (uint32_t number = lane == Disk::Lane::log ? 0 : first_heavy_for_packs; number < first_spare;
       ++number) {
    if (shrink(file(number), bytes)) {
      return true;
    }
  }
  return false;
}

bool Ballast::give_spare_file(const fs::path& name, Disk::Lane lane) {
  const std::lock_guard lock(mutex_);
  whole_files_ = 0;
  for (uint32_t number = lane == Disk::Lane::log ? first_spare : first_spare_for_packs; number < all_files;
       ++number) {
    if (::rename(file(number).c_str(), name.c_str()) == 0) {
      return true;
    }
  }
  return false;
}

}  // namespace pluck
