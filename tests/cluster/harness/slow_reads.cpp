// Preloaded into a storage node, it makes small reads take 50 ms each, one at a time, like a very slow disk.
#include <dlfcn.h>
#include <unistd.h>

#include <mutex>

extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  static const auto real = reinterpret_cast<decltype(&pread)>(dlsym(RTLD_NEXT, "pread"));
  static std::mutex spindle;
  if (size < 16384) {
    const std::scoped_lock lock(spindle);
    usleep(50'000);
  }
  return real(descriptor, bytes, size, offset);
}
