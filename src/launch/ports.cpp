#include "launch/ports.h"

#include "launch/process.h"
#include "net/address_book.h"

namespace pluck {
namespace {

constexpr Duration refusal_limit = 2s;

Async<> note_refusal(AddressBook& book, Node node, std::set<std::string>& hosts,
                     std::set<std::string>& listening) {
  const Result<AddressBook::Addresses> addresses = co_await book.find(node.address);
  bool is_refused = false;
  for (const asio::ip::address& address : addresses.value_or(AddressBook::Addresses{})) {
    Tcp::socket socket(co_await asio::this_coro::executor);
    const Deadline deadline(socket, refusal_limit);
    ErrorCode error;
    co_await socket.async_connect({address, node.port}, noting(error));
    if (!error) {
      listening.insert(node.host);
      co_return;
    }
    is_refused = is_refused || error == asio::error::connection_refused;
  }
  if (is_refused) {
    hosts.insert(node.host);
  }
}

}  // namespace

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

std::set<std::string> hosts_that_refuse(const Config& config, std::span<const Node> nodes) {
  std::set<std::string> hosts;
  std::set<std::string> listening;
  AddressBook book(config);
  asio::io_context io;
  for (const Node& node : nodes) {
    spawn(io, note_refusal(book, node, hosts, listening));
  }
  io.run();
  std::erase_if(hosts, [&](const std::string& host) { return listening.contains(host); });
  return hosts;
}

}  // namespace pluck
