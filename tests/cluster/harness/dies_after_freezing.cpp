// Preloaded, it kills the program as soon as that has frozen another process.
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

extern "C" int send_signal(pid_t pid, int signal) __asm__("kill");

int send_signal(pid_t pid, int signal) {
  const auto result = static_cast<int>(syscall(SYS_kill, pid, signal));
  if (signal == SIGSTOP) {
    syscall(SYS_kill, getpid(), SIGKILL);
  }
  return result;
}
