// Preloaded before libfaketime, which shifts every absolute time that is given to timerfd_settime, even on
// the monotonic clock. Asio says "at once" by such a time, so a node would now and then sleep through its
// timer.
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

extern "C" int timerfd_settime(int timer, int flags, const itimerspec* value, itimerspec* previous) noexcept {
  return static_cast<int>(syscall(SYS_timerfd_settime, timer, flags, value, previous));
}
