// Preloaded, it makes every filesystem one without locks, as NFS is without its lock daemon.
#include <dlfcn.h>
#include <fcntl.h>

#include <cerrno>

namespace {

int control(const char* name, int file, int command, void* argument) {
  if (command == F_SETLK || command == F_GETLK) {
    errno = ENOLCK;
    return -1;
  }
  return reinterpret_cast<int (*)(int, int, ...)>(dlsym(RTLD_NEXT, name))(file, command, argument);
}

}  // namespace

extern "C" int plain_fcntl(int file, int command, void* argument) __asm__("fcntl");
extern "C" int large_fcntl(int file, int command, void* argument) __asm__("fcntl64");

int plain_fcntl(int file, int command, void* argument) {
  return control("fcntl", file, command, argument);
}

int large_fcntl(int file, int command, void* argument) {
  return control("fcntl64", file, command, argument);
}
