// Preloaded into a command, this stops it with SIGSTOP just before its fork number $STOP_AT_FORK.
#include <dlfcn.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

extern "C" pid_t fork() noexcept {
  static int forks = 0;
  if (++forks == std::atoi(std::getenv("STOP_AT_FORK"))) {
    std::raise(SIGSTOP);
  }
  return reinterpret_cast<pid_t (*)()>(dlsym(RTLD_NEXT, "fork"))();
}
