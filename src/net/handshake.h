// What both ends of a connection say before any message.
//
// Each sends a Greeting with a fresh nonce, and then an HMAC of its side and both greetings under the
// cluster's secret. A proof is thus of no use on another connection, or sent back to its maker. All of it has
// a fixed size, so a stranger can make a node allocate nothing more. The messages that follow are not
// encrypted.
#pragma once

#include <array>
#include <string>

#include "core/bytes.h"
#include "format/message.h"
#include "net/tcp.h"

namespace pluck {

/// Of the greeting and the framing. Peers with different ones refuse each other.
inline constexpr uint32_t protocol_version = 8;

struct Greeting {
  /// These two stay where they are in every version.
  std::array<char, 8> magic{'p', 'l', 'u', 'c', 'k', '\r', '\n', '\0'};
  uint32_t version = protocol_version;

  NodeId acceptor;  ///< The node that accepts the connection, as the sender believes.
  Range<FormatVersion> spoken{oldest_spoken_version, newest_version + 1};
  std::array<uint32_t, 6> settings{};  ///< Checksums of the parts of the configuration that must agree.
  std::array<unsigned char, 16> nonce{};
};
static_assert(sizeof(Greeting) == 64 && std::has_unique_object_representations_v<Greeting>);

enum class Side : uint8_t { dialler, acceptor };

struct HandshakeOutcome {
  bool passed = false;
  std::string objection;      ///< What is wrong with the other end. Empty if the connection merely broke.
  FormatVersion version = 0;  ///< The highest that both ends speak.
};

class Handshake {
 public:
  Handshake(const Config& config, std::string secret);

  void go_by(const Config& config);
  /// A node offers no more than its cluster's format. So a client need not know that.
  void offer_at_most(FormatVersion version) { greeting_.spoken.end = version + 1; }
  FormatVersion highest_offer() const { return greeting_.spoken.end - 1; }

  /// `on_greeted` is called once the other end has shown that it speaks the protocol.
  Async<HandshakeOutcome> perform(Tcp::socket& socket, Side side, NodeId acceptor,
                                  std::function<void()> on_greeted = {}) const;

 private:
  using Proof = std::array<unsigned char, 32>;

  Proof proof_by(Side side, const Greeting& sent, const Greeting& received) const;

  std::string secret_;
  Greeting greeting_;
};

}  // namespace pluck
