#include "launch/systemd.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <cstdlib>
#include <fstream>
#include <string>

namespace pluck {

void notify_systemd() {
  using Local = boost::asio::local::datagram_protocol;
  const char* const given = std::getenv("NOTIFY_SOCKET");
  if (given == nullptr) {
    return;
  }
  std::string address = given;
  if (address.starts_with('@')) {
    address.front() = '\0';
  }
  try {
    boost::asio::io_context io;
    Local::socket(io, Local()).send_to(boost::asio::buffer(std::string_view("READY=1")), address);
  } catch (const boost::system::system_error& error) {
    spdlog::warn("cannot notify systemd: {}", error.what());
  }
}

bool is_in_node_unit(pid_t pid) {
  std::string groups;
  std::getline(std::ifstream(fmt::format("/proc/{}/cgroup", pid)), groups, '\0');
  return groups.find("/pluck-node@") != std::string::npos;
}

}  // namespace pluck
