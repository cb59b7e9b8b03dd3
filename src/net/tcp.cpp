#include "net/tcp.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <boost/asio/co_spawn.hpp>

namespace pluck {
namespace {

/// Well under TCP's own second. Records go without a readout host that is back until it has been dialled.
constexpr Duration connect_limit = 500ms;
constexpr Duration name_lifetime = 5s;
constexpr Duration accept_retry = 50ms;
constexpr int socket_flags = SOCK_NONBLOCK | SOCK_CLOEXEC;

/// When the kernel starts to probe an idle connection, and when it gives up on one that does not answer.
struct Patience {
  std::chrono::seconds idle;
  std::chrono::milliseconds unanswered;
};
/// Giving up early keeps TCP's backoff short, so a healed network is in use again within about a second. That
/// is the dialling end's job. The other end only has to free its memory some time.
constexpr Patience dialler_patience{1s, 2500ms};
constexpr Patience acceptor_patience{5s, 10s};

void set_option(int socket, int level, int name, int64_t value) {
  const int option = static_cast<int>(value);
  ::setsockopt(socket, level, name, &option, sizeof option);
}

void tune(int socket, Patience patience) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, patience.idle.count());
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, patience.unanswered.count());
}

template <class Socket>
ErrorCode adopt(Socket& socket, Tcp protocol, int descriptor) {
  if (descriptor < 0) {
    return {errno, boost::system::system_category()};
  }
  ErrorCode error;
  if (socket.assign(protocol, descriptor, error)) {
    ::close(descriptor);
  }
  return error;
}

/// Dialling sockets set SO_REUSEADDR too, so that one whose port happens to be a node's cannot lock it out.
template <class Socket>
ErrorCode open_socket(Socket& socket, Tcp protocol) {
  const ErrorCode error = adopt(socket, protocol, ::socket(protocol.family(), SOCK_STREAM | socket_flags, 0));
  if (!error) {
    set_option(socket.native_handle(), SOL_SOCKET, SO_REUSEADDR, 1);
  }
  return error;
}

/// Both ends must choose alike among a name's addresses.
std::optional<Tcp::endpoint> preferred(const Tcp::resolver::results_type& found) {
  if (found.empty()) {
    return std::nullopt;
  }
  const auto v4 = std::find_if(found.begin(), found.end(),
                               [](const auto& entry) { return entry.endpoint().address().is_v4(); });
  return (v4 != found.end() ? v4 : found.begin())->endpoint();
}

}  // namespace

void spawn(asio::io_context& io, Async<> task) {
  asio::co_spawn(io, std::move(task), [](const std::exception_ptr& escaped) {
    if (escaped) {
      std::rethrow_exception(escaped);
    }
  });
}

Async<> sleep_for(Duration length) {
  asio::steady_timer timer(co_await asio::this_coro::executor, length);
  co_await timer.async_wait(asio::use_awaitable);
}

void hang_up(Tcp::socket& socket) {
  ErrorCode ignored;
  std::ignore = socket.close(ignored);
}

bool stays_on_host(const Tcp::socket& socket) {
  ErrorCode ignored;
  const asio::ip::address other = socket.remote_endpoint(ignored).address();
  return other.is_loopback() || other == socket.local_endpoint(ignored).address();
}

void clamp_window(Tcp::socket& socket, uint64_t bytes) {
  set_option(socket.native_handle(), IPPROTO_TCP, TCP_WINDOW_CLAMP, static_cast<int64_t>(bytes));
}

Deadline::Deadline(Tcp::socket& socket, Duration limit) : timer_(socket.get_executor(), limit) {
  timer_.async_wait(lifetime_.guard([&socket](ErrorCode) { hang_up(socket); }));
}

Async<bool> Destination::connect(Tcp::socket& socket) {
  if (!endpoint_ || std::chrono::steady_clock::now() >= look_up_at_) {
    co_await look_up();
  }
  if (!endpoint_ || open_socket(socket, endpoint_->protocol())) {
    co_return false;
  }
  tune(socket.native_handle(), dialler_patience);
  const Deadline deadline(socket, connect_limit);
  ErrorCode error;
  co_await socket.async_connect(*endpoint_, noting(error));
  // Dialling a local port on which nobody listens can connect a socket to itself.
  const bool connected = !error && socket.local_endpoint(error) != *endpoint_ && !error;
  if (!connected) {
    hang_up(socket);
  }
  co_return connected;
}

Async<> Destination::look_up() {
  ErrorCode error;
  if (const asio::ip::address address = asio::ip::make_address(host_, error); !error) {
    endpoint_.emplace(address, port_);
    look_up_at_ = never;
    co_return;
  }
  Tcp::resolver resolver(co_await asio::this_coro::executor);
  const std::string service = std::to_string(port_);
  const auto found =
      co_await resolver.async_resolve(host_, service, Tcp::resolver::numeric_service, noting(error));
  if (!error) {
    endpoint_ = preferred(found);
  }
  look_up_at_ = std::chrono::steady_clock::now() + name_lifetime;
}

Result<asio::ip::address> listening_address(const Config& config, const Node& node) {
  ErrorCode error;
  if (asio::ip::address address = asio::ip::make_address(node.address, error); !error) {
    return address;
  }
  asio::io_context io;
  const auto found =
      preferred(Tcp::resolver(io).resolve(node.address, "0", Tcp::resolver::numeric_service, error));
  if (!found) {
    return failure("cannot look up {}, the address of {}: {}", node.address, node.name, error.message());
  }
  // Debian maps a machine's own name to 127.0.1.1, where no other machine could reach it.
  const bool elsewhere =
      std::ranges::any_of(config.nodes, [&](const Node& other) { return other.address != node.address; });
  if (found->address().is_loopback() && node.address != "localhost" && elsewhere) {
    return asio::ip::address(asio::ip::address_v4::any());
  }
  return found->address();
}

Result<Tcp::acceptor> listen_at(asio::io_context& io, const Tcp::endpoint& endpoint) {
  Tcp::acceptor acceptor(io);
  ErrorCode error = open_socket(acceptor, endpoint.protocol());
  if (error || acceptor.bind(endpoint, error) ||
      acceptor.listen(Tcp::acceptor::max_listen_connections, error)) {
    return failure("cannot listen on {} port {}: {}", endpoint.address().to_string(), endpoint.port(),
                   error.message());
  }
  return acceptor;
}

Async<Tcp::socket> accept_next(Tcp::acceptor& acceptor) {
  Tcp::socket socket(acceptor.get_executor());
  const Tcp protocol = acceptor.local_endpoint().protocol();
  while (true) {
    co_await acceptor.async_wait(Tcp::acceptor::wait_read, asio::use_awaitable);
    const ErrorCode error =
        adopt(socket, protocol, ::accept4(acceptor.native_handle(), nullptr, nullptr, socket_flags));
    if (!error) {
      tune(socket.native_handle(), acceptor_patience);
      co_return socket;
    }
    if (error != asio::error::would_block) {
      co_await sleep_for(accept_retry);
    }
  }
}

}  // namespace pluck
