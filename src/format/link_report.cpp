#include "format/link_report.h"

#include <fmt/format.h>

namespace pluck {

std::string name_of(PacketSource source) {
  const auto byte = [&](int place) { return source.address >> (8 * place) & 0xff; };
  const std::string board = source.board == 0 ? "" : fmt::format(" (board {})", source.board);
  return fmt::format("{}.{}.{}.{}:{}{}", byte(3), byte(2), byte(1), byte(0), source.port, board);
}

}  // namespace pluck
