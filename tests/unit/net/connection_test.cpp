#include "net/connection.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <boost/asio/write.hpp>
#include <thread>

namespace pluck {
namespace {

class LargeMessage : public testing::Test {
 protected:
  LargeMessage() {
    sender_.connect(acceptor_.local_endpoint());
    sender_.set_option(Tcp::no_delay(true));
    receiver_.emplace(acceptor_.accept());
  }

  void send_header(size_t payload_bytes) {
    const FrameHeader header = FrameHeader::of(1, {}, payload_bytes);
    asio::write(sender_, asio::buffer(&header, sizeof header));
  }
  void send_bytes(size_t count) { asio::write(sender_, asio::buffer(std::string(count, 'x'))); }

  bool is_readable(std::chrono::milliseconds limit) {
    pollfd request{receiver_->socket().native_handle(), POLLIN, 0};
    return ::poll(&request, 1, static_cast<int>(limit.count())) == 1;
  }
  Connection::Outcome read() {
    EXPECT_TRUE(is_readable(30s));
    return receiver_->read(scratch_.span(), [this](const Message&) { return ++messages_ > 0; });
  }

  asio::io_context io_;
  Tcp::acceptor acceptor_{io_, {asio::ip::address_v4::loopback(), 0}};
  Tcp::socket sender_{io_};
  std::optional<Connection> receiver_;
  Buffer scratch_{4096};
  int messages_ = 0;
};

TEST_F(LargeMessage, WakesItsReaderOnlyForItsStartAndItsEnd) {
  send_header(100'000);
  read();
  send_bytes(1000);
  while (receiver_->socket().available() < 1000) {
    std::this_thread::yield();
  }
  EXPECT_FALSE(is_readable(0ms));
  send_bytes(99'000);
  while (messages_ == 0 && !HasFailure()) {
    read();
  }
  send_header(0);
  read();
  EXPECT_EQ(messages_, 2);
}

TEST_F(LargeMessage, ThatIsCutOffEndsTheConnection) {
  send_header(100'000);
  read();
  send_bytes(1000);
  sender_.close();
  while (read() != Connection::Outcome::ended && !HasFailure()) {
  }
  EXPECT_EQ(messages_, 0);
}

}  // namespace
}  // namespace pluck
