#include "net/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <pthread.h>
#include <sys/random.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <mutex>

#include "net/socket_world.h"

namespace pluck {
namespace {

/// Generous, since the other process may be busy. TCP notices a dead host sooner.
constexpr Duration handshake_limit = 10s;

/// OpenSSL takes global locks. A child that was forked while another thread held one would wait for it for
/// ever, so a fork waits until no thread is computing a proof.
constinit std::mutex proof_mutex;
const int fork_guard =
    ::pthread_atfork([] { proof_mutex.lock(); }, [] { proof_mutex.unlock(); }, [] { proof_mutex.unlock(); });

/// In the order of Greeting::settings.
constexpr std::array<std::string_view, 6> setting_names{
    "the detector's shape", "the layout of links",
    numbers_of_nodes,       "the length of the buffer or hold area",
    "links.clock_offset_s", "where the samples come from (links.source or [simulation])"};

template <class T>
uint32_t digest(const T& value) {
  // In one version for good, so that programs of different ones agree.
  return static_cast<uint32_t>(checksum(encode(value, 2).view()));
}

decltype(Greeting::settings) settings_of(const Config& config) {
  if (config.detector.modules == 0) {
    return {};  // A program that asks what the configuration is.
  }
  std::vector<Role> roles;
  std::ranges::transform(config.planned_nodes(), std::back_inserter(roles), &Node::role);
  const Simulation& simulation = config.simulation;
  const std::vector sources{digest(config.links.are_simulated()), digest(simulation.seed),
                            digest(simulation.tracks_hz), digest(simulation.waveform_checksum())};
  return {digest(config.detector),
          digest(config.layout),
          digest(roles),
          digest(std::vector{config.buffer, config.hold}),
          digest(config.links.clock_offset),
          digest(sources)};
}

template <class T>
Async<bool> trade(Tcp::socket& socket, const T& sent, T& received) {
  ErrorCode error;
  co_await asio::async_write(socket, asio::buffer(&sent, sizeof sent), noting(error));
  if (!error) {
    co_await asio::async_read(socket, asio::buffer(&received, sizeof received), noting(error));
  }
  co_return !error;
}

std::string protocol_objection(const Greeting& ours, const Greeting& theirs) {
  if (theirs.magic != ours.magic) {
    return "it is not a Pluck program";
  }
  if (theirs.version != ours.version) {
    return fmt::format("it speaks version {} of Pluck's protocol, and this program version {}",
                       theirs.version, ours.version);
  }
  if (!theirs.spoken.overlaps(ours.spoken)) {
    return fmt::format("it speaks versions {} to {} of Pluck's messages, and this program {} to {}",
                       theirs.spoken.begin, theirs.spoken.end - 1, ours.spoken.begin, ours.spoken.end - 1);
  }
  return {};
}

std::string settings_objection(const Greeting& ours, const Greeting& theirs) {
  if (ours.settings == Greeting().settings || theirs.settings == Greeting().settings) {
    return {};
  }
  for (size_t i = 0; i < setting_names.size(); ++i) {
    if (theirs.settings.at(i) != ours.settings.at(i)) {
      return fmt::format("its configuration differs from this one in {}", setting_names.at(i));
    }
  }
  if (theirs.acceptor != ours.acceptor) {
    return "its configuration differs from this one in which node has this address and port";
  }
  return {};
}

HandshakeOutcome outcome_of(std::string objection) {
  return {objection.empty(), std::move(objection)};
}

}  // namespace

Handshake::Handshake(const Config& config, std::string secret)
    : secret_(std::move(secret)), greeting_{.settings = settings_of(config)} {}

void Handshake::go_by(const Config& config) {
  greeting_.settings = settings_of(config);
}

Async<HandshakeOutcome> Handshake::perform(Tcp::socket& socket, Side side, NodeId acceptor,
                                           std::function<void()> on_greeted) const {
  const Deadline deadline(socket, handshake_limit);
  Greeting ours = greeting_;
  ours.acceptor = acceptor;
  PLUCK_CHECK(::getentropy(ours.nonce.data(), ours.nonce.size()) == 0);
  Greeting theirs;
  if (!co_await trade(socket, ours, theirs)) {
    co_return HandshakeOutcome();
  }
  if (std::string objection = protocol_objection(ours, theirs); !objection.empty()) {
    co_return outcome_of(std::move(objection));
  }
  if (on_greeted) {
    on_greeted();
  }
  const Proof our_proof = proof_by(side, ours, theirs);
  Proof their_proof{};
  if (!co_await trade(socket, our_proof, their_proof)) {
    co_return HandshakeOutcome();
  }
  const Proof expected = proof_by(side == Side::dialler ? Side::acceptor : Side::dialler, theirs, ours);
  if (CRYPTO_memcmp(their_proof.data(), expected.data(), expected.size()) != 0) {
    co_return outcome_of(
        "its credentials differ from these: every host needs a copy of the same credentials folder");
  }
  HandshakeOutcome outcome = outcome_of(settings_objection(ours, theirs));
  outcome.version = (ours.spoken & theirs.spoken).end - 1;
  co_return outcome;
}

Handshake::Proof Handshake::proof_by(Side side, const Greeting& sent, const Greeting& received) const {
  struct Transcript {
    uint64_t side;
    Greeting sent;
    Greeting received;
  };
  static_assert(std::has_unique_object_representations_v<Transcript>);
  const Transcript transcript{static_cast<uint64_t>(side), sent, received};
  Proof proof{};
  PLUCK_CHECK(fork_guard == 0);
  const std::lock_guard lock(proof_mutex);
  PLUCK_CHECK(HMAC(EVP_sha256(), secret_.data(), static_cast<int>(secret_.size()),
                   reinterpret_cast<const unsigned char*>(&transcript), sizeof transcript, proof.data(),
                   nullptr) != nullptr);
  return proof;
}

}  // namespace pluck
