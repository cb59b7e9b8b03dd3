#include "link/link_port.h"

#include <linux/filter.h>
#include <netinet/udp.h>

#include <cmath>
#include <cstring>

#include "format/link_packet.h"
#include "net/address_book.h"

namespace pluck {
namespace {

constexpr const char* loopback = "127.0.0.1";
/// Well within the usual limit of a process's descriptors.
constexpr size_t max_sockets = 128;
/// Slower links share a socket, since a call for each would bring only a packet or none.
constexpr double least_socket_bytes_per_second = 1e6;
constexpr double least_queue_bytes = 4 << 20;
constexpr double most_queue_bytes = 256 << 20;
/// As in packaging/30-pluck.conf.
constexpr int packaged_queue_bytes = 64 << 20;
/// What the kernel charges a queue for a packet, however short it is.
constexpr uint64_t least_packet_charge = 512;
/// A busy host holds a thread up for this long now and then. See journal/real-links.md.
constexpr Duration shortest_queue = 250ms;
/// This leaves a thread time to catch up even if packets are small and come one by one. See
/// journal/real-links.md.
constexpr double thread_bytes_per_second = 200e6;

double bytes_per_second(const Geometry& geometry, size_t links) {
  return static_cast<double>(links * geometry.sample_bytes()) / seconds(geometry.sample_period);
}

/// How fast a socket's queue fills if each packet has a frame.
double socket_bytes_per_second(const Geometry& geometry, size_t links) {
  const size_t sockets = sockets_for(geometry, links);
  const uint64_t charge = std::max<uint64_t>(geometry.frame_bytes(), least_packet_charge);
  const size_t sharing = (links + sockets - 1) / sockets;
  return static_cast<double>(sharing * charge) / seconds(frame_samples * geometry.sample_period);
}

/// Has the kernel compute a link's place in the layout, modulo the sockets. Both layouts deal a node evenly
/// spaced links. The filter's loads are big-endian, so it takes the field a byte at a time.
bool steer_by_link(const UdpSocket& socket, std::span<const LinkId> links, size_t sockets) {
  const uint32_t spacing = links[1] - links[0];
  PLUCK_CHECK(links.back() == links.front() + spacing * static_cast<uint32_t>(links.size() - 1));
  constexpr uint32_t field = offsetof(LinkPacketHeader, link);
  std::vector<sock_filter> code{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, field + 3)};
  for (const uint32_t byte : {field + 2, field + 1, field}) {
    code.insert(code.end(),
                {BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 8), BPF_STMT(BPF_MISC | BPF_TAX, 0),
                 BPF_STMT(BPF_LD | BPF_B | BPF_ABS, byte), BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0)});
  }
  code.insert(
      code.end(),
      {BPF_STMT(BPF_ALU | BPF_SUB | BPF_K, links.front().value), BPF_STMT(BPF_ALU | BPF_DIV | BPF_K, spacing),
       BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, static_cast<uint32_t>(sockets)), BPF_STMT(BPF_RET | BPF_A, 0)});
  return socket.set(SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                    sock_fprog{static_cast<uint16_t>(code.size()), code.data()});
}

}  // namespace

Result<UdpAddress> link_port_to_bind(const Config& config, uint32_t readout) {
  const Node& node = config.nodes_of(Role::readout)[readout];
  if (config.links.listen != LinkSettings::Listen::host) {
    return UdpAddress::find(config.links.listen == LinkSettings::Listen::any ? "0.0.0.0" : loopback,
                            node.port);
  }
  const Result<asio::ip::address> address = listening_address(config, node);
  PLUCK_TRY(address);
  // The node's TCP port is then open on all addresses. But link packets are not authenticated.
  if (address->is_unspecified()) {
    return failure(
        "cannot listen for links on {}, which here means a loopback address that no link can reach: give the "
        "[[host]] its IP address, or set links.listen to \"any\"",
        node.address);
  }
  return UdpAddress::find(address->to_string(), node.port);
}

Result<UdpAddress> link_port_to_reach(const Config& config, uint32_t readout) {
  const Node& node = config.nodes_of(Role::readout)[readout];
  return UdpAddress::find(config.links.listen == LinkSettings::Listen::loopback ? loopback : node.address,
                          node.port);
}

size_t sockets_for(const Geometry& geometry, size_t links) {
  const auto wanted = static_cast<size_t>(bytes_per_second(geometry, links) / least_socket_bytes_per_second);
  return std::clamp<size_t>(std::min(wanted, links), 1, max_sockets);
}

// A second's samples, and more for slow links, whose packets may be far shorter than a frame.
int wanted_queue_bytes(const Geometry& geometry, size_t links) {
  return static_cast<int>(
      std::min(least_queue_bytes + socket_bytes_per_second(geometry, links), most_queue_bytes));
}

Duration queue_length(const Geometry& geometry, size_t links, int queue_bytes) {
  return from_seconds(queue_bytes / socket_bytes_per_second(geometry, std::max<size_t>(links, 1)));
}

Result<int> check_queue(const Config& config, uint32_t readout) {
  const Result<UdpSocket> socket = UdpSocket::open();
  PLUCK_TRY(socket);
  const size_t links = config.links_of_readout(readout).size();
  const int granted = socket->ask_for_queue(wanted_queue_bytes(config.detector, links));
  if (granted >= needed_queue_bytes(config.detector, links)) {
    return granted;
  }
  return failure(
      "the kernel queues only {:.0f} ms of link-{}'s packets, and a longer delay of that process would lose "
      "samples; as root, run {}, and put that setting in /etc/sysctl.d",
      seconds(queue_length(config.detector, links, granted)) * 1e3, readout,
      queue_remedy(config.detector, links));
}

int needed_queue_bytes(const Geometry& geometry, size_t links) {
  return static_cast<int>(
      std::min(socket_bytes_per_second(geometry, links) * seconds(shortest_queue) + 1, most_queue_bytes));
}

std::string queue_remedy(const Geometry& geometry, size_t links) {
  return fmt::format("`sysctl -w net.core.rmem_max={}`",
                     std::max(needed_queue_bytes(geometry, links), packaged_queue_bytes));
}

size_t threads_for(const Geometry& geometry, size_t links) {
  const double wanted = std::ceil(bytes_per_second(geometry, links) / thread_bytes_per_second);
  return static_cast<size_t>(std::clamp(wanted, 1.0, static_cast<double>(sockets_for(geometry, links))));
}

Result<LinkPort> LinkPort::listen(const Config& config, uint32_t readout) {
  const Result<UdpAddress> address = link_port_to_bind(config, readout);
  PLUCK_TRY(address);
  PLUCK_TRY(check_queue(config, readout));
  const auto refusal = [&] {
    return failure("cannot listen on the UDP port {}: {}", address->name, std::strerror(errno));
  };
  const std::vector<LinkId> links = config.links_of_readout(readout);
  const size_t count = sockets_for(config.detector, links.size());
  LinkPort port{.name = address->name};
  while (port.sockets.size() < count) {
    Result<UdpSocket> socket = UdpSocket::open();
    PLUCK_TRY(socket);
    port.queue_bytes = socket->ask_for_queue(wanted_queue_bytes(config.detector, links.size()));
    socket->set(IPPROTO_IP, IP_RECVFRAGSIZE, 1);
    socket->set(SOL_SOCKET, SO_TIMESTAMPNS, 1);
    // The first socket shares the port only once it has it, or it would join another process's group.
    socket->set(SOL_SOCKET, SO_REUSEPORT, port.sockets.empty() ? 0 : 1);
    if (::bind(socket->descriptor(), address->raw(), sizeof address->address) != 0) {
      return refusal();
    }
    socket->set(SOL_SOCKET, SO_REUSEPORT, 1);
    port.sockets.push_back(std::move(*socket));
  }
  if (count > 1 && !steer_by_link(port.sockets.front(), links, count)) {
    return refusal();
  }
  port.allow_joining(true);
  return port;
}

void LinkPort::allow_joining(bool allowed) const {
  for (const UdpSocket& socket : sockets) {
    socket.set(SOL_UDP, UDP_GRO, allowed ? 1 : 0);
  }
}

}  // namespace pluck
