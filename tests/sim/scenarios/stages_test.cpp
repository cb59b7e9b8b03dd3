// Spare hosts, and a detector that arrives in stages.
#include "sim/stages.h"

#include "sim/lost_disks.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// They are switched off as soon as they start, and no checker excuses anything for it.
void keep_spares_off(Trial& trial) {
  trial.loop.after(0ns, [&trial] {
    for (const Node& node : trial.config.nodes) {
      if (node.is_spare) {
        trial.cluster.crash(node);
      }
    }
  });
}

std::vector<uint32_t> modules_of(Trial& trial, const Attempt& attempt) {
  std::vector<uint32_t> numbers;
  for (const ModuleId module :
       attempt.complete == true ? trial.ledger.find(*attempt.trigger)->accepted.modules : ModuleList{}) {
    numbers.push_back(module.value);
  }
  return numbers;
}

Config proposing(Config config, std::string_view modules) {
  config.standing = Standing::proposal;
  return with_installed(std::move(config), modules);
}

TEST_P(Scenario, ANewClusterStartsWithoutItsSparesAndEverySelectorMeansTheInstalledModules) {
  Trial& trial = begin(staged_config(), keep_spares_off);
  EXPECT_LT(trial.loop.elapsed(), trial.config.ring_length() + 5s);
  EXPECT_THAT(trial.ledger.state().drained, ElementsAre(StorageId{3}, StorageId{4}, StorageId{5}));
  const auto chosen = [&](Selector selector) {
    return modules_of(trial, answered(trial.submit(decision(std::move(selector))), 1s));
  };
  EXPECT_THAT(chosen(AllModules{}), ElementsAre(0, 2));
  EXPECT_THAT(chosen(RandomModules{2}), ElementsAre(0, 2));
  EXPECT_THAT(chosen(SequentialModules{1}), ElementsAre(0));
  EXPECT_THAT(chosen(SequentialModules{1}), ElementsAre(2));
  EXPECT_THAT(chosen(SequentialModules{2}), ElementsAre(0, 2));
  EXPECT_THAT(chosen(ActiveModules{{{LinkId{0}}, {LinkId{9}}}, 1}), ElementsAre(0));
  EXPECT_EQ(answered(trial.submit(decision(module(1)))).refusal, RefusalReason::invalid);

  Decision dump = decision(AllModules{}, 0s, 200ms);
  dump.dump = true;
  EXPECT_THAT(modules_of(trial, answered(trial.submit(dump))), ElementsAre(0, 2));

  start_cold(trial);
  EXPECT_THAT(modules_of(trial, answered(trial.submit(decision(AllModules{}, 2s)), 6s)), ElementsAre(0, 2));
  trial.cluster.start_all();
}

TEST_P(Scenario, ModulesAreInstalledAtARollAndNothingIsRefusedOrWaits) {
  Trial& trial = begin(staged_config(), keep_spares_off);
  Lifetime asking;
  std::vector<const Attempt*> attempts;
  std::function<void()> look_back = [&] {
    attempts.push_back(&trial.submit(decision(AllModules{}, -trial.config.buffer * 4 / 5, 1ms)));
    trial.loop.after(50ms, asking.guard([&] { look_back(); }));
  };
  look_back();
  trial.cluster.start_all();
  carry_out(SetRetired{StorageId{3}, false});
  carry_out(applying(trial.config, with_installed(trial.config, "0-2")));
  trial.run_for(trial.config.ring_length());
  EXPECT_THAT(modules_of(trial, answered(*attempts.back())), ElementsAre(0, 2));
  carry_out(RollRun{RunNumber{2}});
  trial.run_for(1s);
  EXPECT_THAT(modules_of(trial, answered(*attempts.back())), ElementsAre(0, 1, 2));
  for (const Attempt* attempt : std::vector(attempts)) {
    EXPECT_EQ(answered(*attempt).complete, true);
    EXPECT_LE(attempt->heard_at - attempt->sent_at, 1s);
  }
}

TEST_P(Scenario, NoCommandTakesAnInstalledModuleAwayOrReadsAnother) {
  Trial& trial = begin(staged_config());
  const Config more = with_installed(trial.config, "0-2");
  const Config other = with_installed(trial.config, "0,3");
  carry_out(SetExcluded{trial.config.detector.links_of(ModuleId{1}), false});
  EXPECT_TRUE(trial.ledger.state().excluded.contains(LinkId{3}));

  // The second is refused, so the third finds the file that it expects.
  carry_out(applying(trial.config, other));
  carry_out(applying(trial.config, more));
  carry_out(RollRun{RunNumber{2}});
  EXPECT_THAT(modules_of(trial, answered(trial.submit(decision()))), ElementsAre(0, 1, 2));
}

TEST_P(Scenario, AnOldFileTakesModulesAwayOnlyFromAClusterAtRest) {
  Trial& trial = begin(with_installed(folded_config(), "0-3"));
  const Attempt& waiting = accepted(trial.submit(decision(module(3), 6s)));
  trial.cluster.trigger_config = proposing(trial.config, "0");
  start_cold(trial);
  carry_out(RollRun{RunNumber{2}});
  EXPECT_THAT(gaps_of(waiting), IsEmpty());
  EXPECT_THAT(modules_of(trial, answered(trial.submit(decision()))), ElementsAre(0, 1, 2, 3));

  carry_out(SetPhase{RunNumber{2}, RunPhase::stopped});
  trial.cluster.trigger_config = proposing(trial.config, "0-1");
  start_cold(trial);
  carry_out(StartRun{RunNumber{3}});
  EXPECT_THAT(modules_of(trial, answered(trial.submit(decision()))), ElementsAre(0, 1));
}

TEST_P(Scenario, AStartWaitsForASpareThatTheLogHasInService) {
  Trial& trial = begin(staged_config());
  carry_out(SetRetired{StorageId{3}, false});
  trial.run_for(2s);
  trial.faults.crash(trial.node(Role::storage, 3), 15s);
  lose_trigger_nodes_and_etcd();
  trial.run_for(13s);
  EXPECT_EQ(trial.office().epoch, Epoch{0});
}

TEST_P(Scenario, APlanGainsSparesThatAreNotThere) {
  Config plan = small_config({.storage = 5});
  Config earlier = plan;
  earlier.nodes.resize(plan.nodes_of(Role::storage)[3].id.value);
  plan.nodes[earlier.nodes.size()].is_spare = plan.nodes.back().is_spare = true;
  Trial& trial = begin(plan, [&](Trial& fresh) {
    fresh.cluster.trigger_config = earlier;
    keep_spares_off(fresh);
  });
  EXPECT_THAT(trial.ledger.state().retired, IsEmpty());
  trial.cluster.trigger_config.reset();
  for (int starts = 0; starts < 2; ++starts) {
    lose_trigger_nodes_and_etcd();
    EXPECT_EQ(answered(trial.submit(decision(AllModules{}, 2s)), 5s).complete, true);
    EXPECT_THAT(trial.ledger.state().drained, ElementsAre(StorageId{3}, StorageId{4}));
  }
  trial.cluster.start_all();
}

}  // namespace
}  // namespace pluck::sim
