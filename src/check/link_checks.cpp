#include "check/link_checks.h"

#include <absl/cleanup/cleanup.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <cstring>
#include <fstream>

#include "format/link_packet.h"
#include "link/fragment_limits.h"
#include "link/link_port.h"

namespace pluck {
namespace {

Finding queue_finding(const Config& config, uint32_t readout, size_t links) {
  const Result<int> granted = check_queue(config, readout);
  if (!granted) {
    return {"links", Verdict::fault, granted.error().message};
  }
  int64_t limit = 0;
  std::ifstream("/proc/sys/net/core/rmem_max") >> limit;
  const std::string text = fmt::format("the kernel queues {:.0f} ms of a link's samples",
                                       seconds(queue_length(config.detector, links, *granted)) * 1e3);
  if (limit < needed_queue_bytes(config.detector, links)) {
    return {"links", Verdict::note,
            fmt::format("{} for this user; nodes that run without CAP_NET_ADMIN need {}", text,
                        queue_remedy(config.detector, links))};
  }
  return {"links", Verdict::ok, text + ", and net.core.rmem_max is high enough"};
}

struct Interface {
  std::string name;
  size_t mtu = SIZE_MAX;
};

/// Of the interfaces on which packets can come to that address, the one with the smallest MTU.
Interface narrowest_interface(const UdpAddress& bound, const UdpSocket& socket) {
  Interface narrowest;
  ifaddrs* interfaces = nullptr;
  ::getifaddrs(&interfaces);
  const absl::Cleanup freer = [&] { ::freeifaddrs(interfaces); };
  for (const ifaddrs* each = interfaces; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET) {
      continue;
    }
    const in_addr_t own = reinterpret_cast<const sockaddr_in*>(each->ifa_addr)->sin_addr.s_addr;
    const in_addr_t wanted = bound.address.sin_addr.s_addr;
    ifreq request{};
    std::strncpy(request.ifr_name, each->ifa_name, sizeof request.ifr_name - 1);
    if ((wanted == INADDR_ANY || wanted == own) && ::ioctl(socket.descriptor(), SIOCGIFMTU, &request) == 0 &&
        static_cast<size_t>(request.ifr_mtu) < narrowest.mtu) {
      narrowest = {each->ifa_name, static_cast<size_t>(request.ifr_mtu)};
    }
  }
  return narrowest;
}

/// Only the boards know what they send, so this is no fault. An alarm tells when fragments do come.
Finding check_mtu(const Config& config, uint32_t readout, const Interface& interface) {
  const Geometry& geometry = config.detector;
  const size_t frame_packet = udp_header_bytes + link_packet_overhead + geometry.frame_bytes();
  if (frame_packet <= interface.mtu) {
    return {"links", Verdict::ok, "a packet of one frame fits the MTU, and needs no IP fragments"};
  }
  const FragmentLimits limits = FragmentLimits::read();
  const std::string fate =
      limits.are_safe(config, readout)
          ? "and is lost with any of them; send"
          : fmt::format(
                "and is refused, since a little loss would silence all links for this host's "
                "net.ipv4.ipfrag_time of {} s; as root run {}, or send",
                limits.time.count(), fragment_remedy());
  return {
      "links", Verdict::note,
      fmt::format(
          "a packet of one frame has {} bytes and the MTU of {} is {}, so it comes in IP fragments, {} "
          "packets of {} samples, or raise the MTU",
          frame_packet, interface.name, interface.mtu, fate, samples_fitting_mtu(geometry, interface.mtu))};
}

}  // namespace

Findings check_links(const Host& host) {
  const Config& config = host.config();
  size_t links = 0;
  uint32_t fullest = 0;
  for (const Node* node : host.nodes()) {
    if (node->role == Role::link && config.links_of_readout(node->index).size() > links) {
      links = config.links_of_readout(node->index).size();
      fullest = node->index;
    }
  }
  if (config.links.source != LinkSettings::Source::udp || links == 0) {
    return {};
  }
  const Result<UdpSocket> socket = UdpSocket::open();
  if (!socket) {
    return {{"links", Verdict::fault, socket.error().message}};
  }
  Findings findings{queue_finding(config, fullest, links)};
  // An address that cannot be used is a fault of the ports.
  if (const Result<UdpAddress> bound = link_port_to_bind(config, fullest)) {
    findings.push_back(check_mtu(config, fullest, narrowest_interface(*bound, *socket)));
  }
  return findings;
}

}  // namespace pluck
