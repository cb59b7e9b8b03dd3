#include "net/tcp_counters.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace pluck {

TcpCounters read_tcp_counters(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_total_retrans - std::min(info.tcpi_dsack_dups, info.tcpi_total_retrans),
          std::chrono::microseconds(info.tcpi_min_rtt), info.tcpi_rcv_ooopack, info.tcpi_delivered};
}

}  // namespace pluck
