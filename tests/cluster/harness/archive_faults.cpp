// Preloaded into `pluck archive`. It stops before its rename number $STOP_AT_RENAME, has no locks if
// $NO_LOCKS is set, and changes a bit in each large write to a file whose path has $SPOIL in it.
#include <dlfcn.h>
#include <sys/file.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

template <class Function>
Function* real(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

void count_rename() {
  static std::atomic<int> renames = 0;
  const char* number = std::getenv("STOP_AT_RENAME");
  if (number != nullptr && std::to_string(++renames) == number) {
    std::raise(SIGSTOP);
  }
}

bool is_spoiled(int file) {
  const char* part = std::getenv("SPOIL");
  return part != nullptr &&
         std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file)).native().find(part) !=
             std::string::npos;
}

}  // namespace

extern "C" int rename(const char* from, const char* to) {
  count_rename();
  return real<decltype(rename)>("rename")(from, to);
}

extern "C" int renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  count_rename();
  return real<decltype(renameat2)>("renameat2")(from_folder, from, to_folder, to, flags);
}

extern "C" int flock(int file, int operation) {
  if (std::getenv("NO_LOCKS") != nullptr) {
    errno = ENOLCK;
    return -1;
  }
  return real<decltype(flock)>("flock")(file, operation);
}

extern "C" ssize_t write(int file, const void* bytes, size_t size) {
  if (size < 8192 || !is_spoiled(file)) {
    return real<decltype(write)>("write")(file, bytes, size);
  }
  std::string spoiled(static_cast<const char*>(bytes), size);
  spoiled[4096] ^= 1;
  return real<decltype(write)>("write")(file, spoiled.data(), size);
}
