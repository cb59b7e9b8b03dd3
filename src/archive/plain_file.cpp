#include "archive/plain_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cstring>

#include "archive/folder_rights.h"
#include "archive/folder_worker.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

std::atomic<uint64_t>& moved() {
  static std::atomic<uint64_t> bytes = 0;
  return bytes;
}

}  // namespace

uint64_t PlainFile::moved_bytes() {
  return moved();
}

std::span<std::byte> PlainFile::aligned(Buffer& memory) {
  return memory.span().subspan(-reinterpret_cast<uintptr_t>(memory.data()) % block_bytes);
}

Result<PlainFile> PlainFile::open_in(std::shared_ptr<FolderWorker> worker, const fs::path& path,
                                     bool past_cache) {
  const Result<FolderAnswer> opened =
      worker->call({past_cache ? FolderCall::Kind::open_past_cache : FolderCall::Kind::open, path});
  PLUCK_TRY(opened);
  PlainFile file(path, -1);
  file.worker_ = std::move(worker);
  file.number_there_ = opened->numbers.at(0);
  file.size_ = opened->numbers.at(1);
  return file;
}

Result<PlainFile> PlainFile::open(const fs::path& path) {
  if (auto worker = ReadingApart::worker()) {
    return open_in(std::move(worker), path, false);
  }
  // Opening a pipe would wait for its writer.
  PlainFile file(path, -1);
  file.descriptor_ = ::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (file.descriptor_ < 0 && errno == EWOULDBLOCK) {  // Another program has a lease, and must give it back.
    file.descriptor_ = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  }
  PLUCK_TRY(file.measure());
  return file;
}

Result<> PlainFile::measure() {
  struct stat facts{};
  if (descriptor_ < 0 || fstat(descriptor_, &facts) != 0) {
    return error("read");
  }
  if (!S_ISREG(facts.st_mode)) {
    return failure("cannot read {}: it is not a file", path_.native());
  }
  size_ = facts.st_size;
  return {};
}

Result<PlainFile> PlainFile::open_past_cache(const fs::path& path) {
  if (auto worker = ReadingApart::worker()) {
    return open_in(std::move(worker), path, true);
  }
  Result<PlainFile> file = open(path);
  PLUCK_TRY(file);
  if (fsync(file->descriptor_) != 0 && errno != EINVAL && errno != EROFS) {
    return file->error("sync");
  }
  posix_fadvise(file->descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  file->pass_by_cache(true);
  return file;
}

Result<PlainFile> PlainFile::create(const fs::path& path) {
  PlainFile file(path, -1);
  file.descriptor_ = create_in_archive(path, S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH);
  if (file.descriptor_ < 0) {
    return file.error("write");
  }
  file.pass_by_cache(true);
  return file;
}

PlainFile::PlainFile(PlainFile&& other) noexcept
    : path_(std::move(other.path_)),
      descriptor_(std::exchange(other.descriptor_, -1)),
      size_(other.size_),
      worker_(std::move(other.worker_)),
      number_there_(other.number_there_) {}

PlainFile::~PlainFile() {
  if (worker_) {
    worker_->close(number_there_);
  }
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

Result<Bytes> PlainFile::read(ByteRange range) const {
  Buffer memory(range.size() + 3 * block_bytes);
  return read(range, memory);
}

Result<Bytes> PlainFile::read(ByteRange range, Buffer& memory) const {
  const auto too_short = [&] { return loss("{} is damaged: it is cut short", path_.native()); };
  if (range.end > size_) {
    return too_short();
  }
  if (worker_) {
    PLUCK_CHECK(memory.size() >= range.size());
    PLUCK_TRY(worker_->call({FolderCall::Kind::read, path_, number_there_, range},
                            memory.span().first(range.size())));
    return memory.share(0, range.size());
  }
  const uint64_t lead = range.begin % block_bytes;
  const uint64_t needed = lead + range.size();
  const uint64_t whole_blocks = (needed + block_bytes - 1) / block_bytes * block_bytes;
  const std::span<std::byte> room = aligned(memory);
  PLUCK_CHECK(room.size() >= whole_blocks);
  for (uint64_t done = 0; done < needed;) {
    const ssize_t got =
        pread(descriptor_, &room[done], whole_blocks - done, static_cast<off_t>(range.begin - lead + done));
    if (got == 0) {
      return too_short();
    }
    if (got > 0) {
      done += got;
      moved() += got;
    } else if (errno != EINTR && (errno != EINVAL || !pass_by_cache(false))) {
      return error("read");
    }
  }
  return memory.share(room.data() - memory.data() + lead, range.size());
}

Result<> PlainFile::append(ByteView bytes) const {
  while (!bytes.empty()) {
    const ssize_t written = write(descriptor_, bytes.data(), bytes.size());
    if (written >= 0) {
      bytes = bytes.subspan(written);
      moved() += written;
    } else if (errno != EINTR && (errno != EINVAL || !pass_by_cache(false))) {
      return error("write");
    }
  }
  return {};
}

Result<> PlainFile::sync() const {
  // Media such as discs have no sync, and say EINVAL.
  return fsync(descriptor_) == 0 || errno == EINVAL ? Result<>() : error("sync");
}

Result<> PlainFile::close() {
  return ::close(std::exchange(descriptor_, -1)) == 0 ? Result<>() : error("write");
}

bool PlainFile::pass_by_cache(bool passes) const {
  const int flags = fcntl(descriptor_, F_GETFL);
  const int wanted = passes ? flags | O_DIRECT : flags & ~O_DIRECT;
  return wanted != flags && fcntl(descriptor_, F_SETFL, wanted) == 0;
}

tl::unexpected<Error> PlainFile::error(std::string_view verb) const {
  const int cause = errno;
  const bool is_gone = verb == "read" && cause == ENOENT;
  return tl::unexpected(Error{is_gone ? Error::Kind::lost : Error::Kind::failed,
                              fmt::format("cannot {} {}: {}", verb, path_.native(), std::strerror(cause))});
}

}  // namespace pluck
