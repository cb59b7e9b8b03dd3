// A host that has rings, a builder and a storage node is lost. Only the triggers on its links may notice.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::Each;
using testing::Field;

constexpr Duration outage = 5s;

/// Its hold has room for a quarter of the buffer.
Config short_hold_config() {
  Config config = folded_config();
  config.buffer = 4s;
  config.hold = 1s;
  return config;
}

/// Traffic on a module that has a link on the first host, and on one that has none.
class Stream {
 public:
  struct Windows {
    Duration every = 20ms;
    Duration length = 1ms;
  };
  /// Each is half of a module's frames. Long windows are planned in another way.
  static constexpr Windows many_short{20ms, 4ms};
  static constexpr Windows few_long{100ms, 45ms};

  explicit Stream(Trial& trial) : trial_(trial) {}
  Stream(Trial& trial, Windows windows) : trial_(trial), windows_(windows) {}

  void play(Duration length) {
    for (; length > 0s; length -= windows_.every) {
      touching_.push_back(submit(0));
      bystanders_.push_back(submit(1));
      trial_.run_for(windows_.every);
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
  /// The same, but for the triggers that were `busy` on the host's module. Returns when the last of those was
  /// sent.
  std::optional<Duration> expect_all_saved_or_busy() {
    trial_.await("all answers", [&] { return std::ranges::none_of(touching_, &Attempt::is_open); });
    std::optional<Duration> last_busy;
    std::erase_if(touching_, [&](const Attempt* attempt) {
      last_busy = attempt->refusal == RefusalReason::busy ? attempt->sent_at : last_busy;
      return attempt->refusal == RefusalReason::busy;
    });
    EXPECT_GE(windows_.length * touching_.size(), trial_.config.hold / 4);
    expect_all_saved();
    return last_busy;
  }
  const std::vector<const Attempt*>& touching() const { return touching_; }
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
                           .before = windows_.length,
                           .selector = ListedModules{{ModuleId{module}}}});
  }

  Trial& trial_;
  Windows windows_;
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
  config.detector.modules = config.nodes_of(Role::readout).size();
  config.selection.weights.resize(config.detector.modules, 1);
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

TEST_P(Scenario, ASlowTakeoverDoesNotBeginTheWaitForADeadHostAnew) {
  Config config = folded_config();
  config.buffer = config.hold = 8s;
  Trial& trial = begin(config);
  Stream stream(trial, {.every = 200ms});
  stream.lose_the_host(20s);
  stream.play(6s);
  const Node& leader = trial.leader();
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    node.id == leader.id ? trial.faults.crash(node, 1h) : trial.faults.pause(node.id, 2500ms);
  }
  trial.run_for(2500ms + 4s);
  EXPECT_FALSE(stream.touching().at(10)->is_open());
  stream.expect_all_saved();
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

/// Their hosts go on.
void crash_all(Trial& trial, Role role, Duration length) {
  for (const Node& node : trial.config.nodes_of(role)) {
    trial.faults.crash(node, length);
  }
}

/// The seeds take turns.
Stream::Windows half_of_the_samples(uint64_t seed) {
  return seed % 2 == 0 ? Stream::many_short : Stream::few_long;
}

TEST_P(Scenario, AModuleThatIsHalfWantedIsBusyOnlyWhileItsDeadHostIsWaitedFor) {
  Trial& trial = begin(short_hold_config());
  Stream stream(trial, half_of_the_samples(GetParam()));
  stream.play(500ms);
  const Duration lost_at = trial.loop.elapsed();
  stream.lose_the_host(9s);
  stream.play(8s);
  const std::optional<Duration> last_busy = stream.expect_all_saved_or_busy();
  ASSERT_TRUE(last_busy);
  EXPECT_LT(*last_busy, lost_at + trial.config.ring_length() + 500ms);
}

TEST_P(Scenario, NorIsItBusyForLongerAfterATakeoverAndARoll) {
  Trial& trial = begin(short_hold_config());
  Stream stream(trial, half_of_the_samples(GetParam()));
  const Duration lost_at = trial.loop.elapsed();
  stream.lose_the_host(9s);
  stream.play(2800ms);
  trial.command(RollRun{RunNumber{2}});
  stream.play(200ms);
  trial.run_for(400ms);
  trial.faults.crash(trial.leader(), 2s);
  trial.await("a takeover", [&, epoch = trial.office().epoch] { return trial.office().epoch > epoch; });
  stream.play(4s);
  EXPECT_LT(stream.expect_all_saved_or_busy(), lost_at + trial.config.ring_length() + 1s);
}

TEST_P(Scenario, AModuleIsNotBusyForTriggersThatAlsoNameOneThatIsWhollyOnTheDeadHost) {
  Config config = small_config();
  config.buffer = 4s;
  config.hold = 1s;
  Trial& trial = begin(config);
  trial.faults.power_off(trial.node(Role::readout, 0).host, 7s);
  const Stream::Windows windows = half_of_the_samples(GetParam());
  std::vector<const Attempt*> attempts;
  for (Duration played{}; played < 4s; played += windows.every) {
    attempts.push_back(
        &trial.submit(decision(ListedModules{{ModuleId{0}, ModuleId{3}}}, 0s, windows.length)));
    trial.run_for(windows.every);
  }
  // Most of the hold is free for this one.
  EXPECT_EQ(answered(trial.submit(decision(module(3), 0s, 800ms))).complete, true);
  Duration taken{};
  for (const Attempt* attempt : attempts) {
    if (answered(*attempt).refusal != RefusalReason::busy) {
      EXPECT_THAT(gaps_of(*attempt), Each(Field(&Gap::link, testing::Lt(LinkId{2}))));
      const Geometry& detector = trial.config.detector;
      taken += whole_frames(detector.samples_in(attempt->decision.window())).size() * detector.sample_period;
    }
  }
  EXPECT_GE(taken, trial.config.hold / 2) << "only a full hold on the dead host may refuse them";
}

TEST_P(Scenario, ANewLeaderTakesWhatHasLeftTheOtherHostsFromInterimRecords) {
  Trial& trial = begin(short_hold_config());
  Stream stream(trial, half_of_the_samples(GetParam()));
  stream.lose_the_host(20s);
  stream.play(1500ms);
  trial.command(RollRun{RunNumber{2}});
  stream.play(1500ms);
  trial.run_for(300ms);
  knock_out_all(Role::trigger, trial.config.ring_length() + 1s);
  stream.expect_all_saved_or_busy();
}

TEST_P(Scenario, AnInterimRecordKeepsItsGapsAndItsTriggerGetsTheLinksThatComeBack) {
  Trial& trial = begin(short_hold_config());
  const LinkId excluded{1};
  carry_out(SetExcluded{{excluded, excluded + 1}, true});
  trial.faults.crash(trial.node(Role::readout, 0), 3s);
  const Attempt& attempt = trial.submit(decision(module(0), 0s, half_of_the_samples(GetParam()).length));
  trial.run_for(1500ms);
  carry_out(SetExcluded{{excluded, excluded + 1}, false});
  trial.faults.crash(trial.leader(), 2s);
  EXPECT_THAT(gaps_of(attempt), testing::ElementsAre(Field(&Gap::link, excluded)));
}

TEST_P(Scenario, ClaimsStayUntilTheInterimRecordIsCommitted) {
  Trial& trial = begin(short_hold_config());
  Stream stream(trial);
  stream.lose_the_host(20s);
  stream.play(500ms);
  trial.run_for(200ms);
  trial.faults.stop_etcd(2s);
  trial.run_for(1500ms);
  crash_all(trial, Role::trigger, trial.config.ring_length());
  stream.expect_all_saved();
}

TEST_P(Scenario, ANodeThatIsBackKeepsItsLinksOfInterimRecords) {
  Trial& trial = begin(short_hold_config());
  Stream stream(trial);
  trial.faults.crash(trial.node(Role::readout, 0), 1800ms);
  stream.play(800ms);
  trial.run_for(800ms);
  crash_all(trial, Role::builder, trial.config.ring_length() + 1s);
  stream.expect_all_saved();
  EXPECT_THAT(stream.touching(), Each(Field(&Attempt::complete, true)));
}

TEST_P(Scenario, ANodeThatComesBackToAStallKeepsAllThatWasTakenWhileItWasSilent) {
  Trial& trial = begin(short_hold_config());
  const Attempt& promised = accepted(trial.submit(decision(module(0), 3s)));
  trial.faults.crash(trial.node(Role::readout, 0), 3300ms);
  Stream stream(trial, Stream::many_short);
  stream.play(2900ms);
  crash_all(trial, Role::builder, trial.config.ring_length() + 2s);
  trial.run_for(1200ms);
  EXPECT_EQ(answered(trial.submit(decision(module(0), 0s, 100ms))).refusal, RefusalReason::busy);
  EXPECT_TRUE(accepted(trial.submit(decision(module(2)))).trigger.has_value());
  EXPECT_TRUE(accepted(trial.submit(decision(module(1)))).trigger.has_value());
  EXPECT_TRUE(stream.expect_all_saved_or_busy());
  EXPECT_THAT(stream.touching(), Each(Field(&Attempt::complete, true)));
  EXPECT_EQ(answered(promised).complete, true);
}

}  // namespace
}  // namespace pluck::sim
