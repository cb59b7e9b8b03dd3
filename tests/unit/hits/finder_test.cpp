#include <gmock/gmock.h>

#include "client/status.h"
#include "unit/hits/finder_rig.h"

namespace pluck {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using enum UnsearchedReason;

/// A slice, the block after it, and the links' pace.
constexpr Duration usual_delay = 70ms;

Config with_fault(LinkFault::Kind kind, uint32_t link, Duration length, Duration every = {}) {
  Config config = detector_with_finders();
  config.simulation.faults = {{kind, LinkId{link}, 1s, length, every}};
  return config;
}

/// Sends what a test says, and keeps the answers.
struct Asker final : Machine {
  Asker(FinderRig& rig, uint32_t finder)
      : world(rig.network.start(rig.network.add_client())), peer(peer_of(rig.node(finder))) {
    world.run(*this);
    world.dial_once(peer);
    rig.loop.run_until([&] { return world.is_open(peer); });
  }
  bool on_message(Peer /*peer*/, const Message& message) override {
    dispatch<Report>(message, [&](Report answer) { report = std::move(answer); });
    return true;
  }
  Instant step() override { return never; }

  SimWorld& world;
  Peer peer;
  std::optional<Report> report;
};

double metric(FinderRig& rig, uint32_t finder, std::string_view name) {
  Asker asker(rig, finder);
  asker.world.send(asker.peer, AskReport{});
  rig.loop.run_until([&] { return asker.report.has_value(); });
  asker.world.crash();
  return find_metric(asker.report.value(), name).value();
}

TEST(Finding, GivesEveryPulseSoonWithStripedLinksAndAClockOffset) {
  Config config = detector_with_finders();
  config.layout = LinkLayout::striped;
  config.links.clock_offset = 37s;
  FinderRig rig(config);
  const RigFollower& all = rig.follow(rig.now());
  const RigFollower& some = rig.follow(std::nullopt, std::nullopt, {LinkId{1}, LinkId{3}});
  rig.loop.run_for(3s);
  rig.check();
  EXPECT_GT(some.hits.size(), 50);
  EXPECT_GT(all.hits.size(), some.hits.size() + 50);
  EXPECT_THAT(all.unsearched, IsEmpty());
  EXPECT_GT(all.last.watermark, rig.now() - usual_delay);
  EXPECT_GT(some.last.watermark, rig.now() - usual_delay);
  EXPECT_EQ(metric(rig, 0, "behind"), 0);
}

TEST(Finding, EmptySlicesMoveTheWatermarkAndAnEndEndsIt) {
  Config config = detector_with_finders();
  config.simulation.tracks_hz = 0;
  FinderRig rig(config);
  const DetectorTime end = rig.now() + 2s;
  const RigFollower& follower = rig.follow(end - 1s, end);
  ASSERT_TRUE(rig.loop.run_until([&] { return follower.last.is_last; }, 2s + usual_delay));
  EXPECT_EQ(follower.last.watermark, end);
  EXPECT_EQ(length_of(follower.searched.at(LinkId{3})), 1s);
  EXPECT_THAT(follower.hits, IsEmpty());
}

TEST(Finding, ASuccessorGivesTheSameSlicesAndGoesOnAsIfNothingHadHappened) {
  const auto hits_with = [](int kills) {
    FinderRig rig;
    const TimeRange times{rig.now(), rig.now() + 8s};
    RigFollower& early = rig.follow(times.begin, times.end);
    for (; kills > 0; --kills) {
      rig.loop.run_for(rig.loop.random().between(1ms, 400ms));
      rig.world(0).crash();
      rig.loop.run_for(rig.loop.random().spread(1ms, 1500ms));
      rig.start(0);
    }
    EXPECT_TRUE(rig.loop.run_until([&] { return early.last.is_last; }));
    const RigFollower& late = rig.follow(times.begin, times.end);
    EXPECT_TRUE(rig.loop.run_until([&] { return late.last.is_last; }));
    rig.check();
    EXPECT_EQ(late.slices, early.slices);
    EXPECT_THAT(early.unsearched, IsEmpty());
    std::ranges::sort(early.hits);
    return early.hits;
  };
  EXPECT_EQ(hits_with(10), hits_with(0));
}

TEST(Finding, ADeadFinderHoldsUpNoOtherAndItsSuccessorListsWhatTheRingsLost) {
  FinderRig rig;
  const RigFollower& follower = rig.follow(rig.now());
  rig.loop.run_for(1s);
  rig.world(1).crash();
  rig.loop.run_for(5s);
  EXPECT_EQ(follower.last.silent, (RangeSet<LinkId>{{{LinkId{2}, LinkId{4}}}}));
  EXPECT_GT(follower.last.watermark, rig.now() - usual_delay);
  rig.start(1);
  rig.loop.run_for(1s);
  rig.check();
  EXPECT_TRUE(follower.last.silent.empty());
  EXPECT_GT(follower.last.watermark, rig.now() - usual_delay);
  EXPECT_NEAR(seconds(follower.lack(3, finder_behind)), 4, 0.1);
  EXPECT_EQ(follower.lack(0, finder_behind), 0s);
  EXPECT_EQ(metric(rig, 1, "behind"), 1);
  EXPECT_NEAR(metric(rig, 1, "unsearched_link_seconds_total"), 8, 0.2);
}

TEST(Finding, AFollowerIsToldOfTheTimeBetweenTwoSeriesAndOfAFinderThatStaysSilent) {
  FinderRig rig;
  const RigFollower& follower = rig.follow(rig.now(), rig.now() + 6s);
  rig.loop.run_for(1s);
  rig.world(0).crash();
  rig.world(1).crash();
  std::ranges::fill(rig.hosts[0].slices, std::byte{});
  rig.loop.run_for(2s);
  EXPECT_FALSE(follower.last.is_last || follower.collector->reaches_nobody());
  rig.start(0);
  ASSERT_TRUE(rig.loop.run_until([&] { return follower.last.is_last; }));
  rig.check();
  EXPECT_NEAR(seconds(follower.lack(0, missed)), 2, 0.1);
  EXPECT_NEAR(seconds(follower.lack(2, finder_silent)), 5, 0.1);
}

TEST(Finding, AFinderThatWasCutOffWhenAFollowerBeganOwesItThatTime) {
  FinderRig rig;
  rig.network.cut(rig.node(1).id, NodeId{rig.network.size()});
  const DetectorTime begin = rig.now();
  const RigFollower& follower = rig.follow(std::nullopt);
  rig.loop.run_for(3s);
  EXPECT_TRUE(follower.last.silent.contains(LinkId{2}));
  rig.network.heal();
  rig.loop.run_for(12s);
  rig.check();
  EXPECT_TRUE(follower.searched.at(LinkId{2}).contains(begin));
}

TEST(Finding, AVeryShortBufferIsSearchedWhole) {
  Config config = detector_with_finders();
  config.detector.sample_period = 4us;
  config.buffer = 10ms;
  FinderRig rig(config);
  const RigFollower& follower = rig.follow(rig.now());
  rig.hosts[0].is_writing = false;
  rig.loop.run_for(8ms);
  rig.world(0).pause();
  rig.hosts[0].is_writing = true;
  rig.loop.run_for(200ms);
  rig.world(0).resume();
  rig.loop.run_for(100ms);
  EXPECT_GT(follower.last.watermark, rig.now() - usual_delay);
  EXPECT_EQ(follower.lack(0, not_arrived) + follower.lack(0, finder_behind), 0s);
}

TEST(Finding, AStalledLinkDelaysTheOthersOnceAndCostsThemNothing) {
  FinderRig rig(with_fault(LinkFault::Kind::stall, 1, 4s));
  const RigFollower& follower = rig.follow(rig.now());
  rig.loop.run_for(2s);
  EXPECT_GT(follower.last.watermark, rig.now() - usual_delay);
  rig.loop.run_for(4s);
  rig.check();
  EXPECT_NEAR(seconds(follower.lack(1, not_arrived) + follower.lack(1, link_gap)), 4, 0.01);
  EXPECT_GT(follower.lack(1, not_arrived), 3900ms);
  EXPECT_EQ(follower.searched.at(LinkId{0}).ranges.size(), 1);
  EXPECT_GT(follower.searched.at(LinkId{1}).ranges.back().end, rig.now() - usual_delay);
}

TEST(Finding, DroppedFramesAreLinkGaps) {
  FinderRig rig(with_fault(LinkFault::Kind::drop, 2, 64ms, 640ms));
  const RigFollower& follower = rig.follow(rig.now());
  rig.loop.run_for(3800ms);
  rig.check();
  const Ring ring(rig.hosts[1].layout, rig.hosts[1].rings, 0);
  EXPECT_GE(follower.lack(2, link_gap), 5 * 64ms);
  EXPECT_EQ(follower.lack(2, link_gap) / 100us, ring.health()[LinkCount::samples_lost].value());
}

TEST(Finding, ALinkThatIsHeldUpForLessThanThePatienceLosesNothing) {
  const Config config = detector_with_finders();
  LinkFront front(config, 3);
  const auto reach = [&](Duration now, std::array<int64_t, 3> written) {
    const std::array samples{SampleIndex{written[0]}, SampleIndex{written[1]}, SampleIndex{written[2]}};
    return front.look(samples, Instant{now}, DetectorTime{1h}).value().end.value;
  };
  EXPECT_EQ(reach(0ms, {9000, 10'000, 90'000}), 9000);
  EXPECT_EQ(reach(100ms, {9000, 14'000, 90'001}), 9000);
  EXPECT_EQ(reach(200ms, {9001, 14'002, 90'002}), 14'002);
}

TEST(Finding, LinksThatWerePausedWithTheirFinderLoseNothing) {
  FinderRig rig;
  const RigFollower& follower = rig.follow(rig.now());
  rig.hosts[0].is_writing = false;
  rig.loop.run_for(50ms);
  rig.world(0).pause();
  rig.loop.run_for(1500ms);
  rig.world(0).resume();
  rig.loop.run_for(50ms);
  rig.hosts[0].is_writing = true;
  rig.loop.run_for(1s);
  rig.check();
  EXPECT_THAT(follower.unsearched, IsEmpty());
}

TEST(Finding, TheWatermarkGoesOnWhenAllLinksHaveStalledAlsoAfterARestart) {
  FinderRig rig;
  const RigFollower& follower = rig.follow(rig.now());
  rig.hosts[0].is_writing = false;
  rig.loop.run_for(4s);
  const DetectorTime watermark = follower.last.watermark;
  EXPECT_GT(watermark, rig.now() - 500ms - usual_delay);
  rig.world(0).crash();
  rig.start(0);
  EXPECT_FALSE(rig.loop.run_until([&] { return follower.last.watermark < watermark; }, 1s));
  rig.hosts[0].is_writing = true;
  rig.loop.run_for(1s);
  rig.check();
  EXPECT_GT(follower.searched.at(LinkId{0}).ranges.back().end, rig.now() - usual_delay);
}

TEST(Finding, StalledLinksThatComeIntoViewAreNoClockThatWentBack) {
  FinderRig rig;
  const RigFollower& follower = rig.follow(rig.now());
  rig.loop.run_for(500ms);
  rig.hosts[0].is_writing = false;
  rig.excluded.add({LinkId{0}, LinkId{2}});
  rig.loop.run_for(3s);
  const DetectorTime watermark = follower.last.watermark;
  rig.excluded = {};
  EXPECT_FALSE(rig.loop.run_until([&] { return follower.last.watermark < watermark; }, 2s));
  EXPECT_EQ(follower.lack(0, repeated_time), 0s);
  EXPECT_GT(follower.last.watermark, rig.now() - 500ms - usual_delay);
}

TEST(Finding, FollowsAClockThatLeapsAheadAndReturns) {
  FinderRig rig;
  const RigFollower& follower = rig.follow(rig.now());
  rig.loop.run_for(1s);
  rig.set_clock_error(0, 24h);
  rig.loop.run_for(1s);
  const RangeSet<DetectorTime>& searched = follower.searched.at(LinkId{0});
  EXPECT_TRUE(searched.contains(rig.now() + 24h - 950ms) && searched.contains(rig.now() - 1010ms));
  EXPECT_NEAR(seconds(follower.lack(0, link_gap)), seconds(24h), 0.1);
  rig.set_clock_error(0, 0s);
  rig.loop.run_for(1s);
  rig.check();
  EXPECT_TRUE(searched.contains(rig.now() - 900ms) && searched.contains(rig.now() - usual_delay));
}

TEST(Finding, SearchesNoTimestampTwiceWhenAClockGoesBack) {
  FinderRig rig;
  const RigFollower& follower = rig.follow(rig.now());
  rig.loop.run_for(6s);
  rig.set_clock_error(0, -5s);
  // As a readout node does once no trigger needs those times, but without noting them as spent.
  SharedWord& mark = rig.hosts[0].layout.reuse_mark.in(rig.hosts[0].rings).front();
  mark = rig.config.detector.sample_from(rig.now() - 5s).value;
  rig.loop.run_for(100ms);
  mark = 0;
  rig.loop.run_for(6s);
  rig.check();
  EXPECT_NEAR(seconds(follower.lack(0, repeated_time)), 5, 0.15);
  EXPECT_GT(follower.searched.at(LinkId{0}).ranges.back().end, rig.now() - 5s - usual_delay);
}

TEST(Finding, AnExcludedLinkIsNeitherSearchedNorWaitedFor) {
  FinderRig rig(with_fault(LinkFault::Kind::stall, 1, 1h));
  rig.excluded.add({LinkId{1}, LinkId{3}});
  rig.loop.run_for(100ms);
  const RigFollower& follower = rig.follow(rig.now());
  rig.loop.run_for(200ms);
  EXPECT_FALSE(rig.loop.run_until([&] { return follower.last.watermark < rig.now() - usual_delay; }, 2s));
  EXPECT_GT(follower.lack(2, excluded), 2s);
  EXPECT_TRUE(
      std::ranges::none_of(follower.hits, [&](FoundHit hit) { return rig.excluded.contains(hit.link); }));
}

TEST(Finding, ASlowFollowerCostsNobodyAnythingAndIsToldWhatItMissed) {
  Limit::shrink = [](const Limit& /*limit*/) { return size_t{100}; };
  FinderRig rig;
  const RigFollower& quick = rig.follow(rig.now());
  RigFollower& slow = rig.follow(rig.now());
  RigFollower& frozen = rig.follow(rig.now());
  rig.loop.run_for(1s);
  slow.takes = false;
  frozen.world.pause();
  EXPECT_FALSE(rig.loop.run_until([&] { return quick.last.watermark < rig.now() - usual_delay; }, 170s));
  slow.takes = true;
  frozen.world.resume();
  rig.loop.run_for(2s);
  Limit::shrink = nullptr;
  rig.check();
  EXPECT_THAT(quick.unsearched, IsEmpty());
  for (const RigFollower* follower : {&slow, &frozen}) {
    EXPECT_NEAR(seconds(follower->lack(0, missed)), 170 - 6000 * 0.0256, 1);
    EXPECT_GT(follower->last.watermark, rig.now() - usual_delay);
  }
}

TEST(Finding, APeerThatAsksTwiceAtOnceIsClosed) {
  FinderRig rig;
  rig.hosts[0].is_writing = false;
  Asker asker(rig, 0);
  rig.loop.run_for(50ms);
  asker.world.send(asker.peer, AskSlices{});
  asker.world.send(asker.peer, AskSlices{});
  EXPECT_TRUE(rig.loop.run_until([&] { return !asker.world.is_open(asker.peer); }, 1s));
}

TEST(Finding, WhatCannotWorkIsSaidPlainly) {
  Config config = detector_with_finders();
  config.format = 5;
  FinderRig rig(config);
  const RigFollower& early = rig.follow(std::nullopt);
  rig.loop.run_for(100ms);
  EXPECT_THAT(early.collector->error().value().message, HasSubstr("speaks format 5, which has no hits"));
  rig.world(0).crash();
  rig.world(1).crash();
  const RigFollower& late = rig.follow(std::nullopt);
  EXPECT_TRUE(rig.loop.run_until([&] { return late.collector->reaches_nobody(); }, 2s));

  const auto refusal = [&](HitRequest request) {
    return HitCollector::start(late.world, config, std::move(request)).error().message;
  };
  const RangeSet<LinkId> links{{{LinkId{0}, LinkId{1}}}};
  EXPECT_THAT(refusal({}), HasSubstr("at least one link"));
  EXPECT_THAT(refusal({{{{LinkId{3}, LinkId{5}}}}}), HasSubstr("there is no link 4"));
  EXPECT_THAT(refusal({links, rig.now(), rig.now()}), HasSubstr("after the beginning"));
  EXPECT_THAT(refusal({links, detector_time(-1)}), HasSubstr("1970"));
  config.hits = {};
  EXPECT_THAT(refusal({links}), HasSubstr("no finders run"));
}

class RandomFinding : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFinding, KeepsItsPromisesAndRecovers) {
  SimRandom random(GetParam());
  Config config = detector_with_finders();
  config.layout = random.one_of({LinkLayout::by_module, LinkLayout::striped});
  for (int faults = 0; faults < 3; ++faults) {
    const auto kind =
        random.one_of({LinkFault::Kind::drop, LinkFault::Kind::stall, LinkFault::Kind::clock_jump});
    const Duration jump = kind == LinkFault::Kind::clock_jump ? random.between(-10s, 10s) : 0s;
    config.simulation.faults.push_back(
        {kind, LinkId(random.below(4)), random.between(0s, 10s), random.spread(1ms, 4s), {}, jump});
  }
  FinderRig rig(config, GetParam());
  rig.network.conditions.loss = random.one_of({0.0, 0.05});
  const DetectorTime begin = rig.now();
  rig.follow(begin);
  while (rig.loop.elapsed() < 15s) {
    const uint32_t host = random.below(2);
    const Duration length = random.spread(10ms, 4s);
    const uint64_t fault = random.below(6);
    if (fault == 0) {
      rig.world(host).crash();
    } else if (fault == 1) {
      rig.world(host).pause();
    } else if (fault == 2) {
      rig.network.isolate(rig.node(host).id);
    } else if (fault == 3) {
      rig.hosts[host].is_writing = false;
    } else if (fault == 4) {
      rig.set_clock_error(host, random.one_of({1, -1}) * random.spread(10ms, 1h));
    } else {
      rig.follow(begin);
    }
    rig.loop.run_for(length);
    rig.world(host).alive() ? rig.world(host).resume() : rig.start(host);
    rig.network.heal();
    rig.hosts[host].is_writing = true;
    rig.set_clock_error(host, 0s);
    rig.loop.run_for(random.spread(1ms, 1s));
  }
  rig.network.conditions.loss = 0;
  rig.loop.run_for(20s);
  rig.check();
  for (const RigFollower& follower : rig.followers) {
    EXPECT_TRUE(follower.last.silent.empty());
    EXPECT_GT(follower.last.watermark, rig.now() - 500ms - usual_delay);
    for (LinkId link; link.value < 4; ++link) {
      const DetectorTime recent = rig.now() - 1s;
      FinderRig::Host& host = rig.hosts[config.readout_of(link)];
      const Ring ring(host.layout, host.rings,
                      std::ranges::find(host.layout.links, link) - host.layout.links.begin());
      EXPECT_TRUE(!ring.has(config.detector.sample_from(recent)) ||
                  follower.searched.at(link).contains(recent));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFinding, testing::Range<uint64_t>(1, 61));

}  // namespace
}  // namespace pluck
