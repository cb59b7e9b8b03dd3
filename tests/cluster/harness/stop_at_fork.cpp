// Preloaded into a command, this stops it with SIGSTOP just before each fork whose number is in
// $STOP_AT_FORK, as in ",2,4,".
#include <dlfcn.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <string>

extern "C" pid_t fork() noexcept {
  static int forks = 0;
  if (std::strstr(std::getenv("STOP_AT_FORK"), ("," + std::to_string(++forks) + ",").c_str()) != nullptr) {
    std::raise(SIGSTOP);
  }
  return reinterpret_cast<pid_t (*)()>(dlsym(RTLD_NEXT, "fork"))();
}
