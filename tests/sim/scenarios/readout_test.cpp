// Samples cannot be taken again: claims, links and readout nodes.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

auto gap_of(uint32_t link, GapReason reason) {
  return AllOf(Field(&Gap::link, LinkId{link}), Field(&Gap::reason, reason));
}

TEST_P(Scenario, AnImpossibleClockReadingIsIgnored) {
  Trial& trial = begin();
  const auto tap = trial.cluster.network.tap;
  trial.cluster.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    tap(from, to, messages);
    dispatch<Kept>(Message(messages.front()), [&](Kept kept) {
      kept.clock = DetectorTime::min();
      messages.push_back({Kept::kind, encode(kept, newest_version)});
    });
  };
  trial.run_for(1s);
  EXPECT_EQ(answered(trial.submit(decision())).complete, true);
  trial.cluster.network.tap = tap;
}

TEST_P(Scenario, AcceptedTriggersOutlastAStallOfAnyRoleForLongerThanTheBuffer) {
  Trial& trial = begin();
  for (const Role role : {Role::builder, Role::storage, Role::trigger}) {
    const Attempt& early = accepted(trial.submit(decision(AllModules{}, 2s, 1s)));
    knock_out_all(role, 4 * trial.config.buffer);
    trial.run_for(4 * trial.config.buffer + 2s);
    EXPECT_THAT(gaps_of(early), IsEmpty()) << name_of(role);
  }
}

TEST_P(Scenario, AcceptanceIsAnnouncedOnlyOnceTheClaimIsInPlace) {
  Trial& trial = begin();
  const Attempt& early = trial.submit(decision(AllModules{}, 500ms));
  trial.loop.run_until([&] { return early.trigger.has_value(); });
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.power_off(node.host, 3 * trial.config.buffer);
  }
  EXPECT_THAT(gaps_of(early), IsEmpty());
}

TEST_P(Scenario, AClockThatLeapsAndReturnsInAStallCostsNoClaimedSample) {
  Trial& trial = begin();
  for (int leap = 0; leap < 6; ++leap) {
    knock_out_all(Role::builder, 2s);
    const Attempt& stalled = accepted(trial.submit(decision(AllModules{}, 0s, trial.config.buffer / 4)));
    trial.run_for(20ms);
    // Each leap leads to another part of the ring.
    const Duration offset = (1h + leap * trial.config.ring_length() / 6) * (GetParam() % 2 == 0 ? 1 : -1);
    trial.faults.jump_clock(trial.node(Role::readout, 0).host, offset, 500ms);
    EXPECT_THAT(gaps_of(stalled), IsEmpty()) << seconds(offset);
    trial.run_for(2 * trial.config.ring_length());
  }
}

TEST_P(Scenario, ClaimsAndHeldSamplesOutliveTheReadoutProcess) {
  Trial& trial = begin();
  const Attempt& early = accepted(trial.submit(decision(AllModules{}, 2s, 1s)));
  knock_out_all(Role::trigger, 8s);
  for (int restarts = 0; restarts < 15; ++restarts) {
    trial.faults.crash(trial.node(Role::readout, 0), 50ms);
    trial.run_for(500ms);
  }
  EXPECT_THAT(gaps_of(early), IsEmpty());
}

TEST_P(Scenario, InAStallAReadoutProcessMayBeAwayForHalfTheBufferAtAnyMoment) {
  Trial& trial = begin();
  const Duration buffer = trial.config.buffer;
  for (Duration away_at = 0s; away_at < 2 * buffer; away_at += buffer / 8) {
    knock_out_all(Role::builder, 3 * buffer);
    const Attempt& attempt = accepted(trial.submit(decision()));
    trial.run_for(away_at);
    trial.faults.crash(trial.node(Role::readout, 0), buffer / 2);
    EXPECT_THAT(gaps_of(attempt), IsEmpty()) << seconds(away_at);
    trial.run_for(2 * buffer);
  }
}

TEST_P(Scenario, ADeposedLeaderCannotDropItsSuccessorsClaims) {
  Trial& trial = begin();
  const NodeId deposed = trial.leader().id;
  trial.faults.cut_from_etcd(deposed, 1h);
  trial.run_for(2s);
  const Attempt& early = accepted(trial.submit(decision(AllModules{}, 1s)));
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    if (node.id != deposed) {
      trial.faults.crash(node, 3 * trial.config.buffer);
    }
  }
  // It does not hear of the trigger, and on a new connection it sends its own claims again.
  trial.faults.pause(trial.senders[0].place(), 3 * trial.config.buffer);
  trial.faults.crash(trial.node(Role::readout, 0), 10ms);
  EXPECT_THAT(gaps_of(early), IsEmpty());
}

TEST_P(Scenario, ARestartedReadoutNodeLosesNothing) {
  Trial& trial = begin();
  trial.faults.crash(trial.node(Role::readout, 0), trial.config.buffer / 2);
  EXPECT_THAT(gaps_of(trial.submit(decision())), IsEmpty());
}

TEST_P(Scenario, ALeaderThatWasCutOffStillWaitsForTheClaim) {
  Trial& trial = begin();
  const NodeId leader = trial.leader().id;
  trial.faults.stop_etcd(2s);
  trial.faults.isolate(leader, 2s);
  trial.run_for(2s);
  // This connection is the last to come back.
  trial.faults.cut(leader, trial.node(Role::readout, 0).id, 1500ms);
  const Attempt& early = trial.submit(decision(module(0), 3s));
  trial.loop.run_until([&] { return early.trigger.has_value(); });
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.power_off(node.host, 4 * trial.config.buffer);
  }
  EXPECT_THAT(gaps_of(early), IsEmpty());
}

TEST_P(Scenario, SlowAnswersAreNotTakenForAClockThatIsBehind) {
  Trial& trial = begin();
  for (const Node& node : trial.config.nodes_of(Role::readout)) {
    trial.faults.delay(node.id, 700ms, 4s);
  }
  trial.run_for(3s);
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, max_lead))).complete, true);
}

TEST_P(Scenario, ALeaderThatWasFrozenDoesNotBlameTheReadoutNodes) {
  Trial& trial = begin(small_config({.builders = 1}));
  const Attempt& early = accepted(trial.submit(decision(module(0), 1s)));
  const NodeId leader = trial.leader().id;
  const Node& readout = trial.node(Role::readout, 0);
  trial.faults.stop_etcd(5s);
  // Two brief outages: one as the leader freezes, and one as it wakes.
  trial.faults.crash(readout, 400ms);
  trial.run_for(250ms);
  trial.faults.pause(leader, 4s);
  trial.run_for(3900ms);
  trial.faults.crash(readout, 400ms);
  EXPECT_THAT(gaps_of(early), IsEmpty());
}

TEST_P(Scenario, ALeaderThatWasCutOffDoesNotBlameTheReadoutNodes) {
  Trial& trial = begin(small_config({.builders = 1}));
  const Attempt& early = accepted(trial.submit(decision(AllModules{}, 1s)));
  trial.faults.stop_etcd(6s);
  for (const NodeId node : {trial.leader().id, trial.node(Role::builder, 0).id}) {
    trial.faults.isolate(node, 6s);
    trial.loop.after(6001ms, [&trial, node] { trial.faults.cut(node, trial.node(Role::readout, 0).id, 1s); });
  }
  EXPECT_THAT(gaps_of(early), IsEmpty());
}

TEST_P(Scenario, ADeadReadoutHostDelaysOnlyItsOwnTriggersAndIsListed) {
  Trial& trial = begin();
  trial.faults.power_off(trial.node(Role::readout, 0).host, 1h);
  trial.run_for(100ms);
  const Attempt& touching = trial.submit(decision(module(0)));
  trial.run_for(10ms);
  EXPECT_EQ(answered(trial.submit(decision(module(3))), 100ms).complete, true);
  EXPECT_THAT(gaps_of(touching), ElementsAre(gap_of(0, GapReason::readout_unreachable),
                                             gap_of(1, GapReason::readout_unreachable)));
  trial.run_for(2s);
  EXPECT_EQ(answered(trial.submit(decision(module(0))), 100ms).complete, false);
}

TEST_P(Scenario, AWindowThatStraddlesTheOldestSampleKeepsThePartThatExists) {
  Trial& trial = begin();
  trial.run_for(2s);
  const Attempt& late = trial.submit(decision(module(0), -1500ms, 1500ms));
  const std::vector<Gap> gaps = gaps_of(late);
  EXPECT_THAT(gaps, ElementsAre(gap_of(0, GapReason::overwritten), gap_of(1, GapReason::overwritten)));
}

TEST_P(Scenario, ASilentLinkIsNamedAloneAndItsRecordClosesInTime) {
  Config config = small_config();
  config.simulation.faults = {{.kind = LinkFault::Kind::stall, .link = LinkId{3}, .start = 3s, .length = 5s}};
  Trial& trial = begin(config);
  const Attempt& attempt = answered(trial.submit(decision(AllModules{}, 1s, 1s)), 1500ms + config.link_wait);
  EXPECT_THAT(gaps_of(attempt), ElementsAre(gap_of(3, GapReason::not_arrived)));
}

TEST_P(Scenario, ALinkProcessThatIsFrozenBrieflyCostsNoSample) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::link, 0).id, trial.config.link_wait / 2);
  EXPECT_THAT(gaps_of(trial.submit(decision(AllModules{}, 200ms, 400ms))), IsEmpty());
}

TEST_P(Scenario, DroppedFramesAreListedExactly) {
  Config config = small_config();
  // The links start on a frame's edge, and a frame lasts 6.4 ms.
  config.simulation.faults = {{.link = LinkId{2}, .start = 3200ms, .length = 64ms}};
  Trial& trial = begin(config);
  const SampleIndex first = config.detector.sample_from(trial.loop.clock() - trial.loop.elapsed() + 3200ms);
  EXPECT_THAT(gaps_of(trial.submit(decision(AllModules{}, 1s, 1s))),
              ElementsAre(Gap{LinkId{2}, {first, first + 640}, GapReason::link_gap}));
}

TEST_P(Scenario, GarbledRepliesAreNeverTakenForSamples) {
  Trial& trial = begin();
  trial.faults.garble_replies(0.2, 3s);
  const Workload workload(trial, {});
  trial.run_for(3s);
  trial.await("some records", [&] { return trial.ledger.state().counts.saved > 20; });
  EXPECT_EQ(trial.ledger.state().counts.incomplete, 0);
}

TEST_P(Scenario, AHotModuleMakesOnlyItsOwnTriggersBusy) {
  Trial& trial = begin();
  accepted(trial.submit(decision(module(0), 5s, 1500ms)));
  EXPECT_EQ(answered(trial.submit(decision(module(0), 8s, 1500ms))).refusal, RefusalReason::busy);
  EXPECT_EQ(answered(trial.submit(decision(module(1), 0s, 1500ms))).complete, true);
}

}  // namespace
}  // namespace pluck::sim
