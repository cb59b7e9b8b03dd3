#include "ring/ring_files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// What a lock on each of a file's first bytes means. The kernel drops a process's locks when it dies.
enum class Lock : uint8_t { in_use, writer, writing };

struct flock describe(Lock lock, short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(lock), .l_len = 1};
}

bool try_lock(int descriptor, Lock lock) {
  struct flock request = describe(lock, lock == Lock::in_use ? F_RDLCK : F_WRLCK);
  return ::fcntl(descriptor, F_OFD_SETLK, &request) == 0;
}

bool is_locked(const fs::path& path, Lock lock) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return false;
  }
  const absl::Cleanup closer = [&] { ::close(descriptor); };
  struct flock holder = describe(lock, F_WRLCK);
  return ::fcntl(descriptor, F_OFD_GETLK, &holder) == 0 && holder.l_type != F_UNLCK;
}

tl::unexpected<Error> system_failure(std::string_view action, const fs::path& path) {
  return failure("cannot {} {}: {}", action, path.string(), std::generic_category().message(errno));
}

fs::path file_path(const Config& config, uint32_t readout, std::string_view kind, Checksum identity) {
  return shared_memory_dir(config) / "rings" / std::to_string(readout) /
         fmt::format("{:016x}.{}", static_cast<uint64_t>(identity), kind);
}

/// Anyone may create names in /dev/shm, so a folder that is already there must be this user's own.
Result<> make_private_dirs(const fs::path& node_dir) {
  const fs::path rings = node_dir.parent_path();
  for (const fs::path& dir : {rings.parent_path(), rings, node_dir}) {
    struct stat status{};
    if ((::mkdir(dir.c_str(), S_IRWXU) != 0 && errno != EEXIST) || ::lstat(dir.c_str(), &status) != 0) {
      return system_failure("create", dir);
    }
    if (!S_ISDIR(status.st_mode) || status.st_uid != ::geteuid()) {
      return failure("{} is not a folder that belongs to this user", dir.string());
    }
  }
  return {};
}

void remove_unused_siblings(const fs::path& path) {
  std::error_code ignored;
  for (const fs::path& other : fs::directory_iterator(path.parent_path(), ignored)) {
    if (other.extension() == path.extension() && other != path && !is_locked(other, Lock::in_use)) {
      fs::remove(other, ignored);
    }
  }
}

}  // namespace

uint64_t ring_memory_bytes(const Config& config, uint32_t readout) {
  const RingLayout rings(config, readout);
  return rings.size + HoldLayout(config, rings).size;
}

bool link_is_writing(const Config& config, uint32_t readout) {
  return is_locked(file_path(config, readout, "rings", RingLayout(config, readout).identity), Lock::writing);
}

Result<std::unique_ptr<SharedFile>> SharedFile::open(const Config& config, uint32_t readout,
                                                     const RingLayout& layout) {
  return open(file_path(config, readout, "rings", layout.identity), layout.size, layout.size);
}

Result<std::unique_ptr<SharedFile>> SharedFile::open(const Config& config, uint32_t readout,
                                                     const HoldLayout& layout, std::string_view cluster) {
  const Checksum name = checksum(std::as_bytes(std::span(cluster)), layout.identity);
  return open(file_path(config, readout, "holds", name), layout.size, layout.samples.offset);
}

Result<std::unique_ptr<SharedFile>> SharedFile::open(const fs::path& path, uint64_t size, uint64_t reserved) {
  std::unique_ptr<SharedFile> file(new SharedFile(path));
  PLUCK_TRY(file->open_and_mark());
  if (::ftruncate(file->descriptor_, static_cast<off_t>(size)) != 0) {
    return system_failure("open", path);
  }
  PLUCK_TRY(file->reserve_first(reserved));
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file->descriptor_, 0);
  if (address == MAP_FAILED) {
    return system_failure("map", path);
  }
  file->memory_ = {static_cast<std::byte*>(address), size};
  return file;
}

Result<> SharedFile::open_and_mark() {
  PLUCK_TRY(make_private_dirs(path_.parent_path()));
  // With the folder locked, nobody removes the file between its opening and its being marked as in use.
  const int folder = ::open(path_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const absl::Cleanup unlocker = [&] { ::close(folder); };
  if (folder < 0 || ::flock(folder, LOCK_EX) != 0) {
    return system_failure("lock", path_.parent_path());
  }
  remove_unused_siblings(path_);
  descriptor_ = ::open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor_ < 0 || !try_lock(descriptor_, Lock::in_use)) {
    return system_failure("open", path_);
  }
  return {};
}

// This clears no page yet, and so takes far less time than a first touch.
Result<> SharedFile::reserve_first(uint64_t bytes) const {
  struct stat status{};
  if (::fstat(descriptor_, &status) == 0 && status.st_blocks * S_BLKSIZE >= status.st_size) {
    return {};
  }
  if (TEMP_FAILURE_RETRY(::fallocate(descriptor_, 0, 0, static_cast<off_t>(bytes))) != 0) {
    return system_failure(fmt::format("reserve {} MB of shared memory for", bytes / 1'000'000), path_);
  }
  return {};
}

SharedFile::~SharedFile() {
  if (!memory_.empty()) {
    ::munmap(memory_.data(), memory_.size());
  }
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

bool SharedFile::is_removed() const {
  struct stat status{};
  return ::fstat(descriptor_, &status) == 0 && status.st_nlink == 0;
}

Result<> SharedFile::become_writer() {
  const Instant deadline = std::chrono::steady_clock::now() + 3s;
  while (!try_lock(descriptor_, Lock::writer)) {
    if (std::chrono::steady_clock::now() > deadline) {
      return failure("another process is writing {}: is this node already running?", path_.string());
    }
    std::this_thread::sleep_for(20ms);
  }
  return {};
}

Result<> SharedFile::announce_writing() {
  if (!try_lock(descriptor_, Lock::writing)) {
    return system_failure("lock", path_);
  }
  return {};
}

Result<> SharedFile::fault_in(unsigned threads) const {
  // In short calls, since each one holds up the process's other changes to its address space.
  constexpr size_t chunk_bytes = 2U << 20;
  std::atomic<size_t> next = 0;
  std::atomic<bool> no_room = false;
  const auto work = [&] {
    for (size_t at = next.fetch_add(chunk_bytes); at < memory_.size(); at = next.fetch_add(chunk_bytes)) {
      // A kernel before 5.14 says EINVAL, and provides the pages as they are written.
      if (::madvise(&memory_[at], std::min(chunk_bytes, memory_.size() - at), MADV_POPULATE_READ) != 0 &&
          errno != EINVAL) {
        no_room = true;
        return;
      }
    }
  };
  std::vector<std::jthread> helpers;
  for (unsigned i = 1; i < threads; ++i) {
    helpers.emplace_back(work);
  }
  work();
  helpers.clear();
  if (no_room) {
    return failure("no room in shared memory for the {} MB of {}", memory_.size() / 1'000'000,
                   path_.string());
  }
  return {};
}

}  // namespace pluck
