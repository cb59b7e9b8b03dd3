// Silence ends a readout node's new promises, and only a write-off ends its old ones (R4).
#include "core/limit.h"
#include "format/storage_messages.h"
#include "log/dumps.h"
#include "log/volumes.h"
#include "sim/archiving.h"
#include "sim/scenarios/scenario.h"
#include "sim/tight_room.h"
#include "trigger/model/key_index.h"

namespace pluck::sim {
namespace {

using testing::Each;
using testing::Field;
using testing::IsEmpty;

/// A builder that reads its host's rings gets the samples of a node that is cut off, if they have just
/// arrived.
Config folded_without_local_rings() {
  Config config = folded_config();
  config.simulation.seed = 3;
  return config;
}

class AbsentReadouts : public Scenario {
 protected:
  void TearDown() override {
    Scenario::TearDown();
    Limit::shrink = nullptr;
  }

  /// On the first node. Its window has yet to end.
  const Attempt& promise(Trial& trial, Duration length = 10ms) {
    return accepted(trial.submit(decision(module(0), 500ms, length)));
  }
  const Attempt& promise_dump(Trial& trial) { return accepted(trial.submit(dump())); }
  Decision dump() {
    Decision made = decision(AllModules{}, 1s, 1s);
    made.dump = true;
    return made;
  }
  static void await_its_absence(Trial& trial) { trial.run_for(trial.config.ring_length() + 3s); }
  static void cut_off(Trial& trial, Duration length = 1h) {
    trial.faults.isolate(trial.node(Role::readout, 0).id, length);
    await_its_absence(trial);
  }
  void expect_complete_once_it_is_back(Trial& trial, const Attempt& attempt) {
    EXPECT_TRUE(attempt.is_open());
    trial.faults.heal();
    EXPECT_THAT(gaps_of(answered(attempt, 60s)), IsEmpty());
  }
  void exclude_its_links(Trial& trial) {
    for (const LinkId link : trial.config.links_of_readout(0)) {
      carry_out(SetExcluded{{link, link + 1}, true});
    }
  }
  /// About 0.5 MB a second, on the second node. Returns how many were refused.
  size_t take_data(Trial& trial, Duration length) {
    std::vector<const Attempt*> attempts;
    for (; length > 0s; length -= 200ms) {
      attempts.push_back(&trial.submit(decision(AllModules{}, 0s, 200ms)));
      trial.run_for(200ms);
    }
    return std::ranges::count_if(attempts, [&](const Attempt* each) { return !answered(*each).trigger; });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, AbsentReadouts, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(AbsentReadouts, AreWaitedForByWhatTheyPromisedAndByNothingElse) {
  Trial& trial = begin();
  const Attempt& promised = promise(trial);
  cut_off(trial);
  EXPECT_EQ(answered(trial.submit(decision()), 200ms).complete, false);
  trial.run_for(10s);
  expect_complete_once_it_is_back(trial, promised);
}

TEST_P(AbsentReadouts, AreWaitedForByLaterLeadersWhichAddNoWaiters) {
  Trial& trial = begin(folded_without_local_rings());
  const Attempt& promised = promise(trial);
  cut_off(trial);
  const Attempt& later = trial.submit(decision(module(0), 1s));
  trial.await("its number", [&] { return trial.ledger.find(later.decision) != nullptr; });
  trial.faults.crash(trial.leader(), 2s);
  EXPECT_EQ(answered(later).complete, false);
  lose_trigger_nodes_and_etcd();
  trial.run_for(10s);
  expect_complete_once_it_is_back(trial, promised);
}

TEST_P(AbsentReadouts, PromiseNothingNewUntilTheLogHasTheirReturn) {
  Trial& trial = begin();
  cut_off(trial);
  const Attempt& later = trial.submit(decision(module(0), 8s));
  trial.await("the absence", [&] { return !trial.ledger.state().absent_readouts.empty(); });
  trial.faults.heal();
  trial.faults.stop_etcd(1h);
  trial.run_for(5s);
  EXPECT_FALSE(later.trigger);
  trial.faults.heal();
  trial.await("acceptance", [&] { return later.trigger.has_value(); });
  EXPECT_TRUE(later.is_open());
  EXPECT_THAT(trial.ledger.state().absent_readouts, IsEmpty());
}

TEST_P(AbsentReadouts, LeaveTheWholeHoldOfTheirModulesToNewTriggers) {
  Config config = GetParam() == 1 ? small_config() : folded_without_local_rings();
  config.hold = 1s;
  Trial& trial = begin(config);
  const Attempt& promised = promise(trial, 800ms);
  cut_off(trial);
  for (int count = 0; count < 3; ++count) {
    const Attempt& long_one = trial.submit(decision(module(0), 500ms, 800ms));
    trial.run_for(400ms);
    EXPECT_EQ(answered(trial.submit(decision(module(0)))).complete, false);
    EXPECT_EQ(answered(long_one).complete, false);
  }
  expect_complete_once_it_is_back(trial, promised);
}

TEST_P(AbsentReadouts, HaveTheirHoldCountedAgainWhenTheyReturnToAStall) {
  Config config = small_config();
  config.hold = 1s;
  config.max_wait = 1min;
  Trial& trial = begin(config);
  const Attempt& promised = promise(trial, 800ms);
  cut_off(trial);
  trial.faults.heal();
  knock_out_all(Role::builder, 1h);
  trial.await("the return", [&] { return trial.ledger.state().absent_readouts.empty(); });
  EXPECT_EQ(answered(trial.submit(decision(module(0), 0s, 800ms))).refusal, RefusalReason::busy);
  expect_complete_once_it_is_back(trial, promised);
}

TEST_P(AbsentReadouts, AreNotWaitedForOnceExcluded) {
  Trial& trial = begin();
  const Attempt& promised = promise(trial);
  const Attempt& promised_dump = promise_dump(trial);
  cut_off(trial);
  EXPECT_TRUE(promised.is_open() && promised_dump.is_open());
  exclude_its_links(trial);
  EXPECT_THAT(gaps_of(promised), Each(Field(&Gap::reason, GapReason::excluded)));
  EXPECT_EQ(answered(promised_dump).complete, false);
}

TEST_P(AbsentReadouts, EndTheWaitByReturningWithNewRings) {
  Trial& trial = begin();
  const Attempt& promised = promise(trial);
  trial.faults.power_off(trial.node(Role::readout, 0).host, 1h);
  await_its_absence(trial);
  EXPECT_TRUE(promised.is_open());
  trial.faults.heal();
  EXPECT_EQ(answered(promised).complete, false);
}

TEST_P(AbsentReadouts, KeepOnlyTheHostsOfTheirModulesFromGoingDown) {
  Trial& trial = begin();
  promise(trial);
  cut_off(trial);
  carry_out(Depart{{ModuleId{3}}});
  trial.command(Depart{{ModuleId{0}}});
  trial.run_for(1s);
  EXPECT_EQ(trial.answers.open_commands(), 1);
  trial.faults.heal();
  trial.await("the departure", [&] { return trial.answers.open_commands() == 0; });
  carry_out(Depart{});
}

TEST_P(AbsentReadouts, AreWaitedForByADumpWhoseWindowEndsMeanwhile) {
  Trial& trial = begin();
  const Attempt& promised = promise_dump(trial);
  trial.faults.pause(trial.node(Role::readout, 0).id, 1h);
  await_its_absence(trial);
  trial.faults.crash(trial.leader(), 1s);
  trial.run_for(10s);
  expect_complete_once_it_is_back(trial, promised);
}

TEST_P(AbsentReadouts, AreWrittenOffOnceTheirDumpsKeepANewOneOut) {
  Trial& trial = begin();
  for (size_t count = 1; count < max_open_dumps; ++count) {
    trial.submit(dump());
  }
  const Attempt& promised = promise_dump(trial);
  const Attempt& ordinary = promise(trial);
  cut_off(trial);
  trial.run_for(10s);
  EXPECT_TRUE(promised.is_open());
  EXPECT_EQ(answered(trial.submit(dump())).refusal, RefusalReason::busy);
  EXPECT_EQ(answered(promised).complete, false);
  EXPECT_EQ(answered(trial.submit(dump())).complete, false);
  expect_complete_once_it_is_back(trial, ordinary);
}

TEST_P(AbsentReadouts, AreNotWrittenOffForDumpsThatWouldStayOpenAnyway) {
  Trial& trial = begin();
  const auto far_ahead = [&] {
    Decision later = dump();
    later.t += 20s;
    return later;
  };
  for (size_t count = 1; count < max_open_dumps; ++count) {
    trial.submit(far_ahead());
  }
  const Attempt& promised = accepted(trial.submit(far_ahead()));
  cut_off(trial);
  EXPECT_EQ(answered(trial.submit(dump())).refusal, RefusalReason::busy);
  trial.run_for(25s);
  expect_complete_once_it_is_back(trial, promised);
}

TEST_P(AbsentReadouts, ThatAreIncludedAgainGiveADumpTheRestOfItsWindow) {
  Trial& trial = begin();
  exclude_its_links(trial);
  Decision long_one = dump();
  long_one.after = 4s;
  const Attempt& promised = accepted(trial.submit(long_one));
  trial.run_for(2s);
  const LinkId link = trial.config.links_of_readout(0).front();
  const DetectorTime before = trial.loop.clock();
  carry_out(SetExcluded{{link, link + 1}, false});
  const TimeRange during{before - 10ms, trial.loop.clock() + 10ms};
  trial.faults.crash(trial.leader(), 1s);
  const std::vector<Gap> gaps = gaps_of(promised);
  EXPECT_EQ(gaps.size(), trial.config.links_of_readout(0).size());
  const SampleRange window = trial.config.detector.samples_in(long_one.window());
  for (const Gap& gap : gaps) {
    EXPECT_EQ(gap.reason, GapReason::excluded);
    EXPECT_TRUE(gap.link == link ? during.contains(trial.config.detector.time_of(gap.range.end))
                                 : gap.range == window);
  }
}

TEST_P(AbsentReadouts, AreNotWrittenOffForADumpThatWouldStillLackRoom) {
  Trial& trial = begin(with_archive(tight_config(2), 10min));
  const Attempt& promised = promise_dump(trial);
  trial.faults.pause(trial.node(Role::readout, 0).id, 1h);
  await_its_absence(trial);
  std::optional<RefusalReason> refusal = RefusalReason::too_large;
  for (Duration length = 30s; refusal == RefusalReason::too_large; length -= 500ms) {
    Decision long_one = dump();
    long_one.after = length;
    refusal = answered(trial.submit(long_one)).refusal;
  }
  EXPECT_EQ(refusal, RefusalReason::busy);
  trial.run_for(3s);
  expect_complete_once_it_is_back(trial, promised);
}

constexpr size_t most_log = 3U << 20;

size_t with_little_log(const Limit& limit) {
  return limit.name == "log of a wait" ? most_log : limit.usual;
}

TEST_P(AbsentReadouts, AreWaitedForHoweverLongTheLogGrows) {
  Limit::shrink = with_little_log;
  Trial& trial = begin();
  const Attempt& promised = promise(trial);
  cut_off(trial);
  while (trial.ledger.state().absent_readouts.at(0).waited_bytes < 2 * most_log && promised.is_open()) {
    ASSERT_EQ(answered(trial.submit(decision(module(3), 0s, 1ms))).complete, true);
  }
  expect_complete_once_it_is_back(trial, promised);
}

/// The second node's waiter has an interim record, and a neighbour in its page that is saved much later.
TEST_P(AbsentReadouts, CostAStartingTriggerNodeOnlyThePagesOfTheirTriggers) {
  Config config = folded_without_local_rings();
  config.buffer = 2s;
  Trial& trial = begin(config);
  const auto fill_log = [&] {
    for (int count = 0; count < 700; ++count) {
      answered(trial.submit(decision(module(3), 0s, 1ms)));
      trial.run_for(30ms);
    }
  };
  const Attempt& neighbour = trial.submit(decision(module(3), 8s));
  const Attempt& promised = promise(trial);
  cut_off(trial);
  fill_log();
  ASSERT_FALSE(neighbour.is_open());
  ASSERT_FALSE(trial.ledger.find(*promised.trigger)->interim.empty());
  trial.run_for(key_retention(config));

  size_t reads = 0;
  const auto checkers = trial.cluster.network.tap;
  trial.cluster.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    reads += from == trial.node(Role::trigger, 0).id && messages.front().kind == GetBlob::kind ? 1 : 0;
    checkers(from, to, messages);
  };
  const Epoch epoch = trial.office().epoch;
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.crash(node, node.index == 0 ? 50ms : 1h);
  }
  trial.await("a takeover", [&] { return trial.ledger.pages().back().header.epoch > epoch; });
  trial.cluster.network.tap = checkers;
  EXPECT_GT(reads, 0);
  EXPECT_LT(reads, trial.ledger.pages().size() / 4);
  trial.run_for(5s);
  expect_complete_once_it_is_back(trial, promised);
}

TEST_P(AbsentReadouts, AreWrittenOffAtFormat5OnceTheWaitHasKeptTooMuchLogUnderAnyLeaders) {
  Limit::shrink = with_little_log;
  Config config = with_archive(tight_config(3), 10min);
  config.format = 5;
  Trial& trial = begin(config);
  const Attempt& promised = promise(trial);
  cut_off(trial);
  const auto waited = [&] { return trial.ledger.state().absent_readouts.at(0).waited_bytes; };
  const auto log_until = [&](auto is_enough) {
    for (int count = 0; count < 1000 && !is_enough(); ++count) {
      ASSERT_EQ(answered(trial.submit(decision(module(3), 0s, 1ms))).complete, true);
    }
  };
  log_until([&] { return waited() >= most_log * 2 / 3; });
  trial.faults.crash(trial.leader(), 1s);
  trial.run_for(8s);
  EXPECT_TRUE(promised.is_open());
  EXPECT_EQ(waited(), most_log * 2 / 3);
  log_until([&] { return !promised.is_open(); });
  EXPECT_EQ(promised.complete, false);
}

TEST_P(AbsentReadouts, AreWrittenOffOnceTheirTriggersLeaveNoPlaces) {
  constexpr size_t places = 32;
  Limit::shrink = [](const Limit& limit) {
    return limit.name == "unsaved triggers" ? size_t{places} : limit.usual;
  };
  Trial& trial = begin(with_archive(tight_config(3), 10min));
  for (size_t count = 1; count < places; ++count) {
    trial.submit(decision(module(0), 500ms));
  }
  const Attempt& promised = promise(trial);
  cut_off(trial);
  EXPECT_TRUE(promised.is_open());
  EXPECT_EQ(answered(promised).complete, false);
  trial.run_for(1s);
  EXPECT_EQ(answered(trial.submit(decision(module(3)))).complete, true);
}

TEST_P(AbsentReadouts, AreNotWrittenOffForRoomThatIsSetAsideForADump) {
  Trial& trial = begin(with_archive(tight_config(3), 10min));
  const Attempt& promised = accepted(trial.submit(decision(module(0), 3s)));
  const Attempt* largest = nullptr;
  for (Duration length = 120s; length > 0s && (largest == nullptr || largest->refusal); length -= 3s) {
    Decision later = decision(module(3), 20s + length, length);
    later.dump = true;
    largest = &trial.submit(later);
    trial.await("an answer", [&] { return largest->trigger || largest->refusal; });
  }
  trial.faults.isolate(trial.node(Role::storage, 0).id, 1h);
  cut_off(trial);
  trial.run_for(10s);
  EXPECT_EQ(answered(trial.submit(decision(module(3)))).refusal, RefusalReason::busy);
  expect_complete_once_it_is_back(trial, promised);
  answered(*largest, 3min);
}

TEST_P(AbsentReadouts, AreNotWrittenOffForRoomThatAnotherProgramHasTaken) {
  Trial& trial = begin(with_archive(tight_config(3), 10min));
  SimDisk& filled = trial.cluster.disk(StorageId{1});
  filled.conditions.capacity = filled.used_bytes() + (512U << 10);
  trial.run_for(3s);
  const Attempt& promised = promise(trial);
  trial.faults.isolate(trial.node(Role::storage, 0).id, 1h);
  cut_off(trial);
  trial.run_for(10s);
  EXPECT_EQ(answered(trial.submit(decision(module(3)))).refusal, RefusalReason::busy);
  expect_complete_once_it_is_back(trial, promised);
}

TEST_P(AbsentReadouts, AreWrittenOffForLargeTriggersOnlyOnceTheseKeepBeingRefused) {
  Config config = with_archive(tight_config(2), 10min);
  config.hold = 6s;
  Trial& trial = begin(config);
  const auto large = [this] { return decision(AllModules{}, 1s, 2500ms); };
  const Attempt& promised = accepted(trial.submit(large()));
  cut_off(trial);
  trial.run_for(5s);
  EXPECT_EQ(answered(trial.submit(large())).refusal, RefusalReason::busy);
  trial.run_for(8s);
  EXPECT_TRUE(promised.is_open());
  EXPECT_EQ(answered(trial.submit(large())).refusal, RefusalReason::busy);
  EXPECT_EQ(answered(promised, 10s).complete, false);
}

TEST_P(AbsentReadouts, AreWrittenOffThoughVolumesAreShort) {
  Config config = with_archive(tight_config(2), 2s);
  config.hold = 6s;
  Trial& trial = begin(config);
  const auto large = [this] { return decision(AllModules{}, 1s, 2500ms); };
  const Attempt& promised = accepted(trial.submit(large()));
  cut_off(trial);
  for (int count = 0; count < 10 && promised.is_open(); ++count) {
    trial.run_for(3s);
    answered(trial.submit(large()));
  }
  EXPECT_EQ(promised.complete, false);
}

/// Each volume that is freed lets a few more in.
TEST_P(AbsentReadouts, AreWrittenOffSoonAfterTheirLogBeginsToCostOtherTriggers) {
  Trial& trial = begin(with_archive(tight_config(2), 10min));
  const Attempt& promised = promise(trial);
  cut_off(trial);
  int seconds_with_refusals = 0;
  for (Duration taken{}; promised.is_open() && taken < 20min; taken += 1s) {
    seconds_with_refusals += take_data(trial, 1s) > 0 ? 1 : 0;
  }
  EXPECT_EQ(promised.complete, false);
  EXPECT_LE(seconds_with_refusals, 15);
}

/// As many of them are refused while all nodes answer.
TEST_P(AbsentReadouts, AreNotWrittenOffForLargeTriggersThatKeepEachOtherOut) {
  Config config = with_archive(tight_config(2), 10min);
  config.hold = 6s;
  Trial& trial = begin(config);
  const Attempt& promised = promise(trial);
  cut_off(trial);
  std::vector<const Attempt*> large;
  while (large.size() < 100) {
    large.push_back(&trial.submit(decision(AllModules{}, 500ms, 2s)));
    trial.run_for(200ms);
  }
  EXPECT_GT(std::ranges::count(large, RefusalReason::busy, &Attempt::refusal), 50);
  expect_complete_once_it_is_back(trial, promised);
}

TEST_P(AbsentReadouts, KeepWhatAPausedLinkHasCaughtUpOnInTheirAbsence) {
  Config config = small_config();
  config.buffer = 6s;
  config.hold = 20s;
  Trial& trial = begin(config);
  Decision long_one = dump();
  long_one.after = 8s;
  const Attempt& promised = accepted(trial.submit(long_one));
  trial.faults.pause(trial.node(Role::link, 0).id, 5s);
  trial.run_for(4500ms);
  trial.faults.pause(trial.node(Role::readout, 0).id, 8s);
  EXPECT_THAT(gaps_of(answered(promised, 60s)), IsEmpty());
}

TEST_P(AbsentReadouts, PromiseNothingToATriggerForWhichTheyHaveNoHoldWhenTheyReturn) {
  Config config = small_config();
  config.hold = 1s;
  Trial& trial = begin(config);
  const Attempt& promised = promise(trial, 800ms);
  cut_off(trial);
  const Attempt& second = trial.submit(decision(module(0), 5s, 800ms));
  trial.run_for(100ms);
  trial.faults.heal();
  knock_out_all(Role::builder, 10s);
  EXPECT_EQ(answered(second, 60s).complete, second.is_accepted);
  EXPECT_THAT(gaps_of(promised), IsEmpty());
}

TEST_P(AbsentReadouts, ThatAreDeadForGoodStopNothingOnSmallDisks) {
  Trial& trial = begin(with_archive(tight_config(3), 10min));
  const Attempt& promised = promise(trial);
  trial.faults.power_off(trial.node(Role::readout, 0).host, 24h);
  await_its_absence(trial);
  EXPECT_EQ(take_data(trial, 10s), 0);
  const RangeSet<VolumeId>& freed = trial.ledger.state().volumes.freed.volumes;
  EXPECT_TRUE(freed.contains(volume_id(RunNumber{1}, 2)) && !freed.contains(volume_id(RunNumber{1}, 1)));
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopping});
  carry_out(StartRun{RunNumber{2}});
  EXPECT_EQ(take_data(trial, 5s), 0);
  carry_out(RollRun{RunNumber{3}});
  EXPECT_EQ(take_data(trial, 10s), 0);
  EXPECT_TRUE(trial.ledger.state().released.contains(RunNumber{2}));
  EXPECT_TRUE(promised.is_open());

  // The log that it keeps fills the disks in the end.
  for (Duration taken{}; promised.is_open() && taken < 20min; taken += 5s) {
    take_data(trial, 5s);
  }
  EXPECT_EQ(promised.complete, false);
  trial.await("the log to be freed", [&] { return trial.ledger.state().first_page > PageNumber{1}; }, 1min);
  trial.run_for(5s);
  EXPECT_EQ(take_data(trial, 10s), 0);
  EXPECT_TRUE(trial.ledger.state().released.contains(RunNumber{1}));
}

TEST_P(AbsentReadouts, LeaveNoPagesBetweenLaterRunsThatAreNeverFreed) {
  Trial& trial = begin(with_archive(small_config()));
  const Attempt& promised = promise(trial);
  cut_off(trial);
  carry_out(RollRun{RunNumber{2}});
  carry_out(SetPhase{RunNumber{2}, RunPhase::stopping});
  trial.await("its archiving", [&] { return trial.ledger.state().released.contains(RunNumber{2}); });
  carry_out(StartRun{RunNumber{3}});
  expect_complete_once_it_is_back(trial, promised);
  require_all_archived(trial);
}

TEST_P(AbsentReadouts, AreNotWrittenOffForDisksThatAFailingArchiveHasFilled) {
  Trial& trial = begin(with_archive(tight_config(2), 10min));
  const Attempt& promised = promise(trial);
  cut_off(trial);
  trial.faults.trouble_archive(Faults::ArchiveTrouble::failing, 1h);
  EXPECT_GT(take_data(trial, 45s), 10s / 200ms);
  expect_complete_once_it_is_back(trial, promised);
}

}  // namespace
}  // namespace pluck::sim
