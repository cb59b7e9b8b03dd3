#include "launch/ports.h"

#include "launch/process.h"
#include "net/address_book.h"

namespace pluck {

Result<> check_ports(const Config& config, const Node& node) {
  if (ports_of(node.role) == 0) {
    return {};
  }
  const Result<asio::ip::address> address = listening_address(config, node);
  PLUCK_TRY(address);
  asio::io_context io;
  for (uint32_t offset = 0; offset < ports_of(node.role); ++offset) {
    Result<> listening;
    const auto can_listen = [&] {
      listening =
          listen_at(io, Tcp::endpoint(*address, node.port + offset)).map([](const auto& /*acceptor*/) {});
      return listening.has_value();
    };
    if (!wait_until(can_listen, 1s)) {
      return failure("{} {}; free the port, or change cluster.base_port or the host's address", node.name,
                     listening.error().message);
    }
  }
  return {};
}

}  // namespace pluck
