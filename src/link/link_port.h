// A link node's UDP port, which has the same number as its readout node's TCP port.
//
// One thread cannot receive a module's links, so the port is a group of sockets (SO_REUSEPORT). A small
// filter in the kernel reads each packet's link and picks the socket. Each fast link so has a queue of its
// own, however its boards' addresses hash, and a flood on one link cannot push out another's packets.
#pragma once

#include "core/config.h"
#include "link/udp_socket.h"

namespace pluck {

/// Where a link node listens, and where its packets are sent.
Result<UdpAddress> link_port_to_bind(const Config& config, uint32_t readout);
Result<UdpAddress> link_port_to_reach(const Config& config, uint32_t readout);

/// The sockets of a node with that many links. The link at place `i` of its layout has socket `i % sockets`.
size_t sockets_for(const Geometry& geometry, size_t links);
/// What each of them asks the kernel to queue.
int wanted_queue_bytes(const Geometry& geometry, size_t links);
/// How long a receiver may be held up before a queue of this size overflows.
Duration queue_length(const Geometry& geometry, size_t links, int queue_bytes);
/// The least with which a busy host loses no packets, and the command that grants it to every user.
int needed_queue_bytes(const Geometry& geometry, size_t links);
std::string queue_remedy(const Geometry& geometry, size_t links);
/// Returns the bytes that this process would be granted for each of that node's queues, if they are enough.
Result<int> check_queue(const Config& config, uint32_t readout);

struct LinkPort {
  /// Fails if any other socket has the port, also one of another link node, or if the queues are too short.
  static Result<LinkPort> listen(const Config& config, uint32_t readout);

  /// Whether the kernel may join one sender's packets (GRO). The filter then sees only the first.
  void allow_joining(bool allowed) const;

  std::string name;
  std::vector<UdpSocket> sockets;
  int queue_bytes = 0;  ///< Of each.
};

/// The threads that a link node needs to receive, or a sender to send, that many links.
size_t threads_for(const Geometry& geometry, size_t links);

}  // namespace pluck
