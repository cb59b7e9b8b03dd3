#include "net/address_book.h"

#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/ip/udp.hpp>
#include <fstream>
#include <functional>
#include <thread>

#include "core/files.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;
using Addresses = AddressBook::Addresses;

constexpr Duration name_lifetime = 5s;
constexpr Duration failure_lifetime = 500ms;
/// How long a process waits for its first look-up of a name, before it uses what earlier processes found.
constexpr Duration patience = 30ms;
constexpr Duration poll_interval = 1ms;
constexpr int max_look_ups = 64;

std::atomic<int> look_ups_under_way = 0;

Instant now() {
  return std::chrono::steady_clock::now();
}

Addresses recall(const fs::path& file) {
  Addresses addresses;
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    ErrorCode error;
    if (const asio::ip::address address = asio::ip::make_address(line, error); !error) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

/// Root could, but would leave files that the folder's owner cannot replace.
bool is_root_in_a_users(const fs::path& folder) {
  struct stat facts{};
  return geteuid() == 0 && stat(folder.c_str(), &facts) == 0 && facts.st_uid != 0;
}

/// A client may have no right to write there, and loses nothing by that but time.
void remember(const fs::path& file, const Addresses& addresses) {
  if (recall(file) == addresses || is_root_in_a_users(file.parent_path().parent_path())) {
    return;
  }
  std::string text;
  for (const asio::ip::address& address : addresses) {
    text += address.to_string() + '\n';
  }
  std::error_code ignored;
  fs::create_directory(file.parent_path(), ignored);
  std::ignore = replace_file(file, text);
}

/// Sorted, which puts IPv4 first.
Result<Addresses> ask_resolver(const std::string& host) {
  asio::io_context io;
  ErrorCode error;
  Addresses addresses;
  for (const auto& entry : Tcp::resolver(io).resolve(host, "0", Tcp::resolver::numeric_service, error)) {
    addresses.push_back(entry.endpoint().address());
  }
  if (addresses.empty()) {
    return failure("{}", error.message());
  }
  std::sort(addresses.begin(), addresses.end());
  addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
  return addresses;
}

/// False if no thread can be had. The thread is born detached: in glibc, detaching one races with its end.
bool run_detached(std::function<void()> work) {
  using Work = std::function<void()>;
  const auto run = [](void* given) -> void* {
    (*std::unique_ptr<Work>(static_cast<Work*>(given)))();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  auto owned = std::make_unique<Work>(std::move(work));
  pthread_t thread{};
  const bool has_started = pthread_create(&thread, &attributes, run, owned.get()) == 0;
  pthread_attr_destroy(&attributes);
  if (has_started) {
    std::ignore = owned.release();
  }
  return has_started;
}

Async<> find_into(AddressBook& book, std::string host, Result<Addresses>& found) {
  found = co_await book.find(std::move(host));
}

Result<Addresses> addresses_of(const Config& config, const Node& node) {
  asio::io_context io;
  AddressBook book(config);
  Result<Addresses> found;
  spawn(io, find_into(book, node.address, found));
  io.run();
  if (!found) {
    return failure("cannot look up {}, the address of {}: {}", node.address, node.name,
                   found.error().message);
  }
  return found;
}

/// The address that this machine would send to a node from. Connecting a UDP socket sends nothing.
Result<asio::ip::address> source_towards(const Config& config, const Node& node) {
  const Result<Addresses> found = addresses_of(config, node);
  PLUCK_TRY(found);
  asio::io_context io;
  for (const asio::ip::address& address : *found) {
    asio::ip::udp::socket socket(io);
    if (ErrorCode error; address.is_v4() && !socket.connect({address, node.port}, error)) {
      return socket.local_endpoint().address();
    }
  }
  return failure("this machine has no route to {}, the address of {}", node.address, node.name);
}

}  // namespace

struct AddressBook::LookUp {
  std::atomic<bool> is_done = false;  ///< Until then `found` belongs to the other thread.
  Result<Addresses> found;
};

void AddressBook::refresh(const std::string& host, Entry& entry) {
  if (entry.pending && entry.pending->is_done.load(std::memory_order_acquire)) {
    const Result<Addresses> found = std::exchange(entry.pending, nullptr)->found;
    entry.stale_at = now() + (found ? name_lifetime : failure_lifetime);
    if (!found) {
      entry.problem = found.error().message;
    } else if (!std::ranges::is_permutation(*found, entry.addresses)) {
      entry.addresses = *found;
    }
  }
  if (!entry.pending && now() >= entry.stale_at && look_ups_under_way < max_look_ups) {
    ++look_ups_under_way;
    entry.pending = std::make_shared<LookUp>();
    // A look-up cannot be interrupted, and no process should have to wait for one in order to end.
    const bool has_started = run_detached([look_up = entry.pending, host, file = folder_ / host] {
      look_up->found = ask_resolver(host);
      if (look_up->found) {
        remember(file, *look_up->found);
      }
      look_up->is_done.store(true, std::memory_order_release);
      --look_ups_under_way;
    });
    if (!has_started) {
      entry.pending->found = failure("no thread could be started for the look-up");
      entry.pending->is_done = true;
      --look_ups_under_way;
    }
  }
}

Async<Result<Addresses>> AddressBook::find(std::string host) {
  ErrorCode is_a_name;
  if (const asio::ip::address address = asio::ip::make_address(host, is_a_name); !is_a_name) {
    co_return Addresses(1, address);
  }
  const auto [place, is_new] = entries_.try_emplace(host);
  Entry& entry = place->second;
  if (is_new) {
    entry.addresses = recall(folder_ / host);
  }
  const Instant patient_until = now() + (is_new ? patience : 0ns);
  refresh(host, entry);
  while (now() >= entry.stale_at && (entry.addresses.empty() || now() < patient_until)) {
    co_await sleep_for(poll_interval);
    refresh(host, entry);
  }
  if (entry.addresses.empty()) {
    co_return failure("{}", entry.problem);
  }
  co_return entry.addresses;
}

Async<bool> AddressBook::connect(Tcp::socket& socket, std::string host, uint16_t port, bool is_patient,
                                 Packets packets) {
  const Result<Addresses> found = co_await find(host);
  const Addresses addresses = found.value_or(Addresses());
  for (const asio::ip::address& address : addresses) {
    const Tcp::endpoint endpoint(address, port);
    if (co_await connect_to(socket, endpoint, is_patient, packets)) {
      if (const auto entry = entries_.find(host); entry != entries_.end()) {
        std::ranges::stable_partition(entry->second.addresses,
                                      [&](const asio::ip::address& known) { return known == address; });
      }
      co_return true;
    }
  }
  co_return false;
}

void wait_for_look_ups() {
  while (look_ups_under_way > 0) {
    std::this_thread::sleep_for(poll_interval);
  }
}

Result<Addresses> listening_addresses(const Config& config, const Node& node) {
  Result<Addresses> found = addresses_of(config, node);
  PLUCK_TRY(found);
  const asio::ip::address first = found->front();
  // Debian maps a machine's own name to 127.0.1.1, where no other machine could reach it.
  const bool elsewhere =
      std::ranges::any_of(config.nodes, [&](const Node& other) { return other.address != node.address; });
  if (first.is_loopback() && node.address != first.to_string() && node.address != "localhost" && elsewhere) {
    return Addresses(1, asio::ip::address_v4::any());
  }
  asio::io_context io;
  std::erase_if(*found, [&](const asio::ip::address& address) { return !listen_at(io, {address, 0}); });
  // With none left, the attempt to listen will name the cause.
  return found->empty() ? Addresses(1, first) : *found;
}

Result<asio::ip::address> listening_address(const Config& config, const Node& node) {
  return listening_addresses(config, node).map([](const Addresses& all) { return all.front(); });
}

Result<Addresses> advertised_addresses(const Config& config, const Node& node) {
  Result<Addresses> listening = listening_addresses(config, node);
  if (!listening || !listening->front().is_unspecified()) {
    return listening;
  }
  // The name means loopback here, so the routes to the others tell which address they can reach.
  Result<asio::ip::address> source = asio::ip::address_v4::loopback();
  for (const Node& other : config.nodes_of(node.role)) {
    if (other.address == node.address) {
      continue;
    }
    source = source_towards(config, other);
    if (source) {
      break;
    }
  }
  return source.map([](const asio::ip::address& address) { return Addresses(1, address); });
}

}  // namespace pluck
