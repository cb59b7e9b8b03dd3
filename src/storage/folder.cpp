#include "storage/folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "core/files.h"
#include "storage/block_writes.h"
#include "storage/segment_format.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// Stands for a file that something else has cut, grown or replaced.
constexpr int changed_error = ESTALE;

class OpenFile {
 public:
  OpenFile(const fs::path& path, int flags) : fd_(::open(path.c_str(), flags | O_CLOEXEC, 0600)) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() {
    if (fd_ >= 0) {
      ::close(fd_);
    }
  }

  bool ok() const { return fd_ >= 0; }
  int fd() const { return fd_; }
  /// A filesystem that cannot do this refuses, and the page cache is used.
  void bypass_cache() const { ::fcntl(fd_, F_SETFL, O_DIRECT); }

  bool has_size(uint64_t size, bool or_more) const {
    struct stat status{};
    return ::fstat(fd_, &status) == 0 && status.st_nlink > 0 &&
           (or_more ? std::cmp_greater_equal(status.st_size, size) : std::cmp_equal(status.st_size, size));
  }

 private:
  int fd_;
};

/// Memory that O_DIRECT accepts, inside a buffer that is a block larger.
size_t aligned_start(Buffer& buffer) {
  const auto address = reinterpret_cast<uintptr_t>(buffer.data());
  return round_up(address, block_bytes) - address;
}

}  // namespace

tl::unexpected<Error> Folder::failed(std::string_view verb, const std::string& file, int error) const {
  const std::string cause =
      error == changed_error ? "something else has changed it" : std::generic_category().message(error);
  return failure("cannot {} {}: {}", verb, (path_ / file).string(), cause);
}

int Folder::create() {
  const std::lock_guard lock(mutex_);
  std::error_code error;
  if (fs::create_directories(path_, error)) {
    created_ = false;
    ballast_.distrust();
    swap_guard_.on_created();
  }
  if (error || created_) {
    return error.value();
  }
  // Whoever made the folders above may not have synced their names. Those that refuse were not made for us.
  if (!sync_folder_and_parents(path_) && (errno == EIO || errno == ENOSPC)) {
    return errno;
  }
  created_ = true;
  return 0;
}

int Folder::try_append(const std::string& file, uint64_t offset, std::span<const Bytes> parts,
                       bool is_contested) {
  const std::optional<uint64_t> lent = ballast_.loans().begin_append(file);
  if (!lent) {
    return write(file, offset, parts, is_contested, false);
  }
  const int error = *lent == offset ? write(file, offset, parts, is_contested, true) : changed_error;
  const uint64_t end = offset + round_up(total_size(parts), block_bytes);
  ballast_.loans().end_append(file, error == 0 ? std::optional(end) : std::nullopt);
  return error;
}

int Folder::write(const std::string& file, uint64_t offset, std::span<const Bytes> parts, bool is_contested,
                  bool is_loan) {
  if (const int error = offset == 0 ? create() : 0) {
    return error;
  }
  if (offset == 0 && !swap_guard_.is_known()) {
    return changed_error;
  }
  const OpenFile open(path_ / file, O_WRONLY | (offset == 0 ? O_CREAT : 0));
  if (!open.ok()) {
    return errno;
  }
  if (!open.has_size(offset, is_loan)) {
    return changed_error;
  }
  const uint64_t bytes = round_up(total_size(parts), block_bytes);
  if (is_contested) {
    ::fallocate(open.fd(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset), static_cast<off_t>(bytes));
  }
  open.bypass_cache();
  int error = write_in_blocks(open.fd(), parts, offset);
  if (error == 0 && ::fdatasync(open.fd()) != 0) {
    error = errno;
  }
  if (error != 0) {
    // Gives the space back. If this fails too, the next start finds a torn tail.
    std::ignore = ::ftruncate(open.fd(), static_cast<off_t>(offset));
    return error;
  }
  if (!open.has_size(offset + bytes, is_loan)) {
    return changed_error;
  }
  return offset > 0 || sync_path(path_) ? 0 : errno;
}

bool Folder::make_room(const std::string& file, uint64_t offset, uint64_t bytes, Disk::Lane lane,
                       bool was_cramped, bool has_tried) {
  const bool is_freeing = lane == Disk::Lane::freeing;
  if (offset == 0 && ::access((path_ / file).c_str(), F_OK) != 0) {
    return ballast_.give_spare_file(path_ / file, lane) || (is_freeing && last_room_.give_file(path_ / file));
  }
  ballast_.note_no_room();
  if (SegmentName::parse(file) && ballast_.can_lend(bytes, lane)) {
    // Otherwise the writer goes on in one new segment, so that several do not take a file each.
    return was_cramped && offset == 0 && ballast_.lend(file, bytes, lane);
  }
  const auto take_spare_file = [&] {
    return offset == 0 && bytes <= Ballast::spare_file_bytes && ballast_.give_spare_file(path_ / file, lane);
  };
  // The filesystem may need a block for itself as well.
  return (has_tried && take_spare_file()) || ballast_.free_bytes(bytes + block_bytes, lane) ||
         take_spare_file() || (is_freeing && last_room_.give_bytes(bytes + block_bytes));
}

Result<> Folder::append(const std::string& file, uint64_t offset, std::span<const Bytes> parts,
                        Disk::Lane lane) {
  const uint64_t bytes = round_up(total_size(parts), block_bytes);
  const bool was_cramped = is_cramped();
  last_room_.take_back();
  int error = try_append(file, offset, parts, false);
  for (bool has_tried = false;
       (error == ENOSPC || error == EDQUOT) && make_room(file, offset, bytes, lane, was_cramped, has_tried);
       has_tried = true) {
    error = try_append(file, offset, parts, true);
  }
  if (error != 0) {
    return failed("write", file, error);
  }
  ballast_.note_written();
  return {};
}

int Folder::try_sync(const std::string& file) const {
  for (const fs::path& path : {path_ / file, path_}) {
    if (!sync_path(path) && errno != ENOENT && errno != EROFS) {
      return errno;
    }
  }
  return 0;
}

Result<> Folder::sync(const std::string& file) {
  const int error = shortage_.outlast([&] { return try_sync(file); });
  return error == 0 ? Result<>() : failed("sync", file, error);
}

Result<Bytes> Folder::read(const std::string& file, ByteRange range) {
  Bytes bytes;
  const int error = shortage_.outlast([&] { return try_read(file, range, bytes); });
  if (const std::lock_guard lock(forbidden_mutex_); error == EACCES || error == EPERM) {
    forbidden_.insert(file);
  } else {
    forbidden_.erase(file);
  }
  return error == 0 ? Result<Bytes>(std::move(bytes)) : failed("read", file, error);
}

bool Folder::is_forbidden(const std::string& file) const {
  const std::lock_guard lock(forbidden_mutex_);
  return forbidden_.contains(file);
}

int Folder::try_read(const std::string& file, ByteRange range, Bytes& bytes) const {
  const OpenFile open(path_ / file, O_RDONLY);
  if (!open.ok()) {
    return errno == ENOENT ? 0 : errno;
  }
  open.bypass_cache();
  const uint64_t lead = range.begin % block_bytes;
  const uint64_t length = round_up(lead + range.size(), block_bytes);
  Buffer buffer(length + block_bytes);
  const size_t start = aligned_start(buffer);
  uint64_t filled = 0;
  // A read that ends inside a block has met the end of the file.
  while (filled < length && filled % block_bytes == 0) {
    const ssize_t got = ::pread(open.fd(), buffer.data() + start + filled, length - filled,
                                static_cast<off_t>(range.begin - lead + filled));
    if (got == 0) {
      break;
    }
    if (got < 0 && errno != EINTR) {
      return errno;
    }
    filled += std::max<ssize_t>(got, 0);
  }
  bytes = buffer.share(start + lead, std::min(range.size(), filled - std::min(filled, lead)));
  return 0;
}

Result<> Folder::remove(const std::string& file) {
  if (::unlink((path_ / file).c_str()) != 0 && errno != ENOENT) {
    return failed("remove", file, errno);
  }
  last_room_.take_back();
  return {};
}

Result<std::vector<Disk::File>> Folder::list() {
  swap_guard_.before_listing();
  Loans::Sizes lent = ballast_.loans().sizes();
  std::vector<Disk::File> files;
  std::error_code error;
  for (fs::directory_iterator entry(path_, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    struct stat status{};
    if (::stat(entry->path().c_str(), &status) != 0 && errno != ENOENT) {
      return failed("list", entry->path().filename(), errno);
    }
    if (S_ISREG(status.st_mode)) {
      files.push_back({entry->path().filename(), static_cast<uint64_t>(status.st_size)});
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return failed("list", "", error.value());
  }
  // A loan may have begun or ended meanwhile.
  lent.merge(ballast_.loans().sizes());
  for (Disk::File& file : files) {
    if (const auto loan = lent.find(file.name); loan != lent.end()) {
      file.size = std::min(file.size, loan->second);
    }
  }
  return files;
}

Result<Disk::Space> Folder::measure() {
  if (const int error = shortage_.cause()) {
    return failed("read", "", error);
  }
  struct stat status{};
  fs::path nearest = path_;
  while (::stat(nearest.c_str(), &status) != 0 && nearest.has_relative_path()) {
    nearest = nearest.parent_path();
  }
  struct statvfs filesystem{};
  if (::statvfs(nearest.c_str(), &filesystem) != 0) {
    return failed("measure", "", errno);
  }
  // A filesystem that makes inodes as it needs them says that it has none.
  Disk::Space space{filesystem.f_blocks * filesystem.f_frsize, filesystem.f_bavail * filesystem.f_frsize,
                    status.st_dev, filesystem.f_files == 0 ? UINT64_MAX : filesystem.f_favail};
  if (nearest == path_) {
    last_room_.replenish(space);
    space.spare_bytes = ballast_.replenish(space);
    space.kept_bytes = ballast_.kept_bytes();
    // It then serves only a few runs, so no further trigger may count on it.
    if (is_cramped()) {
      space.spare_bytes += std::exchange(space.kept_bytes, 0);
    }
  }
  return space;
}

}  // namespace pluck
