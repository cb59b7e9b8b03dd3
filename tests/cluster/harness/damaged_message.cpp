// Preloaded into a node, this flips one bit in the body of a message that it sends, as a faulty network card
// might. The message is the first of the kind $DAMAGED_KIND after the file $DAMAGE_SWITCH has appeared, and
// the file is then removed.
#include <dlfcn.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <string>
#include <vector>

namespace {

/// A header is sent from a buffer of its own. It has 24 bytes, or 12 in the first release.
bool is_header_of(const iovec& buffer, uint16_t kind) {
  const char* bytes = static_cast<const char*>(buffer.iov_base);
  return (buffer.iov_len == 24 && std::memcmp(bytes + 8, &kind, sizeof kind) == 0) ||
         (buffer.iov_len == 12 && std::memcmp(bytes + 2, &kind, sizeof kind) == 0);
}

}  // namespace

extern "C" ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  const auto kind = static_cast<uint16_t>(std::stoi(std::getenv("DAMAGED_KIND")));
  std::vector<iovec> buffers(message->msg_iov, message->msg_iov + message->msg_iovlen);
  std::string body;
  for (size_t next = 1; next < buffers.size() && body.empty(); ++next) {
    if (is_header_of(buffers[next - 1], kind) && unlink(std::getenv("DAMAGE_SWITCH")) == 0) {
      body.assign(static_cast<const char*>(buffers[next].iov_base), buffers[next].iov_len);
      body[body.size() / 2] ^= 1;
      buffers[next].iov_base = body.data();
    }
  }
  msghdr sent = *message;
  sent.msg_iov = buffers.data();
  return reinterpret_cast<decltype(sendmsg)*>(dlsym(RTLD_NEXT, "sendmsg"))(fd, &sent, flags);
}
