#include "storage/last_room.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "storage/ballast.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// For a segment, and for the stamps before and after it.
constexpr uint32_t empty_files = 3;

bool make_unless_there(const fs::path& file) {
  return ::mknod(file.c_str(), S_IFREG | 0600, 0) == 0 || errno == EEXIST;
}

}  // namespace

fs::path LastRoom::file(uint32_t number) const {
  return folder_ / fmt::format("ballast-last-{}", number);
}

void LastRoom::replenish(const Disk::Space& space) {
  const std::lock_guard lock(mutex_);
  if (!may_be_short_ && size_of_file(file(0)) == Disk::whole_last_room_bytes) {
    return;
  }
  if (space.free_bytes > 2 * Disk::whole_last_room_bytes && space.free_inodes > uint64_t{8} * empty_files) {
    make_unless_there(file(0));
  }
  fill();
}

void LastRoom::take_back() {
  if (may_be_short_) {
    const std::lock_guard lock(mutex_);
    fill();
  }
}

void LastRoom::fill() {
  constexpr uint64_t whole = Disk::whole_last_room_bytes;
  const int fd = ::open(file(0).c_str(), O_WRONLY | O_CLOEXEC);
  if (fd < 0) {
    may_be_short_ = errno != ENOENT;
    bytes_ = 0;
    return;
  }
  uint64_t held = size_of_file(file(0));
  for (uint64_t step = whole; step >= block_bytes && held < whole; step /= 2) {
    std::ignore =
        ::posix_fallocate(fd, static_cast<off_t>(held), static_cast<off_t>(std::min(step, whole - held)));
    held = size_of_file(file(0));
  }
  ::close(fd);
  bool is_whole = held >= whole;
  for (uint32_t number = 1; number <= empty_files; ++number) {
    is_whole = make_unless_there(file(number)) && is_whole;
  }
  bytes_ = held;
  may_be_short_ = !is_whole;
}

bool LastRoom::give_bytes(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  may_be_short_ = true;
  const bool has_given = size_of_file(file(0)) >= bytes && shrink_ballast_file(file(0), bytes);
  bytes_ = size_of_file(file(0));
  return has_given;
}

bool LastRoom::give_file(const fs::path& name) {
  std::unique_lock lock(mutex_);
  may_be_short_ = true;
  for (uint32_t number = 1; number <= empty_files; ++number) {
    if (::rename(file(number).c_str(), name.c_str()) == 0) {
      return true;
    }
    if (errno == ENOSPC || errno == EDQUOT) {
      lock.unlock();
      return give_bytes(Ballast::folder_growth_bytes);
    }
  }
  return false;
}

}  // namespace pluck
