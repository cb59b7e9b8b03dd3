#include "link/udp_socket.h"

#include <linux/sock_diag.h>
#include <netdb.h>
#include <netinet/udp.h>
#include <unistd.h>

#include <cstring>

namespace pluck {
namespace {

/// The most that the kernel joins, and a little more, so that the rooms do not all begin in the same cache
/// sets.
constexpr size_t room_bytes = (64U << 10) + 1088;

}  // namespace

Result<UdpAddress> UdpAddress::find(const std::string& host, uint16_t port) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), std::to_string(port).c_str(), &wanted, &found);
      error != 0) {
    return failure("cannot find {}: {}", host, ::gai_strerror(error));
  }
  UdpAddress result{.name = fmt::format("{}:{}", host, port)};
  std::memcpy(&result.address, found->ai_addr, sizeof result.address);
  ::freeaddrinfo(found);
  return result;
}

Result<UdpSocket> UdpSocket::open() {
  const int descriptor = ::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) {
    return failure("cannot open a UDP socket: {}", std::strerror(errno));
  }
  return UdpSocket(descriptor);
}

UdpSocket::~UdpSocket() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

template <class Value>
Value UdpSocket::get(int level, int option) const {
  Value value{};
  socklen_t size = sizeof value;
  ::getsockopt(descriptor_, level, option, &value, &size);
  return value;
}

int UdpSocket::ask_for_queue(int bytes) const {
  if (!set(SOL_SOCKET, SO_RCVBUFFORCE, bytes)) {
    set(SOL_SOCKET, SO_RCVBUF, bytes);
  }
  return get<int>(SOL_SOCKET, SO_RCVBUF) / 2;  // The kernel doubles what it grants, for its own bookkeeping.
}

uint32_t UdpSocket::drops() const {
  return get<std::array<uint32_t, SK_MEMINFO_VARS>>(SOL_SOCKET, SO_MEMINFO)[SK_MEMINFO_DROPS];
}

Result<> UdpSocket::send(const UdpAddress& to, ByteView bytes, size_t segment) const {
  sockaddr_in address = to.address;
  iovec data{const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr message{.msg_name = &address, .msg_namelen = sizeof address, .msg_iov = &data, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(uint16_t))> control{};
  if (bytes.size() > segment) {
    const cmsghdr header{
        .cmsg_len = CMSG_LEN(sizeof(uint16_t)), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
    const auto length = static_cast<uint16_t>(segment);
    std::memcpy(control.data(), &header, sizeof header);
    std::memcpy(&control[CMSG_LEN(0)], &length, sizeof length);
    message.msg_control = control.data();
    message.msg_controllen = control.size();
  }
  if (::sendmsg(descriptor_, &message, 0) < 0) {
    return failure("cannot send to {}: {}", to.name, std::strerror(errno));
  }
  return {};
}

Result<size_t> mtu_towards(const UdpAddress& address) {
  const Result<UdpSocket> socket = UdpSocket::open();
  PLUCK_TRY(socket);
  if (::connect(socket->descriptor(), address.raw(), sizeof address.address) != 0) {
    return failure("cannot send to {}: {}", address.name, std::strerror(errno));
  }
  return socket->get<int>(IPPROTO_IP, IP_MTU);
}

ReceiveBatch::ReceiveBatch() : rooms_(capacity * room_bytes) {
  for (size_t index = 0; index < capacity; ++index) {
    slots_[index].room = {&rooms_[index * room_bytes], room_bytes};
    prepare(index);
  }
}

/// The kernel overwrites the lengths.
void ReceiveBatch::prepare(size_t index) {
  Slot& slot = slots_[index];
  messages_[index].msg_hdr = {.msg_name = &slot.source,
                              .msg_namelen = sizeof slot.source,
                              .msg_iov = &slot.room,
                              .msg_iovlen = 1,
                              .msg_control = slot.control.data(),
                              .msg_controllen = slot.control.size()};
}

std::span<const Datagrams> ReceiveBatch::receive(const UdpSocket& socket) {
  const size_t count =
      std::max(::recvmmsg(socket.descriptor(), messages_.data(), capacity, MSG_DONTWAIT, nullptr), 0);
  for (size_t index = 0; index < count; ++index) {
    const Slot& slot = slots_[index];
    const ByteView bytes{static_cast<const std::byte*>(slot.room.iov_base), messages_[index].msg_len};
    Datagrams& entry = entries_[index];
    entry = {bytes, {ntohl(slot.source.sin_addr.s_addr), ntohs(slot.source.sin_port)}};
    msghdr& header = messages_[index].msg_hdr;
    for (cmsghdr* note = CMSG_FIRSTHDR(&header); note != nullptr; note = CMSG_NXTHDR(&header, note)) {
      int value = 0;
      std::memcpy(&value, CMSG_DATA(note), sizeof value);
      if (note->cmsg_level == SOL_UDP && note->cmsg_type == UDP_GRO && value > 0) {
        entry.each = value;
      } else if (note->cmsg_level == IPPROTO_IP && note->cmsg_type == IP_RECVFRAGSIZE) {
        entry.was_fragmented = true;
      } else if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMPNS) {
        timespec time{};
        std::memcpy(&time, CMSG_DATA(note), sizeof time);
        entry.arrived_at = DetectorTime{time.tv_sec * 1s + time.tv_nsec * 1ns};
      }
    }
    prepare(index);
  }
  return std::span(entries_).first(count);
}

}  // namespace pluck
