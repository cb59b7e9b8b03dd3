// Preloaded into a node, this makes each sync take 50 to 200 ms longer while the file $SLOW_SYNC_SWITCH
// exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

namespace {

int sync_slowly(long call, int descriptor) {
  static const char* const path = std::getenv("SLOW_SYNC_SWITCH");
  if (path != nullptr && access(path, F_OK) == 0) {
    usleep(50'000 + arc4random_uniform(150'000));
  }
  return static_cast<int>(syscall(call, descriptor));
}

}  // namespace

extern "C" int fdatasync(int descriptor) {
  return sync_slowly(SYS_fdatasync, descriptor);
}

extern "C" int fsync(int descriptor) {
  return sync_slowly(SYS_fsync, descriptor);
}
