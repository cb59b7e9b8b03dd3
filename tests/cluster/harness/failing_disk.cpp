// Preloaded into a node, this makes its writes and syncs fail while a file named after the fault exists in
// the folder $FAILING_DISK_SWITCHES.
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string>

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

int sync_with(const char* name, int fd) {
  while (is_on("sync-hangs")) {
    usleep(10'000);
  }
  if (is_on("aborted")) {
    return fail(EROFS);  // As ext4 answers once an error has made it read-only.
  }
  return is_on("sync-fails") ? fail(EIO) : real<int(int)>(name)(fd);
}

}  // namespace

extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  return is_on("read-only") ? fail(EROFS) : real<decltype(pwrite)>("pwrite")(fd, bytes, size, offset);
}

extern "C" int fdatasync(int fd) {
  return sync_with("fdatasync", fd);
}

extern "C" int fsync(int fd) {
  return sync_with("fsync", fd);
}
