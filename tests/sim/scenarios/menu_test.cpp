// Prescales, shares of the disks, and the room that is kept for a dump.
#include "records/livetime.h"
#include "sim/archiving.h"
#include "sim/handover_command.h"
#include "sim/prescales.h"
#include "sim/scenarios/scenario.h"
#include "sim/tight_room.h"

namespace pluck::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::Gt;
using testing::HasSubstr;
using testing::Lt;

using Attempts = std::vector<const Attempt*>;

class Menus : public Scenario {
 protected:
  Decision typed(const std::string& type, Duration window = 10ms, Selector selector = AllModules{}) {
    Decision made = decision(std::move(selector), 0s, window);
    made.type = type;
    return made;
  }
  Decision dump(Duration window) {
    Decision made = typed("noisy", 1s);
    made.after = window - made.before;
    made.dump = true;
    return made;
  }
  /// In one batch.
  Attempts volley(Trial& trial, const std::vector<Decision>& decisions) {
    Attempts attempts;
    for (const Decision& each : decisions) {
      attempts.push_back(&trial.submit(each));
    }
    std::ranges::for_each(attempts, [this](const Attempt* attempt) { answered(*attempt); });
    return attempts;
  }
  std::vector<Decision> many(const std::string& type, size_t count) {
    std::vector<Decision> decisions(count);
    std::ranges::generate(decisions, [&] { return typed(type); });
    return decisions;
  }
  static int64_t count(const Attempts& attempts, std::optional<RefusalReason> reason) {
    return std::ranges::count(attempts, reason, &Attempt::refusal);
  }
  /// Sends triggers that share no sample until the disks refuse one. Returns how many they took.
  int fill(Trial& trial, const std::string& type, const Selector& selector = AllModules{}) {
    for (int taken = 0; trial.findings.all().empty(); ++taken) {
      trial.run_for(length);
      if (const Attempt& attempt = answered(trial.submit(typed(type, length, selector))); attempt.refusal) {
        EXPECT_THAT(attempt.refusal_detail, testing::StartsWith("storage "));
        return taken;
      }
    }
    return 0;
  }
  /// The dead time that is logged by then is the run's whole.
  Livetime stop(Trial& trial) {
    carry_out(SetPhase{trial.ledger.state().run, RunPhase::stopped});
    std::optional<RunHistory> history;
    for (const LoggedPage& page : trial.ledger.pages()) {
      for (const RunEvent& event : page.events) {
        if (std::holds_alternative<RunStarted>(event.what)) {
          history.emplace(event.run, event.at, trial.config.detector);
        } else if (history) {
          history->add(event);
        }
      }
    }
    return history.value().livetime({});
  }
  void free_the_disks(Trial& trial) {
    const RunNumber run = trial.ledger.state().run;
    carry_out(SetPhase{run, RunPhase::stopped});
    carry_out(ReleaseRun{run, trial.ledger.state().lineage.position({})});
    carry_out(StartRun{run + 1});
    trial.run_for(3s);
  }
  /// Its node is cut off before its window ends.
  const Attempt& awaiting(Trial& trial, Decision early, Duration outage = 1h) {
    early.t += 500ms;
    const Attempt& promised = accepted(trial.submit(early));
    trial.faults.isolate(trial.node(Role::readout, 0).id, outage);
    return promised;
  }
  /// Returns how many were refused meanwhile.
  int take_data_until_answered(Trial& trial, const std::string& type, const Attempt& promised,
                               Duration window = length) {
    constexpr int most_refused = 300;
    int refused = 0;
    while (promised.is_open() && refused < most_refused && trial.findings.all().empty()) {
      trial.run_for(length);
      refused += answered(trial.submit(typed(type, window))).refusal == RefusalReason::busy ? 1 : 0;
    }
    return refused;
  }
  static Config prescaled(uint32_t factor) {
    Config config = small_config();
    config.prescales = {{"noisy", factor}};
    return config;
  }

  /// With the links of tight_config(), that is 480 kB.
  static constexpr Duration length = 200ms;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Menus, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(Menus, APrescaleTakesOneInSoManyAndTheSameOnesAgainWhoeverLeads) {
  Trial& trial = begin(prescaled(10));
  answered(trial.submit(decision()));
  const std::vector<Decision> decisions = many("noisy", 1000);
  const Attempts first = volley(trial, decisions);
  EXPECT_THAT(count(first, std::nullopt), AllOf(Gt(60), Lt(140)));
  EXPECT_EQ(count(first, std::nullopt) + count(first, RefusalReason::prescaled), 1000);
  EXPECT_EQ(count(volley(trial, many("beam", 50)), std::nullopt), 50);
  const Livetime livetime = stop(trial);
  EXPECT_EQ(livetime.types.at(0).detector.live, livetime.span.size());
  EXPECT_EQ(trial.ledger.state().counts.refused, 0);

  carry_out(StartRun{RunNumber{2}});
  trial.faults.crash(trial.leader(), 50ms);
  trial.run_for(5s);  // They are too late by now.
  const Attempts again = volley(trial, decisions);
  for (size_t place = 0; place < decisions.size(); ++place) {
    EXPECT_EQ(again[place]->refusal, first[place]->refusal);
    EXPECT_EQ(again[place]->trigger, first[place]->trigger);
  }
}

TEST_P(Menus, ARetryOfATriggerIsNeverPrescaledNorIsADump) {
  Trial& trial = begin();
  const std::vector<Decision> decisions = many("noisy", 40);
  volley(trial, decisions);
  carry_out(applying_prescales(trial.config, "", "{noisy = 1000000000}"));
  EXPECT_EQ(count(volley(trial, decisions), std::nullopt), 40);
  EXPECT_EQ(count(volley(trial, many("noisy", 40)), RefusalReason::prescaled), 40);
  EXPECT_EQ(answered(trial.submit(dump(2s)), 30s).complete, true);
}

TEST_P(Menus, TheLogHasEachPrescaleWithItsFirstTrigger) {
  Trial& trial = begin();
  volley(trial, many("noisy", 5));
  carry_out(applying_prescales(trial.config, "", "{noisy = 1000000000}"));
  volley(trial, many("beam", 3));
  lose_trigger_nodes_and_etcd();  // They start with the first file.
  EXPECT_EQ(count(volley(trial, many("noisy", 40)), RefusalReason::prescaled), 40);
  carry_out(applying_prescales(trial.config, "{noisy = 1000000000}", "{}"));
  EXPECT_EQ(count(volley(trial, many("noisy", 40)), std::nullopt), 40);

  const Livetime livetime = stop(trial);
  const auto spell = [](uint32_t factor, uint64_t first) {
    return AllOf(Field(&PrescaleSpell::factor, factor), Field(&PrescaleSpell::first_number, first));
  };
  ASSERT_THAT(livetime.prescales, ElementsAre(spell(1, 1), spell(1'000'000'000, 6), spell(1, 9)));
  Duration covered{};
  for (const PrescaleSpell& each : livetime.prescales) {
    covered += each.during.size();
  }
  EXPECT_EQ(covered, livetime.span.size());
}

TEST_P(Menus, NobodyHearsOfAPrescaleThatIsNotCommitted) {
  Trial& trial = begin();
  answered(trial.submit(decision()));
  knock_out_all(Role::storage, 1s);
  trial.command(applying_prescales(trial.config, "", "{noisy = 1000000000}"));
  trial.run_for(100ms);
  const Attempt& attempt = trial.submit(typed("noisy"));
  trial.run_for(500ms);
  EXPECT_TRUE(attempt.is_open());
  answered(attempt);
}

TEST_P(Menus, AClientOfTheLastReleaseHearsBusyAlsoThroughAStandby) {
  Trial& trial = begin(prescaled(1'000'000'000));
  Sender& sender = trial.senders.front();
  trial.cluster.network.set_spoken(sender.place(), oldest_spoken_version);
  sender.restart();
  EXPECT_EQ(count(volley(trial, many("noisy", 3)), RefusalReason::busy), 3);
  const Epoch epoch = trial.office().epoch;
  trial.faults.cut(sender.place(), trial.leader().id, 1h);
  trial.faults.cut(trial.leader().id, sender.place(), 1h);
  EXPECT_EQ(count(volley(trial, many("noisy", 3)), RefusalReason::busy), 3);
  EXPECT_EQ(trial.office().epoch, epoch);
}

TEST_P(Menus, Format5HasNoPrescalesAndKeepsNoRoom) {
  Config config = tight_config(3);
  config.format = oldest_spoken_version;
  config.expected_dump = 2s;
  config.shares = {{"beam", 0.5}};
  Trial& trial = begin(config);
  carry_out(applying_prescales(trial.config, "", "{noisy = 1000000000}"));
  fill(trial, "noisy");
  EXPECT_EQ(fill(trial, "beam"), 0);
  EXPECT_EQ(answered(trial.submit(dump(2s))).refusal, RefusalReason::busy);
  free_the_disks(trial);
}

TEST_P(Menus, TriggersLeaveTheRoomOfOneDumpHoweverLongTheDisksAreFull) {
  Config config = tight_config(3);
  config.expected_dump = 2s;
  Trial& trial = begin(config);
  EXPECT_GT(fill(trial, "noisy"), 10);
  trial.faults.crash(trial.leader(), 50ms);
  trial.run_for(10min);
  EXPECT_EQ(fill(trial, "noisy"), 0);
  const Attempt& too_long = answered(trial.submit(dump(4s)));
  EXPECT_EQ(too_long.refusal, RefusalReason::busy);
  EXPECT_THAT(too_long.refusal_detail,
              testing::ContainsRegex("; one of 2[.0-9]* s on these modules would fit now"));
  EXPECT_EQ(answered(trial.submit(dump(2s)), 30s).complete, true);
  free_the_disks(trial);
}

TEST_P(Menus, ADumpThatIsNotFreedCountsAgainstThatRoom) {
  Config config = tight_config(3);
  config.expected_dump = 2s;
  Trial& trial = begin(config);
  EXPECT_EQ(answered(trial.submit(dump(2s)), 30s).complete, true);
  fill(trial, "noisy");
  EXPECT_EQ(answered(trial.submit(dump(2s))).refusal, RefusalReason::busy);
  free_the_disks(trial);
  fill(trial, "noisy");
  EXPECT_EQ(answered(trial.submit(dump(2s)), 30s).complete, true);
  free_the_disks(trial);
}

TEST_P(Menus, TriggersKeepHalfOfTheDisksHoweverLongTheDump) {
  Config config = tight_config(2);
  config.expected_dump = 300s;
  Trial& trial = begin(config);
  fill(trial, "noisy");
  const uint64_t used = trial.cluster.disk(StorageId{0}).used_bytes();
  EXPECT_THAT(used, AllOf(Gt(config.storage_quota_bytes / 4), Lt(config.storage_quota_bytes / 2)));
  free_the_disks(trial);
}

/// A host's packs go to its own disks first, and so would its share of the dump.
TEST_P(Menus, AHotHostKeepsItsOwnPartOfTheRoom) {
  Config config = folded_config();
  config.layout = LinkLayout::by_module;
  config.detector = {.modules = 6, .links_per_module = 1, .channels = 80, .sample_period = 100us};
  config.selection.weights.resize(6, 1);
  config.storage_quota_bytes = 32U << 20;
  config.expected_dump = 3s;
  Trial& trial = begin(config);
  fill(trial, "noisy", module(0));
  const uint64_t two_shares =
      2 * config.detector.module_bytes(config.detector.samples_in({{}, DetectorTime{3s}}));
  for (const Node& node : config.nodes_of(Role::storage)) {
    EXPECT_LT(trial.cluster.disk(StorageId{node.index}).used_bytes() + two_shares, config.storage_quota_bytes)
        << node.name;
  }
  EXPECT_EQ(answered(trial.submit(dump(3s)), 30s).complete, true);
  free_the_disks(trial);
}

TEST_P(Menus, ATypeHasItsShareOfTheDisksWhateverTheOthersTake) {
  Config config = tight_config(2);
  config.storage_quota_bytes = 32U << 20;
  config.shares = {{"beam", 0.3}, {"noisy", 0.3}};
  Trial& trial = begin(config);
  EXPECT_GT(fill(trial, "noisy"), 35);
  EXPECT_EQ(fill(trial, "other"), 0);
  // Three tenths of the 28 MiB that packs can have are 8.8 MB, and a trigger needs its room twice.
  for (int number = 0; number < 15; ++number) {
    if (number == 10) {
      trial.faults.crash(trial.leader(), 50ms);
      trial.run_for(2s);
    }
    trial.run_for(length);
    EXPECT_EQ(answered(trial.submit(typed("beam", length))).complete, true) << number;
    fill(trial, "noisy");
  }
  const Livetime livetime = stop(trial);
  EXPECT_GT(livetime.types.at(0).detector.dead.at(DeadCause::storage), 0s);
  EXPECT_EQ(livetime.types.at(1).detector.dead.at(DeadCause::storage), 0s) << livetime.types.at(1).type;
  free_the_disks(trial);
}

TEST_P(Menus, AShareThatIsUsedUpIsKeptAgainOnlyOnceItsRunIsFreed) {
  Config config = tight_config(2);
  config.shares = {{"beam", 0.4}};
  Trial& trial = begin(config);
  for (int number = 0; number < 13; ++number) {
    trial.run_for(length);
    answered(trial.submit(typed("beam", length)));
  }
  trial.faults.crash(trial.leader(), 50ms);
  EXPECT_GT(fill(trial, "noisy"), 12) << "the rest of the disks";
  EXPECT_EQ(fill(trial, "beam"), 0);
  free_the_disks(trial);
  fill(trial, "noisy");
  EXPECT_GT(fill(trial, "beam"), 9);
  free_the_disks(trial);
}

TEST_P(Menus, ATypeThatStillHasRoomHasItsDeadTimeLogged) {
  Config config = tight_config(2);
  config.shares = {{"beam", 0.4}};
  Trial& trial = begin(config);
  fill(trial, "noisy");
  trial.run_for(1s);
  trial.faults.pause(trial.node(Role::readout, 0).id, 3s);
  trial.run_for(5s);
  EXPECT_GT(stop(trial).types.at(1).modules.at(0).dead.at(DeadCause::readout), 2s);
  free_the_disks(trial);
}

TEST_P(Menus, ACommonRoomThatNobodyAsksForCostsNoPromisedSamples) {
  Config config = with_archive(tight_config(2), 10min);
  config.shares = {{"beam", 0.95}};
  Trial& trial = begin(config);
  const Attempt& promised = awaiting(trial, typed("beam"), 40s);
  trial.run_for(10s);
  EXPECT_EQ(answered(trial.submit(decision())).refusal, RefusalReason::busy);
  EXPECT_EQ(answered(promised, 60s).complete, true);
  config.shares.clear();
  trial.cluster.trigger_config = config;
  lose_trigger_nodes_and_etcd();
}

TEST_P(Menus, ACommonRoomThatEmptyDisksWouldLackCostsNoPromisedSamples) {
  Config config = with_archive(tight_config(2), 10min);
  config.shares = {{"beam", 0.95}};
  Trial& trial = begin(config);
  const Attempt& promised = awaiting(trial, typed("beam"), 40s);
  EXPECT_GT(take_data_until_answered(trial, "noisy", promised, 10ms), 100);
  EXPECT_EQ(promised.complete, true);
  config.shares.clear();
  trial.cluster.trigger_config = config;
  lose_trigger_nodes_and_etcd();
}

TEST_P(Menus, ADeadHostDoesNotStopATypeWithAShareForGood) {
  Config config = with_archive(tight_config(2), 10min);
  config.shares = {{"beam", 0.2}, {"unused", 0.4}};
  Trial& trial = begin(config);
  const Attempt& promised = awaiting(trial, typed("beam"));
  EXPECT_LT(take_data_until_answered(trial, "beam", promised), 100);
  EXPECT_EQ(promised.complete, false);
}

TEST_P(Menus, AShortDumpThatAwaitsADeadHostDoesNotStopTriggersForGood) {
  Config config = with_archive(tight_config(2), 10min);
  config.expected_dump = 300s;
  Trial& trial = begin(config);
  const Attempt& promised = awaiting(trial, dump(1s));
  EXPECT_LT(take_data_until_answered(trial, "noisy", promised), 100);
  EXPECT_EQ(promised.complete, false);
}

TEST_P(Menus, VolumesAreCutBeforeTheCommonRoomIsFull) {
  Config config = with_archive(tight_config(3), 1h);
  config.storage_quota_bytes = 128U << 20;
  config.shares = {{"beam", 0.9}};
  config.hold = 10s;
  Trial& trial = begin(config);
  for (int number = 0; number < 60; ++number) {
    trial.run_for(2 * length);
    ASSERT_EQ(answered(trial.submit(typed("noisy", length))).complete, true) << number;
  }
}

}  // namespace
}  // namespace pluck::sim
