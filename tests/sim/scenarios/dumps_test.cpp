// Dumps under each fault that they must survive. The random seeds mix those.
#include "log/dumps.h"

#include "core/limit.h"
#include "format/dump_messages.h"
#include "log/reserve.h"
#include "log/volumes.h"
#include "sim/archiving.h"
#include "sim/handover_command.h"
#include "sim/lost_disks.h"
#include "sim/scenarios/scenario.h"
#include "sim/tight_room.h"

namespace pluck::sim {
namespace {

using testing::Each;
using testing::Field;
using testing::IsEmpty;
using testing::Not;

/// Twice the buffer and the hold.
constexpr Duration very_long = 8s;

class Dumps : public Scenario {
 protected:
  Decision dump(Duration after = very_long, Selector selector = AllModules{}) {
    Decision made = decision(std::move(selector), 0s, 1500ms);
    made.after = after;
    made.dump = true;
    return made;
  }
  /// No storage node can give another a copy.
  static void hold_up_the_drain(Trial& trial) {
    for (const Node& from : trial.config.nodes_of(Role::storage)) {
      for (const Node& to : trial.config.nodes_of(Role::storage)) {
        if (from.id != to.id) {
          trial.faults.cut(from.id, to.id, 1h);
        }
      }
    }
  }
  const Attempt& draining(Trial& trial, Decision decision) {
    hold_up_the_drain(trial);
    const Attempt& attempt = accepted(trial.submit(std::move(decision)));
    trial.await("the first copy",
                [&] { return trial.ledger.find(*attempt.trigger)->written_at.has_value(); });
    trial.run_for(1s);
    EXPECT_TRUE(attempt.is_open());
    return attempt;
  }
  static std::set<std::string> hosts_of(const Trial& trial) {
    std::set<std::string> hosts;
    std::ranges::transform(trial.config.nodes, std::inserter(hosts, hosts.end()), &Node::host);
    return hosts;
  }
  static void jump_all_clocks(Trial& trial, Duration offset, Duration length) {
    for (const std::string& host : hosts_of(trial)) {
      trial.faults.jump_clock(host, offset, length);
    }
  }
  static void cut_all_power(Trial& trial) {
    for (const std::string& host : hosts_of(trial)) {
      trial.faults.power_off(host, 1s);
    }
    trial.faults.replace_etcd(1s);
  }
  std::vector<Gap> gaps_once_healed(Trial& trial, const Attempt& attempt) {
    trial.faults.heal();
    return gaps_of(answered(attempt, 90s));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Dumps, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(Dumps, OutlastATakeoverAHandoverAndAStallOfAllTriggerNodes) {
  Trial& trial = begin();
  const Workload workload(trial, {});
  const Attempt& attempt = accepted(trial.submit(dump(2 * very_long)));
  trial.faults.crash(trial.leader(), 1s);
  trial.run_for(4s);
  HandoverCommand handover(trial.cluster.network, trial.config);
  handover.start(std::nullopt);
  trial.run_for(1s);
  const Attempt& retry = accepted(trial.submit(attempt.decision, 1));
  knock_out_all(Role::trigger, very_long);
  trial.run_for(1s);
  trial.faults.crash(trial.node(Role::readout, 0), 300ms);
  EXPECT_THAT(gaps_of(answered(attempt, 60s)), IsEmpty());
  EXPECT_EQ(answered(retry).trigger, attempt.trigger);
  lose_trigger_nodes_and_etcd();
  EXPECT_EQ(answered(trial.submit(attempt.decision)).trigger, attempt.trigger);
}

TEST_P(Dumps, KeepTheirHoldWhenALeaderOfAnEarlierEraWakesUp) {
  Config config = small_config();
  config.hold = 10s;
  Trial& trial = begin(config);
  trial.faults.pause(trial.leader().id, 25s);
  trial.faults.replace_etcd(10ms);
  trial.run_for(19s);
  const Attempt& attempt = accepted(trial.submit(dump()));
  knock_out_all(Role::storage, 7s);
  EXPECT_THAT(gaps_of(answered(attempt, 60s)), IsEmpty());
}

TEST_P(Dumps, KeepWhatIsWrittenWhenOneJoinsAfterMoreErasThanAPageLists) {
  Trial& trial = begin();
  const Attempt& first = draining(trial, dump(1s));
  const RunNumber run = trial.ledger.state().run;
  for (size_t era = 0; era < max_eras; ++era) {
    const EraId before = trial.ledger.state().lineage.eras.back().id;
    trial.faults.replace_etcd(10ms);
    trial.await("a new era", [&] { return trial.ledger.state().lineage.eras.back().id != before; });
  }
  ASSERT_EQ(trial.ledger.state().run, run);
  Decision second = dump(1s);
  second.before = second.t - first.decision.t;
  accepted(trial.submit(second));
  EXPECT_THAT(gaps_once_healed(trial, first), IsEmpty());
}

TEST_P(Dumps, BlameNoLinkForWhatAPowerCutTook) {
  Trial& trial = begin();
  const Attempt& attempt = accepted(trial.submit(dump()));
  trial.run_for(3s);
  const SampleIndex last = trial.config.detector.sample_from(trial.loop.clock());
  cut_all_power(trial);
  std::vector<Gap> gaps = gaps_of(answered(attempt, 60s));
  std::erase_if(gaps, [&](const Gap& gap) { return !gap.range.contains(last); });
  EXPECT_EQ(gaps.size(), trial.config.detector.links());
  EXPECT_THAT(gaps, Each(Field(&Gap::reason, GapReason::overwritten)));
}

TEST_P(Dumps, ARetryAtOnceAfterATakeoverFindsTheSavedOne) {
  Trial& trial = begin();
  const Attempt& attempt = answered(trial.submit(dump(1ms)));
  trial.faults.crash(trial.leader(), 5s);
  EXPECT_EQ(answered(trial.submit(attempt.decision)).trigger, attempt.trigger);
  Decision ordinary = attempt.decision;
  ordinary.dump = false;
  EXPECT_EQ(answered(trial.submit(ordinary)).refusal, RefusalReason::conflict);
}

TEST_P(Dumps, AreAcceptedOnlyOnceEveryHostHasTheOrder) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::readout, 1).id, 600ms);
  const Attempt& attempt = trial.submit(dump(1s));
  trial.run_for(500ms);
  EXPECT_FALSE(attempt.trigger);
  EXPECT_THAT(gaps_of(accepted(attempt)), IsEmpty());
}

TEST_P(Dumps, AreNotAcceptedWhileAHostThatIsGivenUpLacksTheOrder) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::readout, 1).id, 3 * trial.config.buffer);
  trial.run_for(2 * trial.config.buffer);
  const Attempt& attempt = trial.submit(dump());
  trial.run_for(trial.config.buffer - 10ms);
  EXPECT_FALSE(attempt.trigger);
  EXPECT_TRUE(accepted(attempt).is_open());
}

TEST_P(Dumps, AreNotAcceptedAfterTheirWindowWhileAHostLacksTheOrder) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::readout, 0).id, 1h);
  trial.run_for(2 * trial.config.buffer);
  hold_up_the_drain(trial);
  const Attempt& attempt = trial.submit(dump(1s));
  trial.run_for(5s);
  EXPECT_FALSE(attempt.trigger);
  carry_out(SetExcluded{{LinkId{0}, trial.config.links_of_readout(0).back() + 1}, true});
  EXPECT_TRUE(accepted(attempt).is_open());
}

TEST_P(Dumps, KeepTheirHitsWithoutRepeatingThem) {
  Trial& trial = begin(with_archive(small_config()));
  const Hit hit{LinkId{0}, trial.loop.clock(), 1'000'000};
  const Attempt& attempt = draining(trial, dump(1s, ActiveModules{std::vector(500, hit)}));
  const OpenDump open = trial.ledger.state().dumps.open.at(0);
  EXPECT_LT(encode(open, newest_version).size(), 500);
  trial.await("its page to be freed", [&] { return trial.ledger.state().first_page > open.accepted_in; });
  lose_trigger_nodes_and_etcd();
  const Attempt& retry = trial.submit(attempt.decision, 1);
  trial.await("the retry's acceptance", [&] { return retry.trigger.has_value(); });
  EXPECT_TRUE(retry.is_open());
  // The ledger compares the record's decision with the accepted one.
  EXPECT_THAT(gaps_once_healed(trial, attempt), IsEmpty());
}

struct DumpsWithSmallManifests : Dumps {
  static void SetUpTestSuite() {
    Limit::shrink = [](const Limit& limit) {
      return limit.name == "entries of a manifest" ? limit.least : limit.usual;
    };
  }
  static void TearDownTestSuite() { Limit::shrink = nullptr; }
};
INSTANTIATE_TEST_SUITE_P(Seeds, DumpsWithSmallManifests, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(DumpsWithSmallManifests, MayListAPacksGapsBeforeThePack) {
  Trial& trial = begin();
  const Attempt& attempt = accepted(trial.submit(dump(3s)));
  for (int outage = 0; outage < 10; ++outage) {
    trial.faults.crash(trial.node(Role::link, 0), 20ms);
    trial.run_for(70ms);
  }
  EXPECT_THAT(gaps_of(answered(attempt, 60s)), Not(IsEmpty()));
}

TEST_P(Dumps, AreNotAcceptedByTheNextLeaderWhileAHostLacksTheOrder) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::readout, 0).id, 1h);
  hold_up_the_drain(trial);
  const Attempt& attempt = trial.submit(dump(1s));
  trial.await("the first copy", [&] {
    const std::vector<OpenDump>& open = trial.ledger.state().dumps.open;
    return !open.empty() && open.front().written_at;
  });
  trial.faults.crash(trial.leader(), 1s);
  trial.run_for(3 * trial.config.buffer);
  EXPECT_FALSE(attempt.trigger);
}

TEST_P(Dumps, KeepTheirHitsInAPageThatANewLeaderNeedsForNothingElse) {
  Trial& trial = begin();
  const Hit hit{LinkId{0}, trial.loop.clock(), 1'000'000};
  const Attempt& attempt = draining(trial, dump(1s, ActiveModules{std::vector(500, hit)}));
  trial.run_for(very_long);
  lose_trigger_nodes_and_etcd();
  EXPECT_THAT(gaps_once_healed(trial, attempt), IsEmpty());
}

TEST_P(Dumps, ReachAHostThroughABuilder) {
  Trial& trial = begin();
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.cut(node.id, trial.node(Role::readout, 0).id, 1h);
  }
  EXPECT_THAT(gaps_of(answered(accepted(trial.submit(dump())), 60s)), IsEmpty());
}

TEST_P(Dumps, ListADeadHostAndAnExcludedLink) {
  Trial& trial = begin(folded_config());
  carry_out(SetExcluded{{LinkId{1}, LinkId{2}}, true});
  trial.faults.power_off(trial.node(Role::readout, 0).host, 1h);
  trial.run_for(2 * trial.config.buffer);
  const Attempt& attempt = trial.submit(dump());
  trial.await("acceptance", [&] { return attempt.trigger.has_value(); }, 60s);
  EXPECT_FALSE(attempt.is_open()) << "it is accepted only with its record";
  const SampleRange all = trial.config.detector.samples_in(attempt.decision.window());
  EXPECT_THAT(gaps_of(attempt), testing::ElementsAre(Gap{LinkId{0}, all, GapReason::readout_unreachable},
                                                     Gap{LinkId{1}, all, GapReason::excluded},
                                                     Gap{LinkId{6}, all, GapReason::readout_unreachable}));
}

TEST_P(Dumps, WaitForALinkProcessThatIsPausedForLessThanTheBuffer) {
  Config config = small_config();
  config.buffer = 6s;
  Trial& trial = begin(config);
  const Attempt& attempt = accepted(trial.submit(dump()));
  trial.faults.pause(trial.node(Role::link, 0).id, 5s);
  EXPECT_THAT(gaps_of(answered(attempt, 60s)), IsEmpty());
}

TEST_P(Dumps, KeepWhatAWriterHadStoredBeforeItDied) {
  Trial& trial = begin();
  const Attempt& attempt = accepted(trial.submit(dump()));
  trial.run_for(5s);
  trial.faults.crash(trial.node(Role::readout, 0), 1h);
  carry_out(SetExcluded{{LinkId{0}, trial.config.links_of_readout(0).back() + 1}, true});
  const std::vector<Gap> gaps = gaps_of(answered(attempt, 60s));
  EXPECT_EQ(gaps.size(), trial.config.links_of_readout(0).size());
  for (const Gap& gap : gaps) {
    EXPECT_GT(trial.config.detector.time_of(gap.range.begin), attempt.decision.t + 2s);
  }
}

TEST_P(Dumps, ThatJoinAfterAWritersDeathHaveWhatItHadStored) {
  Trial& trial = begin();
  const Attempt& first = accepted(trial.submit(dump()));
  trial.run_for(5s);
  trial.faults.crash(trial.node(Role::readout, 0), 1h);
  Decision same = first.decision;
  same.key = "second";
  const Attempt& second = trial.submit(same);
  trial.await("its number", [&] { return trial.ledger.find(same) != nullptr; });
  carry_out(SetExcluded{{LinkId{0}, trial.config.links_of_readout(0).back() + 1}, true});
  answered(second, 60s);
  EXPECT_EQ(gaps_of(second), gaps_of(first));
}

TEST_P(Dumps, OutlastClocksThatAreAheadForAMomentAndATakeoverInIt) {
  Trial& trial = begin(small_config({.readouts = 1}));
  const Attempt& attempt = accepted(trial.submit(dump(2 * very_long)));
  trial.run_for(1s);
  jump_all_clocks(trial, 60s, 6s);
  trial.run_for(3s);
  trial.faults.crash(trial.leader(), 1s);
  for (const Gap& gap : gaps_of(answered(attempt, 60s))) {
    EXPECT_LT(trial.config.detector.time_of(gap.range.end), attempt.decision.t + very_long);
  }
}

TEST_P(Dumps, OutlastClocksThatAreAheadForAMoment) {
  Trial& trial = begin(small_config({.readouts = 1}));
  const Attempt& attempt = accepted(trial.submit(dump(2 * very_long)));
  trial.run_for(1s);
  trial.faults.jump_clock(trial.node(Role::readout, 0).host, 60s, 3s);
  if (trial.leader().host != trial.node(Role::readout, 0).host) {
    trial.faults.jump_clock(trial.leader().host, 60s, 3s);
  }
  for (const Gap& gap : gaps_of(answered(attempt, 60s))) {
    EXPECT_LT(trial.config.detector.time_of(gap.range.end), attempt.decision.t + very_long);
  }
}

TEST_P(Dumps, WaitForADeadHostAfterATakeoverUnderClocksThatAreAhead) {
  Trial& trial = begin(small_config({.readouts = 1}));
  const Attempt& attempt = accepted(trial.submit(dump(3 * very_long)));
  trial.run_for(1s);
  jump_all_clocks(trial, 60s, very_long);
  trial.faults.crash(trial.node(Role::readout, 0), very_long);
  trial.faults.crash(trial.leader(), 1s);
  for (const Gap& gap : gaps_of(answered(attempt, 60s))) {
    EXPECT_LT(trial.config.detector.time_of(gap.range.end), attempt.decision.t + 2 * very_long);
  }
}

TEST_P(Dumps, LackOnlyWhatTheirLinksLeapOverForGood) {
  Trial& trial = begin(small_config({.readouts = 1}));
  const Attempt& attempt = accepted(trial.submit(dump(3 * very_long)));
  trial.run_for(1s);
  jump_all_clocks(trial, very_long, 1h);
  const std::vector<Gap> gaps = gaps_of(answered(attempt, 60s));
  EXPECT_THAT(gaps, Not(IsEmpty()));
  for (const Gap& gap : gaps) {
    EXPECT_EQ(gap.reason, GapReason::link_gap);
    EXPECT_LT(trial.config.detector.time_of(gap.range.end), attempt.decision.t + very_long + 2s);
  }
}

TEST_P(Dumps, HoldWhatALinkSendsAfterItsReturnFromALeapWhileStorageStalls) {
  Trial& trial = begin(small_config({.readouts = 1}));
  const Attempt& attempt = accepted(trial.submit(dump(2 * very_long)));
  trial.run_for(1s);
  jump_all_clocks(trial, 60s, 4s);
  trial.run_for(3900ms);
  knock_out_all(Role::storage, trial.config.buffer + 3 * trial.config.hold);
  const DetectorTime returned = trial.loop.clock() + 100ms;
  trial.run_for(1500ms);
  // The packs that it has in hand go with it.
  trial.faults.crash(trial.node(Role::readout, 0), 2 * trial.config.buffer);
  for (const Gap& gap : gaps_of(answered(attempt, 60s))) {
    if (gap.reason == GapReason::overwritten) {
      EXPECT_GT(trial.config.detector.time_of(gap.range.begin), returned + trial.config.hold / 2);
    }
  }
}

TEST_P(Dumps, AreTakenAndCompleteAlthoughOneHostsDiskIsFull) {
  Trial& trial = begin(folded_config());
  trial.faults.trouble_disk(StorageId{2}, Faults::DiskTrouble::full, 1h);
  trial.run_for(5s);
  EXPECT_THAT(gaps_of(answered(accepted(trial.submit(dump())), 60s)), IsEmpty());
}

TEST_P(Dumps, ThatOverlapAreStoredOnce) {
  Trial& trial = begin();
  const Attempt& first = accepted(trial.submit(dump()));
  trial.run_for(1s);
  const Attempt& second = trial.submit(dump());
  EXPECT_THAT(gaps_of(answered(first, 60s)), IsEmpty());
  EXPECT_THAT(gaps_of(second), IsEmpty());
  uint64_t bytes = 0;
  for (const BlobRef& blob : trial.needed_blobs()) {
    bytes += trial.copies.label_of(blob.id).kind == BlobKind::pack ? blob.size : 0;
  }
  const Geometry& detector = trial.config.detector;
  EXPECT_LT(bytes,
            1.25 * detector.modules * detector.module_bytes(detector.samples_in(first.decision.window())));
  EXPECT_EQ(trial.ledger.state().dumps.volumes, 1);
}

TEST_P(Dumps, ThatEndLaterOnOtherHostsDelayNoWriter) {
  Trial& trial = begin();
  accepted(trial.submit(dump(very_long, module(0))));
  Decision shorter = dump(1s);
  shorter.before = 2 * trial.config.buffer;
  for (const Gap& gap : gaps_of(answered(trial.submit(shorter), 60s))) {
    EXPECT_LT(trial.config.detector.time_of(gap.range.end), shorter.t - trial.config.buffer);
  }
}

TEST_P(Dumps, ThatJoinAsTheLastReportTravelsAreWrittenToo) {
  Trial& trial = begin(small_config({.readouts = 1}));
  const Attempt& first = accepted(trial.submit(dump(500ms)));
  trial.faults.delay(trial.node(Role::readout, 0).id, 150ms, 1h);
  bool is_reported = false;
  const auto tap = trial.cluster.network.tap;
  trial.cluster.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    dispatch<DumpReports>(messages.front(), [&](const DumpReports& reports) {
      is_reported = is_reported || (!reports.shares.empty() && reports.shares.front().contents);
    });
    tap(from, to, messages);
  };
  trial.await("the last report", [&] { return is_reported; });
  trial.cluster.network.tap = tap;
  trial.run_for(60ms);  // So the leader has time to act on it before the next one comes.
  Decision second = dump(1s);
  second.before = second.t - first.decision.t;
  EXPECT_THAT(gaps_of(answered(trial.submit(second), 60s)), IsEmpty());
  EXPECT_EQ(trial.ledger.state().dumps.volumes, 1);
}

TEST_P(Dumps, HoldUpAStopOnlyForTheFirstCopyAndThatSurvivesAPowerCut) {
  Trial& trial = begin();
  hold_up_the_drain(trial);
  const Attempt& attempt = accepted(trial.submit(dump()));
  carry_out(RollRun{RunNumber{2}});
  EXPECT_LT(trial.loop.clock(), attempt.decision.window().end);
  carry_out(SetPhase{RunNumber{2}, RunPhase::stopped});
  EXPECT_GE(trial.loop.clock(), attempt.decision.window().end);
  cut_all_power(trial);
  carry_out(ReleaseRun{RunNumber{1}, trial.ledger.state().lineage.position({})});
  EXPECT_TRUE(attempt.is_open() && trial.ledger.state().released.empty());
  EXPECT_THAT(gaps_once_healed(trial, attempt), IsEmpty());
}

/// A host without the dump's links may have its disks.
TEST_P(Dumps, KeepAHostFromGoingDownUntilTheyAreWritten) {
  Trial& trial = begin();
  for (const Depart& depart : {Depart{}, Depart{{ModuleId{3}}}, Depart{{ModuleId{0}}}}) {
    const Attempt& attempt = accepted(trial.submit(dump(very_long, module(0))));
    carry_out(depart);
    EXPECT_GE(trial.loop.clock(), attempt.decision.window().end);
  }
  trial.console.restart();
}

TEST_P(Dumps, ListWhatWasOnlyOnALostDisk) {
  Trial& trial = begin(folded_config());
  const Attempt& attempt = draining(trial, dump());
  trial.faults.lose_disk(StorageId{2}, Faults::DiskLoss::wiped, 1s);
  const std::vector<Gap> gaps = gaps_once_healed(trial, attempt);
  EXPECT_THAT(gaps, Not(IsEmpty()));
  EXPECT_THAT(gaps, Each(Field(&Gap::link, testing::AnyOfArray(trial.config.links_of_readout(2)))));
}

TEST_P(Dumps, GetTheirSecondCopyBesideADiskThatHangs) {
  Trial& trial = begin();
  const Workload workload(trial, {.every = 200ms, .read_every = 0s});
  const Attempt& attempt = accepted(trial.submit(dump()));
  trial.run_for(2s);
  trial.faults.trouble_disk(StorageId{1}, Faults::DiskTrouble::hung, 1h);
  EXPECT_THAT(gaps_of(answered(attempt, 90s)), IsEmpty());
}

TEST_P(Dumps, GoOnAfterASalvage) {
  Trial& trial = begin();
  Loss loss(trial);
  loss.allow_lost_disks();
  const Decision asked = draining(trial, dump()).decision;
  trial.run_for(3s);
  cut_power_and_rot(trial, 2);
  trial.faults.heal();
  Salvager salvager(trial);
  ASSERT_TRUE(salvager.await_verdict());
  salvager.salvage();
  EXPECT_THAT(gaps_once_healed(trial, trial.submit(asked)), IsEmpty());
  carry_out(StartRun{next_run(trial.ledger.state())});
}

TEST_P(Dumps, PinNeitherLaterVolumesNorTheLog) {
  Trial& trial = begin(with_archive(small_config(), 1s));
  const Attempt& attempt = draining(trial, dump());
  const TriggerId later = *answered(trial.submit(decision())).trigger;
  carry_out(RollRun{RunNumber{2}});
  const PageNumber page = trial.ledger.state().run_page;
  {
    const Workload workload(trial, {.every = 200ms, .read_every = 0s});
    trial.await("the log to be freed", [&] { return trial.ledger.state().first_page > page + 8; }, 60s);
  }
  EXPECT_FALSE(unarchived_volume_of(trial.ledger.state(), later));
  EXPECT_TRUE(attempt.is_open() && trial.ledger.state().released.empty());
  lose_trigger_nodes_and_etcd();
  EXPECT_THAT(gaps_once_healed(trial, attempt), IsEmpty());
  require_all_archived(trial);
  EXPECT_TRUE(trial.ledger.state().archived.contains(RunNumber{1}));
}

/// A second of the whole detector has 2.4 MB.
TEST_P(Dumps, AreTakenOnlyWithRoomWhichTriggersThenLeaveThem) {
  Trial& trial = begin(tight_config(2));
  EXPECT_EQ(answered(trial.submit(dump(max_dump_lead + 1s))).refusal, RefusalReason::invalid);
  EXPECT_EQ(answered(trial.submit(dump(10s))).refusal, RefusalReason::too_large);
  const auto ahead = [&](Duration by) {
    Decision made = dump(2s);
    made.t += by;
    return made;
  };
  const Attempt& first = accepted(trial.submit(ahead(15s)));
  EXPECT_EQ(answered(trial.submit(ahead(30s))).refusal, RefusalReason::busy);
  const Attempt& sharing = accepted(trial.submit(ahead(15s)));
  while (!answered(trial.submit(decision(AllModules{}, 0s, 200ms))).refusal && trial.findings.all().empty()) {
    trial.run_for(200ms);
  }
  constexpr uint64_t dump_bytes = 8'000'000;
  EXPECT_LT(trial.cluster.disk(StorageId{0}).used_bytes() + dump_bytes, trial.config.storage_quota_bytes);
  EXPECT_THAT(gaps_of(answered(first, 60s)), IsEmpty());
  EXPECT_THAT(gaps_of(sharing), IsEmpty());
  require_all_to_fit(trial);
}

TEST_P(Dumps, TakeNoRoomForWhatHadLeftTheRings) {
  Trial& trial = begin(tight_config(2));
  hold_up_the_drain(trial);
  Decision early = dump(100ms, module(0));
  early.before = 1h;
  const Attempt& attempt = trial.submit(early);
  const Attempt& before_any_report = trial.submit(decision(module(1)));
  accepted(attempt);
  EXPECT_FALSE(answered(before_any_report).refusal);
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(answered(trial.submit(decision(module(1)))).refusal);
    trial.run_for(100ms);
  }
  for (const Gap& gap : gaps_once_healed(trial, attempt)) {
    EXPECT_LT(trial.config.detector.time_of(gap.range.end), early.t - trial.config.buffer);
  }
}

TEST_P(Dumps, AreTakenWhileOrdinaryTriggersAreBusy) {
  Trial& trial = begin();
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.crash(builder, 1h);
  }
  trial.submit(decision());
  trial.run_for(3 * trial.config.max_wait);
  EXPECT_EQ(answered(trial.submit(decision())).refusal, RefusalReason::busy);
  EXPECT_THAT(gaps_of(answered(trial.submit(dump()), 60s)), IsEmpty());
}

}  // namespace
}  // namespace pluck::sim
