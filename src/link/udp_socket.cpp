#include "link/udp_socket.h"

#include <netdb.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "format/link_packet.h"
#include "net/tcp.h"

namespace pluck {
namespace {

/// The kernel grants at most net.core.rmem_max of it.
constexpr int wanted_queue_bytes = 64 << 20;

constexpr const char* loopback = "127.0.0.1";

Result<std::string> address_to_bind(const Config& config, const Node& readout) {
  if (config.links.listen != LinkSettings::Listen::host) {
    return config.links.listen == LinkSettings::Listen::any ? "0.0.0.0" : loopback;
  }
  const Result<asio::ip::address> address = listening_address(config, readout);
  PLUCK_TRY(address);
  // The node's TCP port is then open on all addresses. But link packets are not authenticated.
  if (address->is_unspecified()) {
    return failure(
        "cannot listen for links on {}, which here means a loopback address that no link can reach: give the "
        "[[host]] its IP address, or set links.listen to \"any\"",
        readout.address);
  }
  return address->to_string();
}

}  // namespace

Result<std::unique_ptr<UdpSocket>> UdpSocket::open(const std::string& address, uint16_t port) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(address.c_str(), std::to_string(port).c_str(), &wanted, &found);
      error != 0) {
    return failure("cannot find {}: {}", address, ::gai_strerror(error));
  }
  std::unique_ptr<UdpSocket> socket(new UdpSocket);
  std::memcpy(&socket->address_, found->ai_addr, sizeof socket->address_);
  ::freeaddrinfo(found);
  socket->name_ = fmt::format("{}:{}", address, port);
  socket->descriptor_ = ::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (socket->descriptor_ < 0) {
    return failure("cannot open a UDP socket: {}", std::strerror(errno));
  }
  return socket;
}

Result<std::unique_ptr<UdpSocket>> UdpSocket::listen(const Config& config, uint32_t readout) {
  const Node& node = config.nodes_of(Role::readout)[readout];
  const Result<std::string> address = address_to_bind(config, node);
  PLUCK_TRY(address);
  Result<std::unique_ptr<UdpSocket>> opened = open(*address, node.port);
  PLUCK_TRY(opened);
  UdpSocket& socket = **opened;
  ::setsockopt(socket.descriptor_, SOL_SOCKET, SO_RCVBUF, &wanted_queue_bytes, sizeof wanted_queue_bytes);
  if (::bind(socket.descriptor_, reinterpret_cast<const sockaddr*>(&socket.address_),
             sizeof socket.address_) != 0) {
    return failure("cannot listen on the UDP port {}: {}", socket.name_, std::strerror(errno));
  }
  socket.rooms_.resize(max_batch * max_link_packet_bytes);
  return opened;
}

Result<std::unique_ptr<UdpSocket>> UdpSocket::sending_to(const Config& config, uint32_t readout) {
  const Node& node = config.nodes_of(Role::readout)[readout];
  return open(config.links.listen == LinkSettings::Listen::loopback ? loopback : node.address, node.port);
}

UdpSocket::~UdpSocket() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

std::span<const ByteView> UdpSocket::receive() {
  std::array<iovec, max_batch> rooms{};
  std::array<mmsghdr, max_batch> messages{};
  for (size_t i = 0; i < max_batch; ++i) {
    rooms[i] = {&rooms_[i * max_link_packet_bytes], max_link_packet_bytes};
    messages[i].msg_hdr = {.msg_iov = &rooms[i], .msg_iovlen = 1};
  }
  const int count = ::recvmmsg(descriptor_, messages.data(), max_batch, MSG_DONTWAIT, nullptr);
  received_.clear();
  for (int i = 0; i < count; ++i) {
    received_.emplace_back(static_cast<const std::byte*>(rooms[i].iov_base), messages[i].msg_len);
  }
  return received_;
}

void UdpSocket::wait(Duration limit) const {
  pollfd readable{.fd = descriptor_, .events = POLLIN};
  ::poll(&readable, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(limit).count()));
}

int UdpSocket::queue_bytes() const {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  ::getsockopt(descriptor_, SOL_SOCKET, SO_RCVBUF, &bytes, &size);
  return bytes / 2;  // The kernel doubles what it grants, for its own bookkeeping.
}

Result<> UdpSocket::send(ByteView datagram) const {
  const auto* to = reinterpret_cast<const sockaddr*>(&address_);
  if (::sendto(descriptor_, datagram.data(), datagram.size(), 0, to, sizeof address_) < 0) {
    return failure("cannot send to {}: {}", name_, std::strerror(errno));
  }
  return {};
}

}  // namespace pluck
