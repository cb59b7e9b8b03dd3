#include "net/knock.h"

#include "net/address_book.h"
#include "net/socket_world.h"

namespace pluck {
namespace {

Async<> knock(SocketWorld& world, std::shared_ptr<AddressBook> book, Node node,
              std::function<void(bool)> done) {
  const Result<AddressBook::Addresses> found = co_await book->find(node.address);
  const AddressBook::Addresses addresses = found.value_or(AddressBook::Addresses());
  bool is_refused = false;
  for (const asio::ip::address& address : addresses) {
    Tcp::socket socket(world.io());
    const ErrorCode error = co_await try_to_connect(socket, Tcp::endpoint(address, node.port));
    is_refused = error && (is_refused || error == asio::error::connection_refused);
    if (!error) {
      break;
    }
  }
  world.post([done, is_refused] { done(is_refused); });
}

}  // namespace

Knock knock_through(SocketWorld& world, const Config& config) {
  return [&world, book = std::make_shared<AddressBook>(config)](const Node& node,
                                                                std::function<void(bool)> done) {
    spawn(world.io(), knock(world, book, node, std::move(done)));
  };
}

}  // namespace pluck
