// Preloaded into a node, this makes its reads, writes, syncs and reservations fail while a file named after
// the fault exists in the folder $FAILING_DISK_SWITCHES.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <utility>

namespace {

bool is_on(const char* fault) {
  const char* folder = std::getenv("FAILING_DISK_SWITCHES");
  return folder != nullptr && access((std::string(folder) + "/" + fault).c_str(), F_OK) == 0;
}

int fail(int error) {
  errno = error;
  return -1;
}

template <class Function>
Function* real(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

void hang_on(const char* fault) {
  while (is_on(fault)) {
    usleep(10'000);
  }
}

bool is_all_of_hold_areas(int fd, off_t length) {
  const std::filesystem::path file = "/proc/self/fd/" + std::to_string(fd);
  return read_symlink(file).extension() == ".holds" && std::cmp_equal(length, file_size(file));
}

int sync_with(const char* name, int fd) {
  hang_on("sync-hangs");
  if (is_on("aborted")) {
    return fail(EROFS);  // As ext4 answers once an error has made it read-only.
  }
  return is_on("sync-fails") ? fail(EIO) : real<int(int)>(name)(fd);
}

}  // namespace

extern "C" ssize_t pwritev(int fd, const iovec* vectors, int count, off_t offset) {
  size_t size = 0;
  for (int index = 0; index < count; ++index) {
    size += vectors[index].iov_len;
  }
  if (size > 4096 && is_on("large-writes-fail")) {
    return fail(EIO);
  }
  if (is_on("direct-writes-fail") && (fcntl(fd, F_GETFL) & O_DIRECT) != 0) {
    return fail(EINVAL);
  }
  return is_on("read-only") ? fail(EROFS) : real<decltype(pwritev)>("pwritev")(fd, vectors, count, offset);
}

extern "C" ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  hang_on("reads-hang");
  if (is_on("reads-are-slow")) {
    usleep(500'000);
  }
  return is_on("reads-fail") ? fail(EIO) : real<decltype(pread)>("pread")(fd, bytes, size, offset);
}

extern "C" int fallocate(int fd, int mode, off_t offset, off_t length) {
  if (is_all_of_hold_areas(fd, length)) {
    hang_on("holds-hang");
    if (is_on("holds-lack-room")) {
      return fail(ENOSPC);
    }
  }
  return real<decltype(fallocate)>("fallocate")(fd, mode, offset, length);
}

extern "C" int fdatasync(int fd) {
  return sync_with("fdatasync", fd);
}

extern "C" int fsync(int fd) {
  return sync_with("fsync", fd);
}
