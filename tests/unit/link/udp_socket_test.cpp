#include "link/udp_socket.h"

#include <gmock/gmock.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

/// The kernel chooses the port.
Result<std::unique_ptr<UdpSocket>> listen_on_host(const std::string& address, const std::string& other) {
  Config config{.nodes = sim_nodes({{Role::readout, 2}})};
  config.links.listen = LinkSettings::Listen::host;
  config.nodes[0].address = address;
  config.nodes[1].address = other;
  return UdpSocket::listen(config, 0);
}

/// It is no IP address, and is looked up without a name server, as 127.0.0.1.
const std::string name_of_loopback = "127.1";

TEST(UdpSocket, RefusesAHostNameThatMeansLoopbackHere) {
  const auto socket = listen_on_host(name_of_loopback, "127.0.0.2");
  ASSERT_FALSE(socket);
  EXPECT_THAT(socket.error().message, testing::HasSubstr("loopback"));
}

TEST(UdpSocket, ListensOnLoopbackWhereThatIsMeant) {
  EXPECT_TRUE(listen_on_host("127.0.0.1", "127.0.0.2"));
  EXPECT_TRUE(listen_on_host(name_of_loopback, name_of_loopback));
}

}  // namespace
}  // namespace pluck
