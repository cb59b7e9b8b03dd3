#include <gmock/gmock.h>

#include "readout/fetch_server.h"
#include "unit/readout/readout_rig.h"

namespace pluck {
namespace {

using enum GapReason;

class FetchTest : public testing::Test, public ReadoutRig {};

TEST_F(FetchTest, BytesAndGapsComeLinkByLinkAndRangeByRange) {
  run_until(200);
  const Piece piece{{LinkId{2}, LinkId{4}}, {at(-20, -10), at(-10, 5), at(60, 190)}};
  EXPECT_EQ(fetch(piece), (Gaps{gap(2, -20, -10, link_gap), gap(2, -10, 0, link_gap),
                                gap(3, -20, -10, link_gap), gap(3, -10, 0, link_gap)}));
  EXPECT_EQ(metric("sent_bytes_total"), 2 * 135 * 6);
  EXPECT_EQ(metric("samples_link_gap_total"), 40);
}

TEST_F(FetchTest, SamplesThatAreMomentsAwayAreWaitedFor) {
  run_until(200);
  EXPECT_EQ(fetch(on_link(0, 190, 230)), complete);
  EXPECT_EQ(time, 230);
}

TEST_F(FetchTest, APieceThatIsFarAwayIsNotYetAndDelaysNoOther) {
  run_until(200);
  const auto reply = ask<Fetched>(Fetch{.request = 9, .pieces = {on_link(0, 0, 900), on_link(1, 0, 10)}});
  EXPECT_EQ(time, 200);
  EXPECT_EQ(reply.request, 9);
  EXPECT_FALSE(reply.pieces.at(0));
  EXPECT_EQ(reply.pieces.at(1).value().size, 60);
  EXPECT_TRUE(std::ranges::equal(replies.at(0).payload.view(), true_samples(config, LinkId{1}, at(0, 10))));
}

TEST_F(FetchTest, WaitingIsBoundedAndEndsWithTheConnection) {
  run_until(200);
  const Piece piece{{LinkId{0}, LinkId{1}}, std::vector(max_parked_ranges / 2, at(210, 211))};
  for (int i = 0; i < 3; ++i) {
    deliver(Fetch{.pieces = {piece}});
  }
  EXPECT_EQ(replies.size(), 1);
  disconnect();
  run_until(400);
  EXPECT_EQ(replies.size(), 1);
  EXPECT_EQ(fetch(on_link(0, 400, 410)), complete);
}

TEST_F(FetchTest, ASilentLinkIsWaitedForAndThenNamedAlone) {
  run_until(500);
  silent = {1};
  const Piece piece{{LinkId{0}, LinkId{2}}, {at(490, 510)}};
  EXPECT_EQ(fetch(piece), std::nullopt);
  run_until(2400);
  EXPECT_EQ(keep({}).links.at(0).answerable, t0 + 500);
  run_until(2510);
  const Kept kept = keep({});
  EXPECT_EQ(kept.modules.at(0).answerable, t0 + 2510);
  EXPECT_EQ(kept.modules.at(1).answerable, t0 + 2510);
  EXPECT_EQ(fetch({piece.links, {at(2000, 2010)}}), Gaps{gap(1, 2000, 2010, not_arrived)});
  EXPECT_EQ(fetch(on_link(1, 490, 510)), Gaps{gap(1, 500, 510, not_arrived)});
  EXPECT_EQ(fetch(on_link(1, 2500, 3000)), std::nullopt);
  EXPECT_THAT(ask<Report>(AskReport{}).alarms, testing::ElementsAre("no data for over 2 s from link 1"));

  silent = {};
  run_until(2700);
  EXPECT_EQ(fetch(on_link(1, 2000, 2700)), Gaps{gap(1, 2000, 2560, link_gap)});
  EXPECT_EQ(metric("stalled_links"), 0);
}

TEST_F(FetchTest, NeitherOverdueSamplesNorThoseFarAheadOfTheClockAreWaitedFor) {
  run_until(500);
  const Piece soon = on_link(0, 5000, 5010);
  EXPECT_EQ(fetch(soon), std::nullopt);
  EXPECT_TRUE(ask<Fetched>(Fetch{.pieces = {soon}, .overdue = at(5000, 5010)}).pieces.at(0).has_value());
  EXPECT_EQ(fetch(on_link(0, 20'000, 20'010)), Gaps{gap(0, 20'000, 20'010, not_arrived)});
  EXPECT_EQ(fetch({soon.links, {at(5000, 5010), at(20'000, 20'010)}}), std::nullopt);
}

TEST_F(FetchTest, ALinkThatLeavesSamplesOutIsReportedAsSkippingForAMoment) {
  run_until(500);
  EXPECT_TRUE(keep({}).links.empty());
  silent = {2};
  run_until(520);
  silent = {};
  run_until(600);
  const Kept kept = keep({});
  ASSERT_EQ(kept.links.size(), 1);
  EXPECT_EQ(kept.links[0].link, LinkId{2});
  EXPECT_EQ(kept.links[0].trouble, LinkTrouble::skipping);
  EXPECT_EQ(kept.links[0].lasted, 100ms);
  run_until(1000);
  EXPECT_TRUE(keep({}).links.empty());
}

TEST_F(FetchTest, ALinkProcessThatNeverStartsHasStalled) {
  silent = {0, 1, 2, 3};
  EXPECT_EQ(fetch(on_link(0, -10, 0)), std::nullopt);
  run_until(2010);
  EXPECT_EQ(fetch(on_link(0, -10, 2000)), Gaps{gap(0, -10, 2000, not_arrived)});
  EXPECT_FALSE(ask<Report>(AskReport{}).ready);
  silent = {};
  run_until(2020);
  EXPECT_TRUE(ask<Report>(AskReport{}).ready);
}

TEST_F(FetchTest, ANodeAnswersButIsNotReadyUntilItsMemoryIsWarm) {
  warm = false;
  run_until(100);
  EXPECT_EQ(fetch(on_link(0, 0, 50)), complete);
  EXPECT_FALSE(ask<Report>(AskReport{}).ready);
  warm = true;
  EXPECT_TRUE(ask<Report>(AskReport{}).ready);
}

TEST_F(FetchTest, ANodeThatWasPausedWithItsLinksLetsThemCatchUp) {
  run_until(500);
  keep({});
  time = 5000;
  EXPECT_EQ(keep({}).links.at(0).answerable, t0 + 500);
  restart();
  EXPECT_EQ(keep({}).links.at(0).answerable, t0 + 500);
  write(0, at(500, 5000));
  EXPECT_EQ(fetch(on_link(0, 4500, 5000)), complete);
}

TEST_F(FetchTest, AnIdleNodeSleeps) {
  run_until(3000);
  fetch(on_link(0, 2900, 3000), Epoch{1}, TriggerId{1});
  keep({}, 1);
  EXPECT_EQ(wake, never);
}

TEST_F(FetchTest, NonsenseIsRefused) {
  const auto accepts = [&](uint32_t first, uint32_t end, std::vector<SampleRange> ranges) {
    return deliver(Fetch{.pieces = {{{LinkId{first}, LinkId{end}}, std::move(ranges)}}});
  };
  const SampleIndex last{std::numeric_limits<int64_t>::max()};
  const auto most = static_cast<int64_t>(max_fetch_bytes / config.detector.sample_bytes() / 2);
  EXPECT_TRUE(accepts(0, 2, {at(-most, 0)}));
  EXPECT_FALSE(accepts(0, 2, {at(-most, 0), at(1, 2)}));
  EXPECT_FALSE(accepts(1, 1, {at(0, 1)}));
  EXPECT_FALSE(accepts(1, 3, {at(0, 1)}));
  EXPECT_FALSE(accepts(4, 5, {at(0, 1)}));
  EXPECT_FALSE(accepts(0, 1, {}));
  EXPECT_FALSE(accepts(0, 1, {at(1, 1)}));
  EXPECT_FALSE(accepts(0, 1, {{SampleIndex{-1}, SampleIndex{1}}}));
  EXPECT_FALSE(accepts(0, 1, {{last - 1, last}}));
  EXPECT_FALSE(deliver(Keep{.claims = {{ModuleId{2}, {at(0, 64)}}}}));
  EXPECT_FALSE(deliver(next_keep({{t0, last}})));
  EXPECT_FALSE(deliver(next_keep(std::vector(100'000, at(0, 64)))));
  EXPECT_FALSE(deliver(Kept{}));
}

TEST(StripedFetch, OnlyTheNodesOwnLinksAreServed) {
  Config config = small_detector();
  config.layout = LinkLayout::striped;
  config.nodes = sim_nodes({{Role::link, 2}, {Role::readout, 2}});
  ReadoutRig rig(config);
  RingWriter(rig.layout, rig.memory, 1)
      .write(t0, {}, true_samples(config, LinkId{2}, at(0, 10)), never_set(config.detector.time_of(t0)));
  EXPECT_EQ(rig.fetch(on_link(2, 0, 10)), complete);
  EXPECT_FALSE(rig.deliver(Fetch{.pieces = {on_link(1, 0, 10)}}));
  EXPECT_FALSE(rig.deliver(Fetch{.pieces = {{{LinkId{0}, LinkId{2}}, {at(0, 10)}}}}));
}

}  // namespace
}  // namespace pluck
