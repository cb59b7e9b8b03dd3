// A host that has rings, a builder and a storage node is lost. Only the triggers on its links may notice.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::Each;
using testing::Field;

constexpr uint32_t hosts = 6;
constexpr Duration outage = 5s;

/// Striped, the even modules have a link on each of the first three hosts, and the odd ones on the others.
Config folded_config() {
  Config config = small_config({.readouts = hosts, .builders = hosts, .storage = hosts});
  config.detector.links_per_module = 3;
  config.layout = LinkLayout::striped;
  for (Node& node : config.nodes) {
    if (node.role == Role::builder || node.role == Role::storage) {
      node.host = config.nodes_of(Role::readout)[node.index].host;
    }
  }
  return config;
}

/// Traffic on a module that has a link on the first host, and on one that has none.
class Stream {
 public:
  explicit Stream(Trial& trial) : trial_(trial) {}

  void play(Duration length) {
    for (; length > 0s; length -= 20ms) {
      touching_.push_back(submit(0));
      bystanders_.push_back(submit(1));
      trial_.run_for(20ms);
    }
  }
  void lose_the_host(Duration length = outage) {
    trial_.faults.power_off(trial_.node(Role::readout, 0).host, length);
  }

  /// Nothing was refused, and records lack only the host's own links.
  void expect_all_saved() {
    trial_.await("all records", [&] {
      return std::ranges::none_of(touching_, &Attempt::is_open) &&
             std::ranges::none_of(bystanders_, &Attempt::is_open);
    });
    for (const Attempt* attempt : touching_) {
      ASSERT_TRUE(attempt->complete.has_value()) << attempt->decision.key;
      EXPECT_THAT(trial_.ledger.find(*attempt->trigger)->missing, Each(Field(&Gap::link, LinkId{0})));
    }
    EXPECT_THAT(bystanders_, Each(Field(&Attempt::complete, true)));
  }
  /// The wait that this part of the bystanders do not exceed.
  Duration bystanders_wait(double part) const {
    std::vector<Duration> waits;
    for (const Attempt* attempt : bystanders_) {
      waits.push_back(attempt->heard_at - attempt->sent_at);
    }
    std::ranges::sort(waits);
    return waits[std::lround(part * static_cast<double>(waits.size() - 1))];
  }

 private:
  const Attempt* submit(uint32_t module) {
    return &trial_.submit({.key = fmt::format("m{}-{}", module, bystanders_.size()),
                           .t = trial_.loop.clock(),
                           .before = 1ms,
                           .selector = ListedModules{{ModuleId{module}}}});
  }

  Trial& trial_;
  std::vector<const Attempt*> touching_;
  std::vector<const Attempt*> bystanders_;
};

TEST_P(Scenario, ALostHostCostsOnlyItsOwnLinks) {
  Stream stream(begin(folded_config()));
  stream.play(500ms);
  stream.lose_the_host();
  stream.play(outage + 2s);
  stream.expect_all_saved();
  EXPECT_LT(stream.bystanders_wait(0.9), 100ms);
  EXPECT_LT(stream.bystanders_wait(1), 2s);
}

TEST_P(Scenario, TheOtherHostsOfAGroupAreFetchedWhileOneIsDead) {
  Trial& trial = begin(folded_config());
  Stream stream(trial);
  stream.lose_the_host();
  stream.play(200ms);
  trial.run_for(1500ms);
  // The records are not saved yet, and these samples are nowhere but in packs from now on.
  trial.faults.power_off(trial.node(Role::readout, 1).host, 200ms);
  stream.expect_all_saved();
}

TEST_P(Scenario, AnotherGroupsBuilderStandsInForOneThatIsCutFromItsNode) {
  Config config = folded_config();
  config.detector.links_per_module = 1;
  config.detector.modules = hosts;
  config.selection.weights.resize(hosts, 1);
  Trial& trial = begin(config);
  trial.faults.cut(trial.node(Role::builder, 0).id, trial.node(Role::readout, 0).id, 20s);
  const Attempt& attempt = trial.submit(decision(module(0)));
  EXPECT_EQ(answered(attempt, 2s).complete, true);
}

TEST_P(Scenario, ALateTriggerGetsWhatAnEarlierOneLostToANodeThatIsBack) {
  Trial& trial = begin(folded_config());
  trial.faults.crash(trial.node(Role::readout, 0), outage);
  trial.run_for(outage - 300ms);
  Decision window = decision(module(0));
  EXPECT_EQ(answered(trial.submit(window), 300ms).complete, false);
  trial.run_for(1500ms);
  window.key = "late";
  EXPECT_EQ(answered(trial.submit(window)).complete, true);
}

TEST_P(Scenario, ANewLeaderFinishesWhatWaitedForADeadHost) {
  Trial& trial = begin(folded_config());
  Stream stream(trial);
  stream.play(500ms);
  stream.lose_the_host();
  stream.play(trial.loop.random().between(100ms, 3s));
  trial.faults.crash(trial.leader(), 2s);
  stream.play(outage);
  stream.expect_all_saved();
  EXPECT_LT(stream.bystanders_wait(1), 3s);
}

TEST_P(Scenario, ARunIsRolledWhileAHostIsDead) {
  Trial& trial = begin(folded_config());
  Stream stream(trial);
  stream.play(500ms);
  stream.lose_the_host();
  stream.play(trial.loop.random().between(100ms, 2s));
  trial.command(RollRun{RunNumber{2}});
  stream.play(outage);
  stream.expect_all_saved();
  EXPECT_EQ(trial.answers.open_commands(), 0);
  EXPECT_LT(stream.bystanders_wait(1), 2s);
}

}  // namespace
}  // namespace pluck::sim
