#include "format/link_report.h"

#include <fmt/format.h>

namespace pluck {

std::string fragment_remedy() {
  return fmt::format("`sysctl -w net.ipv4.ipfrag_time={} net.ipv4.ipfrag_high_thresh={}`",
                     packaged_fragment_time.count(), packaged_fragment_bytes);
}

std::string name_of(PacketSource source) {
  const auto byte = [&](int place) { return source.address >> (8 * place) & 0xff; };
  const std::string board = source.board == 0 ? "" : fmt::format(" (board {})", source.board);
  return fmt::format("{}.{}.{}.{}:{}{}", byte(3), byte(2), byte(1), byte(0), source.port, board);
}

}  // namespace pluck
