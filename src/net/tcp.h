// Making TCP sockets the way all of Pluck wants them: not inherited by child processes, without Nagle's
// delay, and quick to notice a peer that has gone.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "core/config.h"
#include "core/lifetime.h"
#include "core/result.h"

namespace pluck {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;
template <class T = void>
using Async = asio::awaitable<T>;

/// A completion token: the operation is awaited, and leaves its error in `error` instead of throwing it.
inline auto noting(ErrorCode& error) {
  return asio::redirect_error(asio::use_awaitable, error);
}

/// Runs a task on its own. An exception that escapes it is a bug, and ends the process.
void spawn(asio::io_context& io, Async<> task);
Async<> sleep_for(Duration length);

/// Those of a connection, in both directions.
enum class Packets : uint8_t {
  large,  ///< As the two hosts' MTUs allow.
  small   ///< Of 576 bytes with IPv4's and TCP's headers, which every path carries.
};
inline constexpr size_t small_segment_bytes = 536;
/// The most that one packet of the connection carries.
size_t segment_bytes(Tcp::socket& socket);

void hang_up(Tcp::socket& socket);
bool stays_on_host(const Tcp::socket& socket);
/// For a dialled socket whose user finds out by itself whether the peer is there.
void probe_seldom(Tcp::socket& socket);
/// Bounds the receive window. What has been offered already is not taken back.
void clamp_window(Tcp::socket& socket, uint64_t bytes);
/// The socket counts as readable only once it has this many bytes, can take no more, or has ended.
void set_low_water(Tcp::socket& socket, uint64_t bytes);

/// Closes a socket, which fails whatever waits on it, unless the Deadline is destroyed in time.
class Deadline {
 public:
  Deadline(Tcp::socket& socket, Duration limit);

 private:
  asio::steady_timer timer_;
  Lifetime lifetime_;
};

/// One attempt, of half a second at most, with a socket that is not open.
Async<ErrorCode> try_to_connect(Tcp::socket& socket, Tcp::endpoint endpoint, bool is_patient = false,
                                Packets packets = Packets::large);
/// The same, for callers that need no cause.
Async<bool> connect_to(Tcp::socket& socket, Tcp::endpoint endpoint, bool is_patient = false,
                       Packets packets = Packets::large);
Result<Tcp::acceptor> listen_at(asio::io_context& io, const Tcp::endpoint& endpoint);
/// Waits out errors, such as a lack of file descriptors.
Async<Tcp::socket> accept_next(Tcp::acceptor& acceptor);

}  // namespace pluck
