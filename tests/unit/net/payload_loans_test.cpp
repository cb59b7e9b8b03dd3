#include "net/payload_loans.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "net/frame_reader.h"
#include "net/payload_room.h"
#include "support/loopback_cluster.h"

namespace pluck {
namespace {

constexpr size_t large = least_aligned_payload_bytes;

Bytes fill(PayloadRoom& room, size_t size, char letter) {
  std::fill_n(room.unfilled().data(), size, static_cast<std::byte>(letter));
  return room.take(size);
}

Bytes payload_of(size_t size, char letter) {
  PayloadArena::enable();
  PayloadRoom room(2 * size);
  const std::array parts{fill(room, size, letter)};
  return std::move(room).finish(parts);
}

bool is_whole(const Message& message) {
  return message.payload.text().find_first_not_of(message.body.text().front()) == std::string_view::npos;
}

/// One end of a connection, and what is on its way there.
struct End {
  auto sender() {
    return [this](MessageKind kind, Bytes body) { coming.push_back({kind, std::move(body)}); };
  }

  PayloadLoans loans{newest_version};
  std::deque<Message> coming;
};

TEST(PayloadLoans, NoBorrowedPayloadChangesWhileConnectionsEndAtOneSideFirst) {
  std::mt19937 dice(1);
  auto lender = std::make_unique<End>();
  auto borrower = std::make_unique<End>();
  std::deque<Message> borrowed;
  int loans = 0;
  const auto pass = [&](End& to, End& from) {
    for (; !to.coming.empty() && dice() % 8 != 0; to.coming.pop_front()) {
      EXPECT_TRUE(to.loans.receive(to.coming.front(), from.sender(), [&](const Message& message) {
        borrowed.push_back(message);
        ++loans;
      }));
    }
  };
  for (int step = 0; step < 600; ++step) {
    const std::string letter(1, static_cast<char>('a' + step % 26));
    lender->loans.lend(9, Bytes::copy_of(letter), payload_of(large + dice() % large, letter[0]),
                       borrower->sender());
    if (dice() % 30 == 0) {
      lender = std::make_unique<End>();
      payload_of(8 * large, '!');
      PayloadArena::current()->trim();
      PayloadArena::current()->trim();
      End gone;
      pass(*borrower, gone);
      borrower = std::make_unique<End>();
    }
    pass(*borrower, *lender);
    for (; !borrowed.empty() && dice() % 2 == 0; borrowed.pop_front()) {
      ASSERT_TRUE(is_whole(borrowed.front())) << step;
    }
    borrower->loans.return_unused(lender->sender());
    pass(*lender, *borrower);
  }
  EXPECT_GT(loans, 400);
}

TEST(PayloadLoans, OnlyTheNamedArenaIsMappedAndOnlyItsBytesAreLent) {
  PayloadArena::enable();
  const ArenaName name = PayloadArena::current()->name();
  End end;
  const auto takes = [&]<class Body>(const Body& body) {
    return end.loans.receive({Body::kind, encode(body, newest_version)}, end.sender(),
                             [](const Message& /*message*/) {});
  };
  EXPECT_TRUE(takes(OfferArena{.arena = {name.process, name.descriptor, name.token + 1}}));
  EXPECT_TRUE(takes(OfferArena{.arena = {name.process, 1, name.token}}));
  EXPECT_TRUE(end.coming.empty());
  EXPECT_FALSE(takes(LentPayload{.size = 1}));
  EXPECT_TRUE(takes(OfferArena{.arena = name}));
  EXPECT_TRUE(takes(LentPayload{.offset = PayloadArena::size - 1, .size = 1}));
  EXPECT_FALSE(takes(LentPayload{.offset = PayloadArena::size - 1, .size = 2}));
  EXPECT_FALSE(takes(LentPayload{.offset = UINT64_MAX, .size = 2}));
  EXPECT_FALSE(takes(ReturnPayloads{.loans = {1}}));
}

TEST(PayloadLoans, BuildersLendToTheirHostAndGetTheMemoryBack) {
  struct Keeper : Machine {
    bool on_message(Peer /*peer*/, const Message& message) override {
      last = message;
      return true;
    }
    Instant step() override { return never; }
    std::optional<Message> last;
  };
  const LoopbackCluster cluster(Role::builder, 2);
  const auto lender = SocketWorld::create(cluster.config, NodeId{0}).value();
  const auto borrower = SocketWorld::create(cluster.config, NodeId{1}).value();
  Keeper keeper;
  const auto run_both = [&](const std::function<bool()>& done) {
    return run_until(*lender, keeper, [&] { return run_until(*borrower, keeper, done, 2ms); });
  };
  lender->dial(NodeId{1});
  ASSERT_TRUE(run_both([&] { return lender->is_open(peer_of(NodeId{1})); }));
  const auto first_free = [] { return payload_of(large, '!').data(); };
  const std::byte* const place = first_free();
  for (int sent = 0; first_free() == place; ++sent) {
    ASSERT_LT(sent, 1000);
    run_until(*lender, keeper, [] { return false; }, 1ms);
    keeper.last.reset();
    lender->transmit(peer_of(NodeId{1}), 9, Bytes::copy_of("a"), std::array{payload_of(large, 'a')});
    ASSERT_TRUE(run_both([&] { return keeper.last.has_value(); }));
  }
  EXPECT_TRUE(is_whole(*keeper.last) && keeper.last->payload.size() == large);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(keeper.last->payload.data()) % payload_page_bytes,
            payload_lead_bytes);
  keeper.last.reset();
  EXPECT_TRUE(run_both([&] { return first_free() == place; }));
}

TEST(PayloadRoom, JoinsPartsInAnyOrderAndCopiesNoneThatAreInPlace) {
  PayloadArena::enable();
  for (const size_t size : {size_t{10}, large}) {
    std::string order = "abc";
    do {
      PayloadRoom room(3 * size);
      const std::array made{fill(room, size, 'a'), fill(room, size, 'b'),
                            Bytes::copy_of(std::string(size, 'c'))};
      const std::array parts{made[order[0] - 'a'], made[order[1] - 'a'], made[order[2] - 'a']};
      const Bytes joined = std::move(room).finish(parts);
      EXPECT_TRUE(joined.text() == std::string(size, order[0]).append(size, order[1]).append(size, order[2]));
      EXPECT_EQ(joined.data() == made[0].data(), size == large && order == "abc");
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST(PayloadRoom, IsOnTheHeapWhileTheArenaIsFull) {
  PayloadArena::enable();
  const PayloadRoom all(PayloadArena::size - payload_page_bytes);
  const Bytes payload = payload_of(large, 'a');
  EXPECT_FALSE(PayloadArena::current()->place_of(payload.view()));
  EXPECT_EQ(payload.text(), std::string(large, 'a'));
}

}  // namespace
}  // namespace pluck
