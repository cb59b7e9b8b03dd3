// The IP addresses of hosts' names.
//
// Data taking must not wait for a name server, which may be slow or away. So each look-up has a thread of its
// own, whatever was found before stays in use until a look-up finds something else, and what was found is
// kept in a folder for the processes that start later.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/tcp.h"

namespace pluck {

class AddressBook {
 public:
  using Addresses = std::vector<asio::ip::address>;

  explicit AddressBook(const Config& config) : folder_(config.dir / "addresses") {}

  /// One attempt for each address of the host, of half a second at most or two if `is_patient`, with a socket
  /// that is not open.
  Async<bool> connect(Tcp::socket& socket, std::string host, uint16_t port, bool is_patient = false,
                      Packets packets = Packets::large);
  /// It waits for a look-up only if it knows no address. `host` may be an IP address.
  Async<Result<Addresses>> find(std::string host);

 private:
  struct LookUp;
  struct Entry {
    Addresses addresses;  ///< The one that last answered comes first.
    std::string problem;  ///< Why the last look-up failed.
    std::shared_ptr<LookUp> pending;
    Instant stale_at;
  };

  void refresh(const std::string& host, Entry& entry);

  std::filesystem::path folder_;
  std::map<std::string, Entry> entries_;
};

/// Returns once this process has no look-up under way.
void wait_for_look_ups();

/// The IP addresses for a node to bind to: those of its host's name that this machine has. Never empty.
Result<AddressBook::Addresses> listening_addresses(const Config& config, const Node& node);
/// The first of them, for a service that has one socket.
Result<asio::ip::address> listening_address(const Config& config, const Node& node);
/// The IP addresses at which the other nodes of its role reach a node. Never empty, and never a wildcard.
Result<AddressBook::Addresses> advertised_addresses(const Config& config, const Node& node);

}  // namespace pluck
