#include "net/tcp.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

Async<> dial(asio::io_context& io, Tcp::endpoint endpoint, std::optional<bool>& connected) {
  Tcp::socket socket(io);
  connected = co_await connect_to(socket, endpoint);
}

/// In short steps, so that a pause of this process delays it no less than the dialling.
Async<> stop_after(asio::io_context& io, Duration length) {
  for (constexpr Duration step = 50ms; length > 0s; length -= step) {
    co_await sleep_for(step);
  }
  io.stop();
}

/// A listener whose queue is full drops connection requests, as a host without power does.
TEST(Tcp, GivesUpOnASilentHostBeforeTcpWouldAskAgain) {
  asio::io_context io;
  Tcp::acceptor silent(io, {asio::ip::address_v4::loopback(), 0});
  silent.listen(0);
  Tcp::socket queued(io);
  queued.connect(silent.local_endpoint());

  std::optional<bool> connected;
  spawn(io, dial(io, silent.local_endpoint(), connected));
  spawn(io, stop_after(io, 800ms));
  io.run();
  EXPECT_TRUE(connected.has_value());
}

}  // namespace
}  // namespace pluck
