// An IPv4 UDP socket that moves datagrams in batches, since a call for each costs more than its bytes.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <string>
#include <utility>
#include <vector>

#include "core/bytes.h"
#include "core/result.h"
#include "link/datagrams.h"

namespace pluck {

struct UdpAddress {
  static Result<UdpAddress> find(const std::string& host, uint16_t port);

  const sockaddr* raw() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_in address{};
  std::string name;
};

class UdpSocket {
 public:
  static Result<UdpSocket> open();
  UdpSocket(UdpSocket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  UdpSocket& operator=(UdpSocket&&) = delete;
  ~UdpSocket();

  int descriptor() const { return descriptor_; }

  /// On failure, errno says why.
  template <class Value>
  bool set(int level, int option, const Value& value) const {
    return ::setsockopt(descriptor_, level, option, &value, sizeof value) == 0;
  }

  /// Asks the kernel to queue this much for a receiver that is held up, and returns what it grants: at most
  /// net.core.rmem_max, unless the process has CAP_NET_ADMIN.
  int ask_for_queue(int bytes) const;
  /// The datagrams that the kernel has dropped instead of queueing them. The count wraps round.
  uint32_t drops() const;

  static constexpr size_t max_segments = 64;
  /// Sends `bytes` as datagrams of `segment` bytes each, which must fit the MTU if there are several. It
  /// succeeds whether or not anyone listens.
  Result<> send(const UdpAddress& to, ByteView bytes, size_t segment) const;

 private:
  explicit UdpSocket(int descriptor) : descriptor_(descriptor) {}
  template <class Value>
  Value get(int level, int option) const;
  friend Result<size_t> mtu_towards(const UdpAddress& address);

  int descriptor_;
};

/// The MTU of this host's route to an address.
Result<size_t> mtu_towards(const UdpAddress& address);

/// Room for what one call receives.
class ReceiveBatch {
 public:
  static constexpr size_t capacity = 32;

  ReceiveBatch();
  ReceiveBatch(const ReceiveBatch&) = delete;
  ReceiveBatch& operator=(const ReceiveBatch&) = delete;

  /// The entries are valid until the next call. It does not wait, and returns fewer than `capacity` only if
  /// there are no more.
  std::span<const Datagrams> receive(const UdpSocket& socket);

 private:
  struct Slot {
    iovec room{};
    sockaddr_in source{};
    alignas(cmsghdr) std::array<char, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control{};
  };
  void prepare(size_t index);

  std::vector<std::byte> rooms_;
  std::array<Slot, capacity> slots_;
  std::array<mmsghdr, capacity> messages_{};
  std::array<Datagrams, capacity> entries_;
};

}  // namespace pluck
