#include "net/path_trial.h"

#include "net/connection.h"
#include "net/setup.h"
#include "net/tcp_counters.h"

namespace pluck {
namespace {

/// Beyond the round trip. It is less than TCP takes to send a lost packet again.
constexpr Duration prompt = 150ms;
/// Meanwhile TCP has sent the large packet at least three times.
constexpr int small_rounds = 4;
constexpr Duration look_interval = 5ms;

/// A connection of its own, on which each question and each answer fills a packet.
class Line {
 public:
  explicit Line(Tcp::socket socket) : connection_(std::move(socket)) {}

  void ask() {
    static constexpr std::array<std::byte, UINT16_MAX> zeros{};
    const Bytes padding(nullptr, std::span(zeros).first(segment_bytes(connection_.socket())));
    connection_.unsent().push(AskSetup::kind, encode(AskSetup{}, oldest_spoken_version), {&padding, 1});
  }

  /// It counts its looks, so a pause of this process uses up no patience.
  Async<bool> is_answered_promptly() {
    const Duration round_trip = read_tcp_counters(connection_.socket().native_handle()).least_round_trip;
    for (Duration left = prompt + std::min<Duration>(round_trip, 1s); left > 0s; left -= look_interval) {
      if (look()) {
        co_return true;
      }
      co_await sleep_for(look_interval);
    }
    co_return false;
  }

  bool has_ended() const { return has_ended_; }

 private:
  bool look() {
    bool is_answered = false;
    const auto take = [&](const Message& /*setup*/) { return is_answered = true; };
    has_ended_ = has_ended_ || connection_.write() == Connection::Outcome::ended ||
                 connection_.read(scratch_, take) != Connection::Outcome::done;
    return is_answered;
  }

  Connection connection_;
  std::array<std::byte, 1024> scratch_{};
  bool has_ended_ = false;
};

}  // namespace

Async<std::optional<Packets>> try_path(TrialDialler dial) {
  Tcp::socket first(co_await asio::this_coro::executor);
  Tcp::socket second(first.get_executor());
  if (!co_await dial(first, Packets::large)) {
    co_return std::nullopt;
  }
  Line large(std::move(first));
  large.ask();
  if (co_await large.is_answered_promptly()) {
    co_return Packets::large;
  }
  if (!co_await dial(second, Packets::small)) {
    co_return std::nullopt;
  }
  Line small(std::move(second));
  for (int round = 0; round < small_rounds; ++round) {
    small.ask();
    if (!co_await small.is_answered_promptly()) {
      co_return std::nullopt;
    }
    if (co_await large.is_answered_promptly()) {
      co_return Packets::large;
    }
  }
  co_return large.has_ended() ? std::nullopt : std::optional(Packets::small);
}

}  // namespace pluck
