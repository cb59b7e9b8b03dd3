#include "net/tcp.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/asio/co_spawn.hpp>

namespace pluck {
namespace {

/// Well under TCP's own second. Records go without a readout host that is back until it has been dialled.
constexpr Duration connect_limit = 500ms;
/// For a path with long queues. The kernel gives up soon after, at `dialler_patience`.
constexpr Duration patient_connect_limit = 2s;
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

size_t segment_bytes(Tcp::socket& socket) {
  int bytes = UINT16_MAX;
  socklen_t size = sizeof bytes;
  ::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &bytes, &size);
  return std::min(bytes, UINT16_MAX);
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

void probe_seldom(Tcp::socket& socket) {
  set_option(socket.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, acceptor_patience.idle.count());
}

void clamp_window(Tcp::socket& socket, uint64_t bytes) {
  set_option(socket.native_handle(), IPPROTO_TCP, TCP_WINDOW_CLAMP, static_cast<int64_t>(bytes));
}

void set_low_water(Tcp::socket& socket, uint64_t bytes) {
  set_option(socket.native_handle(), SOL_SOCKET, SO_RCVLOWAT, static_cast<int64_t>(bytes));
}

Deadline::Deadline(Tcp::socket& socket, Duration limit) : timer_(socket.get_executor(), limit) {
  timer_.async_wait(lifetime_.guard([&socket](ErrorCode) { hang_up(socket); }));
}

Async<ErrorCode> try_to_connect(Tcp::socket& socket, Tcp::endpoint endpoint, bool is_patient,
                                Packets packets) {
  if (const ErrorCode error = open_socket(socket, endpoint.protocol())) {
    co_return error;
  }
  tune(socket.native_handle(), dialler_patience);
  if (packets == Packets::small) {
    // The first packet tells the other end, whose kernel then keeps to it too.
    set_option(socket.native_handle(), IPPROTO_TCP, TCP_MAXSEG, small_segment_bytes);
  }
  const Deadline deadline(socket, is_patient ? patient_connect_limit : connect_limit);
  ErrorCode error;
  co_await socket.async_connect(endpoint, noting(error));
  // Dialling a local port on which nobody listens can connect a socket to itself.
  if (!error && socket.local_endpoint(error) == endpoint) {
    error = asio::error::connection_refused;
  }
  if (error) {
    hang_up(socket);
  }
  co_return error;
}

Async<bool> connect_to(Tcp::socket& socket, Tcp::endpoint endpoint, bool is_patient, Packets packets) {
  const ErrorCode error = co_await try_to_connect(socket, endpoint, is_patient, packets);
  co_return !error;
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
