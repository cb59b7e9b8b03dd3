#include "link/link_port.h"

#include <gmock/gmock.h>
#include <poll.h>

#include "support/temporary_folder.h"
#include "unit/link/link_datagrams.h"

namespace pluck {
namespace {

/// The kernel chooses the port.
Result<LinkPort> listen_on_host(const std::string& address, const std::string& other) {
  Config config{.detector = small_detector().detector, .nodes = sim_nodes({{Role::readout, 2}})};
  const TemporaryFolder folder;
  config.dir = folder.path();  // A look-up leaves its answer there.
  config.detector.modules = config.detector.links_per_module = 1;
  config.links.listen = LinkSettings::Listen::host;
  config.nodes[0].address = address;
  config.nodes[1].address = other;
  return LinkPort::listen(config, 0);
}

/// It is no IP address, and is looked up without a name server, as 127.0.0.1.
const std::string name_of_loopback = "127.1";

TEST(LinkPort, RefusesAHostNameThatMeansLoopbackHere) {
  const auto socket = listen_on_host(name_of_loopback, "127.0.0.2");
  ASSERT_FALSE(socket);
  EXPECT_THAT(socket.error().message, testing::HasSubstr("loopback"));
}

TEST(LinkPort, ListensOnLoopbackWhereThatIsMeant) {
  EXPECT_TRUE(listen_on_host("127.0.0.1", "127.0.0.2"));
  EXPECT_TRUE(listen_on_host(name_of_loopback, name_of_loopback));
}

/// The second of three readout nodes, with 300 links, on a port that was free a moment ago.
Config on_free_port(LinkLayout layout) {
  Config config{.detector = {90, 10, 1, 1us}, .layout = layout, .nodes = sim_nodes({{Role::readout, 3}})};
  const UdpSocket probe = UdpSocket::open().value();
  UdpAddress address = UdpAddress::find("127.0.0.1", 0).value();
  socklen_t size = sizeof address.address;
  PLUCK_CHECK(::bind(probe.descriptor(), address.raw(), size) == 0 &&
              ::getsockname(probe.descriptor(), reinterpret_cast<sockaddr*>(&address.address), &size) == 0);
  config.nodes[1].port = ntohs(address.address.sin_port);
  return config;
}

TEST(LinkPort, OneSendersPacketsEachGoToTheirLinksSocket) {
  for (const LinkLayout layout : {LinkLayout::by_module, LinkLayout::striped}) {
    const Config config = on_free_port(layout);
    const LinkPort port = LinkPort::listen(config, 1).value();
    ASSERT_GT(port.sockets.size(), 1);
    const UdpSocket sender = UdpSocket::open().value();
    ReceiveBatch batch;
    size_t place = 0;
    for (const LinkId link : config.links_of_readout(1)) {
      const auto datagram = link_datagram(config, {link, 0, {}, samples_of(FrameIndex{1})}, link);
      ASSERT_TRUE(sender.send(link_port_to_reach(config, 1).value(), datagram, datagram.size()));
      const UdpSocket& socket = port.sockets[place++ % port.sockets.size()];
      pollfd readable{.fd = socket.descriptor(), .events = POLLIN};
      ASSERT_EQ(::poll(&readable, 1, 10'000), 1) << link.value;
      EXPECT_EQ(link_named_in(batch.receive(socket).front().bytes), link);
    }
  }
}

TEST(LinkPort, IsNotSharedWithAnotherLinkNode) {
  const Config config = on_free_port(LinkLayout::by_module);
  const auto first = LinkPort::listen(config, 1);
  EXPECT_TRUE(first);
  EXPECT_FALSE(LinkPort::listen(config, 1));
}

}  // namespace
}  // namespace pluck
