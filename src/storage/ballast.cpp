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
constexpr uint64_t least_roomy_bytes = 1U << 20;
/// Room that has just come free may be taken again at once, so loans are kept for this long after it.
constexpr std::chrono::seconds loan_memory{10};

}  // namespace

bool shrink_ballast_file(const fs::path& file, uint64_t bytes) {
  const uint64_t size = size_of_file(file);
  if (size == 0) {
    return false;
  }
  std::error_code error;
  fs::resize_file(file, size - std::min(size, bytes), error);
  // A journalling filesystem hands the blocks out again only once this is committed.
  std::ignore = sync_path(file);
  return !error;
}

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
  if (space.free_bytes > least_roomy_bytes) {
    is_cramped_ = false;
  }
  if (const auto now = std::chrono::steady_clock::now(); space.free_bytes <= least_free_bytes) {
    roomy_since_ = now;
  } else if (has_been_written_ && now >= roomy_since_ + loan_memory) {
    while (loans_.take_back(UINT64_MAX)) {
    }
  }
  // The last free inodes are left to the segments.
  for (uint64_t inodes = space.free_inodes; space.free_bytes > least_free_bytes && inodes > all_files &&
                                            whole_files_ < all_files && make_file(whole_files_);
       --inodes) {
    ++whole_files_;
  }
  // On tmpfs each link counts as an inode.
  if (const uint64_t left = uint64_t{2} * all_files;
      space.free_bytes > least_free_bytes && space.free_inodes > left) {
    names_.replenish(space.free_inodes - left);
  }
  uint64_t bytes = loans_.left_bytes();
  for (uint32_t number = first_heavy_for_packs; number < first_spare; ++number) {
    bytes += number < whole_files_ ? heavy_file_bytes : size_of_file(file(number));
  }
  return bytes;
}

void Ballast::keep(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  promised_.resize(bytes);
}

uint64_t Ballast::kept_bytes() {
  const std::lock_guard lock(mutex_);
  return promised_.bytes();
}

void Ballast::distrust() {
  const std::lock_guard lock(mutex_);
  whole_files_ = 0;
  promised_.distrust();
  names_.distrust();
}

std::vector<fs::path> Ballast::heavy_files(Disk::Lane lane) const {
  std::vector<fs::path> files;
  for (uint32_t number = lane != Disk::Lane::bulk ? 0 : first_heavy_for_packs; number < first_spare;
       ++number) {
    files.push_back(file(number));
  }
  return files;
}

bool Ballast::free_bytes(uint64_t bytes, Disk::Lane lane) {
  const std::lock_guard lock(mutex_);
  return give_up_bytes(bytes, lane);
}

bool Ballast::give_up_bytes(uint64_t bytes, Disk::Lane lane) {
  whole_files_ = 0;
  const auto gives = [bytes](const fs::path& each) { return shrink_ballast_file(each, bytes); };
  return std::ranges::any_of(promised_.files(), gives) || std::ranges::any_of(heavy_files(lane), gives) ||
         loans_.take_back(bytes);
}

/// Packs take the largest, since a segment that outgrows its file wastes the rest. The log takes the
/// smallest.
std::optional<fs::path> Ballast::file_to_lend(uint64_t bytes, Disk::Lane lane) {
  std::vector<std::pair<uint64_t, fs::path>> fitting;
  for (const std::vector<fs::path>& files : {promised_.files(), heavy_files(lane)}) {
    for (const fs::path& each : files) {
      if (const uint64_t size = size_of_file(each); size >= bytes) {
        fitting.emplace_back(size, each);
      }
    }
  }
  if (fitting.empty()) {
    return std::nullopt;
  }
  return (lane != Disk::Lane::bulk ? std::ranges::min(fitting) : std::ranges::max(fitting)).second;
}

bool Ballast::can_lend(uint64_t bytes, Disk::Lane lane) {
  const std::lock_guard lock(mutex_);
  return file_to_lend(bytes, lane).has_value();
}

bool Ballast::lend(const std::string& segment, uint64_t bytes, Disk::Lane lane) {
  const std::lock_guard lock(mutex_);
  whole_files_ = 0;
  roomy_since_ = std::chrono::steady_clock::now();
  const std::optional<fs::path> lent = file_to_lend(bytes, lane);
  return lent && loans_.lend(*lent, segment);
}

bool Ballast::give_spare_file(const fs::path& name, Disk::Lane lane) {
  const std::lock_guard lock(mutex_);
  whole_files_ = 0;
  for (uint32_t number = lane != Disk::Lane::bulk ? first_spare : first_spare_for_packs; number < all_files;
       ++number) {
    if (::rename(file(number).c_str(), name.c_str()) == 0) {
      return true;
    }
    if (errno == ENOSPC || errno == EDQUOT) {
      return names_.give_up() || give_up_bytes(folder_growth_bytes, lane);
    }
  }
  return false;
}

}  // namespace pluck
