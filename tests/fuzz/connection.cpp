// What a connection reads before a machine gets a message: the handshake, then frames, and loans in those.
#include <sys/socket.h>

#include "fuzz/target.h"
#include "net/frame_reader.h"
#include "net/handshake.h"
#include "net/payload_loans.h"

namespace pluck::fuzz {
namespace {

Bytes frame_of(const Message& message) {
  const FrameHeader header = FrameHeader::of(message.kind, message.body.view(), message.payload.size());
  return Bytes::join(std::array{bytes_of(header), message.body, message.payload});
}

/// The frames that come out when the stream arrives in reads of at most `read_bytes`.
std::string frames_read(ByteView stream, size_t read_bytes) {
  std::string frames;
  const auto deliver = [&](const Message& message) {
    frames += frame_of(message).text();
    return true;
  };
  FrameReader reader;
  std::array<std::byte, 100> scratch{};
  for (bool open = true; open && !stream.empty();) {
    size_t count = 0;
    for (const FrameReader::Room room : reader.rooms(scratch)) {
      const size_t part = std::min({room.size(), stream.size(), read_bytes - count});
      std::ranges::copy(stream.first(part), room.begin());
      stream = stream.subspan(part);
      count += part;
    }
    open = reader.take(count, scratch, deliver);
  }
  return frames;
}

template <class Body>
Bytes loan_input(const Body& body) {
  return Bytes::join(
      std::array{bytes_of<uint8_t>(Body::kind - OfferArena::kind), encode(body, newest_version)});
}

/// A frame's checksums would keep changed messages out, so the input is one bare: its kind, and its body. It
/// comes twice to a connection that has lent a payload and can borrow one. An offer can name no file but this
/// process's arena, and says only by how much its token is wrong.
void take_as_loan(ByteView input) {
  PayloadArena::enable();
  const std::shared_ptr<PayloadArena> arena = PayloadArena::current();
  const ArenaName& name = arena->name();
  PayloadLoans loans(newest_version);
  const auto ignore = [](MessageKind /*kind*/, const Bytes& /*body*/) {};
  const auto take = [&](const Message& message) {
    return loans.receive(message, ignore, [](const Message& lent) {
      PLUCK_CHECK(lent.payload.size() <= max_payload_bytes);
      PLUCK_CHECK(lent.payload.empty() || lent.payload.view().back() == std::byte{0});
    });
  };
  const Bytes payload(arena, arena->allocate(1));
  loans.lend(Report::kind, {}, payload, ignore);
  PLUCK_CHECK(take({ArenaMapped::kind, encode(ArenaMapped{.token = name.token}, newest_version)}) &&
              loans.lend(Report::kind, {}, payload, ignore) &&
              take({OfferArena::kind, encode(OfferArena{.arena = name}, newest_version)}));

  Message message{static_cast<MessageKind>(OfferArena::kind + std::to_integer<int>(input.front()) % 4),
                  Bytes::copy_of(input.subspan(1))};
  dispatch<OfferArena>(message, [&](OfferArena offer) {
    offer.arena = {name.process, name.descriptor, name.token + offer.arena.token};
    message.body = encode(offer, newest_version);
  });
  if (take(message)) {
    take(message);
    loans.return_unused(ignore);
  }
}

std::vector<Bytes> frame_seeds() {
  const Bytes report = frame_of({Report::kind, encode(Report{.alarms = {"an alarm"}}, newest_version)});
  const Bytes with_payload = frame_of({7, Bytes::copy_of("body"), Bytes::copy_of(std::string(150, 'p'))});
  return {Bytes::join(std::array{frame_of({AskReport::kind}), report, with_payload, report}),
          loan_input(OfferArena{}), loan_input(ArenaMapped{}),
          loan_input(LentPayload{{}, 1, 7, Bytes::copy_of("body"), PayloadArena::size - 100, 100}),
          loan_input(ReturnPayloads{.loans = {1}})};
}

void read_frames(ByteView input) {
  const std::string frames = frames_read(input, input.size());
  PLUCK_CHECK(Bytes::copy_of(input).text().starts_with(frames));
  PLUCK_CHECK(frames_read(input, 1 + input.size() % 31) == frames);
  if (!input.empty()) {
    take_as_loan(input);
  }
}

std::vector<Bytes> handshake_seeds() {
  return {Bytes::join(std::array{bytes_of(Greeting{}), bytes_of(std::array<char, 32>{})})};
}

Async<> expect_refusal(Tcp::socket& socket, Side side) {
  static const Handshake handshake(Config{}, "a secret that the input does not know");
  const HandshakeOutcome outcome = co_await handshake.perform(socket, side, NodeId{0});
  PLUCK_CHECK(!outcome.passed);
}

void shake_hands(ByteView input) {
  std::array<int, 2> ends{};
  PLUCK_CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
  asio::io_context io;
  Tcp::socket ours(io, Tcp::v4(), ends[0]);
  Tcp::socket theirs(io, Tcp::v4(), ends[1]);
  theirs.send(asio::buffer(input.data(), input.size()));
  theirs.shutdown(Tcp::socket::shutdown_send);
  spawn(io, expect_refusal(ours, input.size() % 2 == 0 ? Side::acceptor : Side::dialler));
  io.run();
}

}  // namespace

const Target frames_target{frame_seeds, read_frames};
const Target handshake_target{handshake_seeds, shake_hands};

}  // namespace pluck::fuzz
