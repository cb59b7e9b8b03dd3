#include "ring/source_lock.h"

#include <absl/cleanup/cleanup.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "ring/ring_files.h"

namespace pluck {
namespace {

int open_socket() {
  return ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
}

bool is_held_by_this_user(const sockaddr* name) {
  const int probe = open_socket();
  const absl::Cleanup closer = [&] { ::close(probe); };
  ucred holder{};
  socklen_t size = sizeof holder;
  return ::connect(probe, name, sizeof(sockaddr_un)) == 0 &&
         ::getsockopt(probe, SOL_SOCKET, SO_PEERCRED, &holder, &size) == 0 && holder.uid == ::geteuid();
}

}  // namespace

SourceLock::~SourceLock() {
  if (socket_ >= 0) {
    ::close(socket_);
  }
}

Result<> SourceLock::take(const Config& config, uint32_t readout) {
  PLUCK_CHECK(socket_ < 0);
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path + 1, sizeof address.sun_path - 1, "{}/source-{}",
                   shared_memory_dir(config).native(), readout);
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  socket_ = open_socket();
  if (wait_for_lock([&] { return ::bind(socket_, name, sizeof address) == 0 || errno != EADDRINUSE; })) {
    ::listen(socket_, SOMAXCONN);
  } else if (is_held_by_this_user(name)) {
    return failure("another process is writing the rings of readout-{}: is this source already running?",
                   readout);
  }
  return {};
}

}  // namespace pluck
