// Preloaded into a node, it makes each round of the event loop last ten times the processor time that it
// used, while the folder in SLOW_THREAD_SWITCHES has a file that is named by the process's id.
#include <dlfcn.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <ctime>
#include <string>
#include <thread>

namespace {

std::chrono::nanoseconds processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

extern "C" int epoll_wait(int descriptor, epoll_event* events, int most, int timeout) {
  static const auto real = reinterpret_cast<decltype(&epoll_wait)>(dlsym(RTLD_NEXT, "epoll_wait"));
  static const std::string file = std::getenv("SLOW_THREAD_SWITCHES") + ("/" + std::to_string(getpid()));
  thread_local std::chrono::nanoseconds round_began = processor_time();
  const std::chrono::nanoseconds used = processor_time() - round_began;
  if (access(file.c_str(), F_OK) == 0) {
    std::this_thread::sleep_for(9 * used);
  }
  const int result = real(descriptor, events, most, timeout);
  round_began = processor_time();
  return result;
}
