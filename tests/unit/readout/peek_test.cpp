// How a readout node bounds what peeks cost it. The simulator's scenarios have what they return.
#include <gmock/gmock.h>

#include "readout/peek_server.h"
#include "unit/readout/readout_rig.h"

namespace pluck {
namespace {

/// A PeekServer alone, with clients that read only when the test says so.
class PeekTest : public testing::Test, private World {
 protected:
  PeekTest() { rig.run_until(1000); }

  static PeekPart part(uint32_t link, int64_t begin, int64_t end) {
    return {0, {LinkId{link}, LinkId{link + 1}}, at(begin, end)};
  }
  bool ask(std::vector<PeekPart> parts, Peer peer = builder, FormatVersion version = newest_version) {
    return server.on_message(peer, {AskPeek::kind, encode(AskPeek{std::move(parts)}, version), {}, version});
  }
  void flood(Peer peer) { ASSERT_TRUE(ask(std::vector(max_peek_parts_in_message, part(0, 100, 900)), peer)); }
  void serve() {
    while (server.step(never) <= now()) {
    }
  }
  template <class Outcome>
  int64_t count() const {
    return std::ranges::count_if(
        answers, [](const auto& each) { return std::holds_alternative<Outcome>(each.second.outcome); });
  }
  size_t all_unsent() const {
    size_t all = 0;
    for (const auto& [peer, bytes] : unsent) {
      all += bytes;
    }
    return all;
  }

  Instant now() const override { return Instant{1h + rig.time * 1ms}; }

  ReadoutRig rig;
  HoldLayout holds{rig.config, rig.layout};
  ServedLinks links{rig.config, rig.layout, rig.memory, holds, rig.hold_memory};
  Passes passes{rig.layout, rig.memory, holds, rig.hold_memory, links.all()};
  FetchServer fetches{*this, rig.config, links, passes, rig.layout.pace.in(rig.memory).front()};
  PeekServer server{*this, rig.layout, rig.memory, links, fetches};
  std::vector<std::pair<Peer, PeekAnswer>> answers;
  std::map<Peer, size_t> unsent;
  std::set<Peer> closed;

 private:
  DetectorTime clock() const override { return rig.config.detector.time_of(t0 + rig.time); }
  uint64_t random() override { return 0; }
  void keep_open(Peer /*dialled*/) override {}
  bool is_open(Peer peer) const override { return !closed.contains(peer); }
  void close(Peer peer) override {
    closed.insert(peer);
    unsent.erase(peer);
  }
  void transmit(Peer peer, MessageKind /*kind*/, Bytes body, std::span<const Bytes> payload) override {
    if (is_open(peer)) {
      unsent[peer] += body.size() + total_size(payload);
      for (Peeked reply = decode<Peeked>(body.view(), newest_version).value();
           PeekAnswer & answer : reply.answers) {
        answers.emplace_back(peer, std::move(answer));
      }
    }
  }
  size_t queued_bytes(Peer peer) const override { return unsent.contains(peer) ? unsent.at(peer) : 0; }
};

TEST_F(PeekTest, WhatMakesNoSenseClosesTheConnection) {
  EXPECT_TRUE(ask({part(0, 10, 20)}));
  EXPECT_FALSE(ask({part(0, 10, 20)}, builder, 5));
  EXPECT_FALSE(ask({part(0, 20, 20)}));
  EXPECT_FALSE(ask({part(1000, 10, 20)}));
  EXPECT_FALSE(ask({part(0, 0, max_peek_part_bytes / rig.config.detector.sample_bytes() + 1)}));
  EXPECT_FALSE(ask({part(0, 0, INT64_MAX - t0.value)}));
  EXPECT_FALSE(ask(std::vector(max_peek_parts_in_message + 1, part(0, 10, 20))));
}

TEST_F(PeekTest, ItIsBusySoonerThanDelayOtherWork) {
  ask({part(0, 10, 20)});
  for (const int64_t end = rig.time + max_peek_wait / 1ms; rig.time <= end; ++rig.time) {
    EXPECT_THAT(answers, testing::IsEmpty());
    EXPECT_EQ(server.step(now()), now());
  }
  EXPECT_EQ(count<PeekBusy>(), 1);
  ask({part(0, 10, 20)});
  EXPECT_EQ(server.step(now() + 1ms), now() + 1ms);
  EXPECT_EQ(count<PieceContents>(), 1);
}

TEST_F(PeekTest, TurnsAreShortAndAFloodKeepsNobodyWaiting) {
  flood(builder);
  ask({part(1, 10, 20)}, builder + 1);
  EXPECT_EQ(server.step(never), now());
  EXPECT_LT(all_unsent(), 160U << 10);
  server.step(never);
  EXPECT_EQ(answers.back().first, builder + 1);
}

TEST_F(PeekTest, AClientThatDoesNotReadGetsNoTurnsAndIsClosedInTheEnd) {
  for (size_t asked = 0; asked < max_open_peek_parts; asked += max_peek_parts_in_message) {
    flood(builder);
  }
  serve();
  EXPECT_LT(all_unsent(), max_unsent_peek_bytes + (160U << 10));
  EXPECT_EQ(count<PeekBusy>(), 0);
  EXPECT_THAT(closed, testing::IsEmpty());
  for (int round = 0; round < 2000 && closed.empty(); ++round) {
    flood(builder);
    serve();
  }
  EXPECT_THAT(closed, testing::ElementsAre(builder));
}

TEST_F(PeekTest, ManySuchClientsTogetherAreBoundedToo) {
  for (Peer peer = builder; peer < builder + 200; ++peer) {
    flood(peer);
    serve();
    EXPECT_LE(all_unsent(), max_all_unsent_peek_bytes);
  }
  EXPECT_THAT(closed, testing::Not(testing::IsEmpty()));
}

TEST_F(PeekTest, NothingIsGivenWhileLinksMayForgetTheirTimes) {
  rig.layout.reuse_mark.in(rig.memory).front() = (t0 + 500).value;
  ask({part(0, 990, 1010)});
  ask({{.links = {LinkId{0}, LinkId{1}}, .range = at(990, 1010), .is_overdue = true}});
  serve();
  EXPECT_EQ(count<PeekNotYet>(), 1);
  EXPECT_THAT(std::get<PieceContents>(answers.back().second.outcome).gaps,
              testing::ElementsAre(gap(0, 990, 1000, GapReason::link_gap),
                                   gap(0, 1000, 1010, GapReason::not_arrived)));
}

}  // namespace
}  // namespace pluck
