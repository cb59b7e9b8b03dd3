#include <gmock/gmock.h>

#include <deque>

#include "builder/fetcher.h"
#include "unit/readout/readout_rig.h"

namespace pluck {
namespace {

Config detector_with_builder() {
  Config config = small_detector();
  config.nodes = sim_nodes({{Role::link, 1}, {Role::readout, 1}, {Role::builder, 1}});
  for (Node& node : config.nodes) {
    node.host = "one";
  }
  return config;
}

/// A builder's fetcher on the host of a readout node.
class LocalRingsTest : public testing::Test, private World {
 protected:
  /// Fetches module 0. `meanwhile` runs between the node's first answer and its arrival.
  PackDraft::Finished fetch(SampleRange range, const std::function<void()>& meanwhile = [] {}) {
    std::optional<PackDraft::Finished> finished;
    Dialler readouts(*this, node.config.nodes_of(Role::readout), {});
    Fetcher fetcher(*this, node.config, builder, readouts, [this](uint32_t /*readout*/) { return rings; });
    const Job job{.epoch = Epoch{1}, .last_trigger = TriggerId{1}, .wanted = {{ModuleId{0}, {range}}}};
    fetcher.fetch(std::make_shared<PackDraft>(job, node.config.detector,
                                              [&](PackDraft& draft) { finished = draft.finish(); }));
    if (offloaded_) {
      EXPECT_FALSE(finished);
      std::exchange(before_worker, nullptr)();
      std::exchange(offloaded_, nullptr)();
    }
    for (Instant due = fetcher.step(); while_waiting && !finished && asked_.empty(); due = fetcher.step()) {
      waited = due - Instant{};
      while_waiting();
    }
    for (bool first = true; !asked_.empty(); asked_.pop_front(), first = false) {
      node.ask<Fetched>(asked_.front());
      const Message reply = node.replies.at(0);
      bytes_sent += reply.payload.size();
      if (first) {
        meanwhile();
      }
      EXPECT_TRUE(fetcher.on_message(0, reply));
    }
    return finished.value();
  }

  std::string pack_over_tcp(SampleRange range) {
    const auto mapped = std::exchange(rings, nullptr);
    const std::string pack = text_of(fetch(range));
    rings = mapped;
    bytes_sent = 0;
    return pack;
  }
  static std::string text_of(const PackDraft::Finished& finished) {
    return std::string(Bytes::join(finished.pack).text());
  }

  ReadoutRig node{detector_with_builder()};
  std::shared_ptr<const LocalRings> rings = std::make_shared<LocalRings>(node.layout, node.memory);
  Node builder = node.config.nodes.back();
  uint64_t bytes_sent = 0;
  std::function<void()> before_worker;  ///< If set, the first reading of the rings waits for it.
  bool is_connected = true;
  DetectorTime clock_at_start;
  std::function<void()> while_waiting;  ///< If set, time passes until the fetcher asks the node.
  Duration waited{};

 private:
  void offload(Worker /*worker*/, const std::function<void()>& work) override {
    if (before_worker) {
      offloaded_ = work;
    } else {
      work();
    }
  }
  Instant now() const override { return Instant{waited}; }
  DetectorTime clock() const override { return clock_at_start + waited; }
  uint64_t random() override { return 0; }
  void keep_open(Peer /*dialled*/) override {}
  bool is_open(Peer /*peer*/) const override { return is_connected; }
  void close(Peer /*peer*/) override { ADD_FAILURE(); }
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }
  void transmit(Peer /*peer*/, MessageKind /*kind*/, Bytes body,
                std::span<const Bytes> /*payload*/) override {
    asked_.push_back(decode<Fetch>(body.view()).value());
  }

  std::deque<Fetch> asked_;
  std::function<void()> offloaded_;
};

TEST_F(LocalRingsTest, NewRingsGiveNothingBeforeTheirFirstKeep) {
  node.layout.is_open.in(node.memory).front() = 0;
  node.run_until(100);
  const std::array pieces{on_link(0, 10, 20)};
  const auto can_copy = [&] {
    Fetched reply{.pieces = {PieceContents{}}};
    PieceWriter writer(node.config.detector);
    writer.start(pieces[0].full_bytes(node.config.detector));
    return rings->complete(pieces, reply, writer);
  };
  EXPECT_FALSE(can_copy());
  EXPECT_EQ(node.fetch(pieces.front()), std::nullopt);
  node.keep({});
  EXPECT_TRUE(can_copy());
  EXPECT_EQ(node.fetch(pieces.front()), complete);
}

TEST_F(LocalRingsTest, GiveTheSamePackWithoutAskingTheNode) {
  node.run_until(300);
  const std::string expected = pack_over_tcp(at(10, 200));
  EXPECT_EQ(text_of(fetch(at(10, 200), [] { ADD_FAILURE(); })), expected);
}

TEST_F(LocalRingsTest, SamplesThatAreMomentsAwayComeWithoutAPayload) {
  node.run_until(180);
  const std::string pack = text_of(fetch(at(10, 200)));
  EXPECT_EQ(bytes_sent, 0);
  EXPECT_EQ(pack, pack_over_tcp(at(10, 200)));
}

TEST_F(LocalRingsTest, SamplesOfTheLinksNextWriteAreAwaitedWithoutAskingTheNode) {
  node.run_until(199);
  clock_at_start = node.config.detector.time_of(at(198, 200).begin);
  while_waiting = [&] { node.run_until(200); };
  const PackDraft::Finished finished = fetch(at(10, 200), [] { ADD_FAILURE(); });
  EXPECT_GT(waited, 0ns);
  EXPECT_EQ(finished.outcome.part.lag_time, waited);
  while_waiting = nullptr;
  EXPECT_EQ(text_of(finished), pack_over_tcp(at(10, 200)));
}

TEST_F(LocalRingsTest, TheNodeIsSoonAskedAboutALinkThatHasJustStopped) {
  node.run_until(199);
  clock_at_start = node.config.detector.time_of(at(198, 200).begin);
  while_waiting = [] {};
  bool was_asked = false;
  fetch(at(10, 200), [&] { was_asked = true; });
  EXPECT_TRUE(was_asked);
  EXPECT_GT(waited, 0ns);
  EXPECT_LE(waited, 10ms);
}

TEST_F(LocalRingsTest, AnotherHostGetsTheSamePackCompressedByTheNode) {
  node.run_until(300);
  const PackDraft::Finished expected = fetch(at(-5, 200));
  bytes_sent = 0;
  rings.reset();
  builder.host = "another";
  const PackDraft::Finished remote = fetch(at(-5, 200));
  EXPECT_EQ(text_of(remote), text_of(expected));
  EXPECT_EQ(remote.outcome.part.gaps, expected.outcome.part.gaps);
  EXPECT_EQ(bytes_sent, total_size(remote.pack) - remote.outcome.part.pack.index_size);
  EXPECT_LT(bytes_sent, node.config.detector.module_bytes(at(0, 200)));
}

TEST_F(LocalRingsTest, SamplesThatLeaveTheRingMeanwhileComeFromTheHoldArea) {
  node.run_until(180);
  const PackDraft::Finished late = fetch(at(10, 200), [&] { node.run_until(5000); });
  EXPECT_GT(bytes_sent, 0);
  EXPECT_THAT(late.outcome.part.gaps, testing::IsEmpty());
  EXPECT_EQ(text_of(late), pack_over_tcp(at(10, 200)));
}

TEST_F(LocalRingsTest, WhatAWorkerMissesIsHandedBackIfTheNodeHasGoneMeanwhile) {
  node.run_until(180);
  before_worker = [&] { is_connected = false; };
  EXPECT_THAT(fetch(at(10, 200), [] { ADD_FAILURE(); }).outcome.try_elsewhere.ranges,
              testing::ElementsAre(LinkRange{LinkId{0}, LinkId{2}}));
}

TEST_F(LocalRingsTest, LeaveGapsToTheNode) {
  node.run_until(300);
  EXPECT_THAT(
      fetch(at(-5, 20)).outcome.part.gaps,
      testing::ElementsAre(gap(0, -5, 0, GapReason::overwritten), gap(1, -5, 0, GapReason::overwritten)));
}

TEST_F(LocalRingsTest, SamplesThatAreNotThereYetAreHandedBack) {
  node.run_until(300);
  EXPECT_THAT(fetch(at(200, 900)).outcome.part.deferred.ranges,
              testing::ElementsAre(LinkRange{LinkId{0}, LinkId{2}}));
}

TEST_F(LocalRingsTest, RingsThatAreLetGoMeanwhileCostOnlyASecondFetch) {
  node.run_until(180);
  const std::string pack = text_of(fetch(at(10, 200), [&] { rings.reset(); }));
  EXPECT_EQ(pack, pack_over_tcp(at(10, 200)));
}

}  // namespace
}  // namespace pluck
