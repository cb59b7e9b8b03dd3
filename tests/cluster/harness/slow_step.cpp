// Preloaded into a trigger node, it keeps the thread working for half a second whenever it sends the text
// "slow-step". A leader does that three times in a row to log a decision with this key.
#include <dlfcn.h>
#include <sys/socket.h>

#include <ctime>
#include <span>
#include <string_view>

namespace {

double processor_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

bool has_text(const msghdr& message) {
  for (const iovec& part : std::span(message.msg_iov, message.msg_iovlen)) {
    const std::string_view bytes(static_cast<const char*>(part.iov_base), part.iov_len);
    if (bytes.find("slow-step") != std::string_view::npos) {
      return true;
    }
  }
  return false;
}

}  // namespace

extern "C" ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  static const auto real = reinterpret_cast<decltype(&sendmsg)>(dlsym(RTLD_NEXT, "sendmsg"));
  if (has_text(*message)) {
    for (const double until = processor_seconds() + 0.5; processor_seconds() < until;) {
    }
  }
  return real(descriptor, message, flags);
}
