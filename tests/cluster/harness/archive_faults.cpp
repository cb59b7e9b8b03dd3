// Preloaded into `pluck archive`. It stops before its rename number $STOP_AT_RENAME, has no locks if
// $NO_LOCKS is set, and changes a bit in each large write to a file whose path has $SPOIL in it.
// It cannot read older files whose paths match $UNREADABLE, once it has read such files $READABLE times.
// With $BAD_BYTE, only those reads of them fail that cover this offset.
// With $STOP_AT_FORK a program stops before it starts its first worker.
// In an archiver, the one worker that removes the file $STOP_ONCE stops before it gives a file a name that
// has $STOP_BEFORE in it, or if that is "volume", before it gives a volume its name.
#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/file.h>
#include <sys/stat.h>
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

bool is_last_step_for(const std::string& name) {
  const char* part = std::getenv("STOP_BEFORE");
  if (part == nullptr) {
    return false;
  }
  const auto has = [&](const char* text) { return name.find(text) != std::string::npos; };
  return (part == std::string("volume") ? has("/volume-") && !has(".partial") : has(part)) &&
         unlink(std::getenv("STOP_ONCE")) == 0;
}

void count_rename(const char* to) {
  static std::atomic<int> renames = 0;
  const char* number = std::getenv("STOP_AT_RENAME");
  if ((number != nullptr && std::to_string(++renames) == number) || is_last_step_for(to)) {
    std::raise(SIGSTOP);
  }
}

/// Files are dated by a coarser clock.
const auto started = std::chrono::file_clock::now() - std::chrono::milliseconds(20);

std::string path_of(int file) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file));
}

bool is_spoiled(int file) {
  const char* part = std::getenv("SPOIL");
  return part != nullptr && path_of(file).find(part) != std::string::npos;
}

bool is_unreadable(int file, off_t begin, off_t end) {
  static std::atomic<int> reads = 0;
  const char* pattern = std::getenv("UNREADABLE");
  const char* readable = std::getenv("READABLE");
  const char* bad = std::getenv("BAD_BYTE");
  return pattern != nullptr && fnmatch(pattern, path_of(file).c_str(), FNM_EXTMATCH) == 0 &&
         std::filesystem::last_write_time("/proc/self/fd/" + std::to_string(file)) < started &&
         (bad == nullptr || (begin <= std::stol(bad) && std::stol(bad) < end)) &&
         (readable == nullptr || reads++ >= std::stoi(readable));
}

}  // namespace

extern "C" int rename(const char* from, const char* to) {
  count_rename(to);
  return real<decltype(rename)>("rename")(from, to);
}

extern "C" int renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  count_rename(to);
  return real<decltype(renameat2)>("renameat2")(from_folder, from, to_folder, to, flags);
}

extern "C" pid_t fork() {
  if (static bool has_forked = false; std::getenv("STOP_AT_FORK") != nullptr && !has_forked) {
    has_forked = true;
    std::raise(SIGSTOP);
  }
  return real<decltype(fork)>("fork")();
}

extern "C" int flock(int file, int operation) {
  if (std::getenv("NO_LOCKS") != nullptr) {
    errno = ENOLCK;
    return -1;
  }
  struct stat status{};
  if (std::getenv("NFS_LOCKS") != nullptr && (operation & LOCK_EX) != 0 && fstat(file, &status) == 0 &&
      S_ISREG(status.st_mode) && (fcntl(file, F_GETFL) & O_ACCMODE) == O_RDONLY) {
    errno = EBADF;
    return -1;
  }
  return real<decltype(flock)>("flock")(file, operation);
}

extern "C" ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  if (is_unreadable(file, offset, offset + static_cast<off_t>(size))) {
    errno = EIO;
    return -1;
  }
  return real<decltype(pread)>("pread")(file, bytes, size, offset);
}

extern "C" ssize_t write(int file, const void* bytes, size_t size) {
  if (size < 8192 || !is_spoiled(file)) {
    return real<decltype(write)>("write")(file, bytes, size);
  }
  std::string spoiled(static_cast<const char*>(bytes), size);
  spoiled[4096] ^= 1;
  return real<decltype(write)>("write")(file, spoiled.data(), size);
}
