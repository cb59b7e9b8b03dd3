// Preloaded into a node, this makes every read of the third 4 KiB block of the file $BAD_BLOCK_FILE fail.
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

extern "C" ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  constexpr off_t block = 4096;
  std::error_code ignored;
  const char* file = std::getenv("BAD_BLOCK_FILE");
  if (file != nullptr && offset < 3 * block && offset + static_cast<off_t>(size) > 2 * block &&
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), ignored) == file) {
    errno = EIO;
    return -1;
  }
  return reinterpret_cast<decltype(pread)*>(dlsym(RTLD_NEXT, "pread"))(fd, bytes, size, offset);
}
