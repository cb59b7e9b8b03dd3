// Preloaded, it removes a file of claims just before the program opens one for the REMOVED_AT_OPEN-th time.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <string_view>

extern "C" int open_file(const char* path, int flags, mode_t mode) __asm__("open");

int open_file(const char* path, int flags, mode_t mode) {
  static std::atomic<long> left = std::strtol(std::getenv("REMOVED_AT_OPEN"), nullptr, 10);
  if (std::string_view(path).ends_with(".holds") && --left == 0) {
    unlink(path);
  }
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}
