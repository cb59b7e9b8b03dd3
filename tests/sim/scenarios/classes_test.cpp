// Who waits for whom, and what is fetched twice.
#include "format/builder_messages.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using Attempts = std::vector<const Attempt*>;

/// Notes the jobs that go out, and can keep the leader from hearing that those of one class are done.
class JobTap {
 public:
  explicit JobTap(Trial& trial) : trial_(trial), other_tap_(trial.cluster.network.tap) {
    trial.cluster.network.tap = std::bind_front(&JobTap::see, this);
  }
  JobTap(const JobTap&) = delete;
  JobTap& operator=(const JobTap&) = delete;
  /// New builders make the leader hand out again what was held up.
  ~JobTap() {
    trial_.cluster.network.tap = other_tap_;
    for (const Node& node : trial_.config.nodes_of(Role::builder)) {
      trial_.faults.crash(node, 10ms);
    }
  }

  int64_t samples_in(JobClass job_class) const { return samples_[job_class]; }

  std::optional<JobClass> held_up;
  std::optional<NodeId> stuck;  ///< A builder, all of whose jobs are held up.

 private:
  void see(NodeId from, NodeId to, std::vector<Message>& messages) {
    other_tap_(from, to, messages);
    const Message message = messages.front();
    dispatch<Job>(message, std::bind_front(&JobTap::note, this));
    dispatch<JobDone>(message, [&](const JobDone& done) {
      if (classes_[{done.epoch, done.number}] == held_up || from == stuck) {
        messages.clear();
      }
    });
  }

  void note(const Job& job) {
    classes_[{job.epoch, job.number}] = job.job_class;
    for (const ModuleRanges& wanted : job.wanted) {
      for (const SampleRange range : wanted.ranges) {
        samples_[job.job_class] += range.size();
      }
    }
  }

  Trial& trial_;
  ByClass<int64_t> samples_;
  decltype(SimNetwork::tap) other_tap_;
  std::map<std::pair<Epoch, JobNumber>, JobClass> classes_;
};

Duration longest_wait(const Attempts& attempts) {
  Duration longest{};
  for (const Attempt* attempt : attempts) {
    longest = std::max(longest, attempt->complete ? attempt->heard_at - attempt->sent_at : Duration::max());
  }
  return longest;
}

bool is_busy(const Attempt* attempt) {
  return attempt->refusal == RefusalReason::busy;
}

/// Both readout nodes on one host, so that all modules are in one group.
Config one_group_config() {
  Config config = small_config();
  const std::span<const Node> readouts = config.nodes_of(Role::readout);
  for (const Role role : {Role::link, Role::readout}) {
    config.nodes[config.nodes_of(role).back().id.value].host = readouts.front().host;
  }
  return config;
}

TEST_P(Scenario, BystandersDoNotTravelWithAHotModule) {
  Trial& trial = begin(one_group_config());
  Attempts hot;
  Attempts bystanders;
  const auto play = [&](Duration length) {
    hot.clear();
    bystanders.clear();
    for (; length > 0s; length -= 10ms) {
      hot.push_back(&trial.submit(decision(module(0), -50ms, 20ms)));
      bystanders.push_back(&trial.submit(decision(module(3), -50ms, 1ms)));
      trial.run_for(10ms);
    }
  };
  trial.cluster.network.set_delay(trial.node(Role::readout, 0).id, 200ms);
  play(300ms);
  play(1s);
  trial.run_for(1s);
  EXPECT_GT(longest_wait(hot), 200ms);
  EXPECT_LT(longest_wait(bystanders), 100ms);
}

/// Plays 6 s of triggers on both readout hosts, which share the builders, with slow ports everywhere.
void expect_quick_beside_last_host(Trial& trial, const std::function<Decision(uint32_t, Duration)>& on) {
  trial.cluster.network.conditions.host_bytes_per_second = 1e6;
  trial.run_for(1s);
  Attempts hot;
  Attempts bystanders;
  while (hot.size() < 300) {
    hot.push_back(&trial.submit(on(3, 20ms)));
    bystanders.push_back(&trial.submit(on(0, 1ms)));
    trial.run_for(20ms);
  }
  trial.run_for(1s);
  EXPECT_GT(longest_wait(hot), 1s);
  EXPECT_LT(longest_wait(bystanders), 1s);
  const auto is_quick = [](const Attempt* attempt) { return longest_wait({attempt}) < 100ms; };
  EXPECT_GT(std::ranges::count_if(bystanders, is_quick), 200);
}

TEST_P(Scenario, APausedHostCostsOtherHostsTriggersLittle) {
  Trial& trial = begin();
  trial.faults.pause(trial.node(Role::readout, 1).id, 8s);
  expect_quick_beside_last_host(
      trial, [&](uint32_t on, Duration length) { return decision(module(on), 0s, length); });
}

TEST_P(Scenario, AHostWhoseRepliesAreLateCostsOtherHostsTriggersLittle) {
  Trial& trial = begin();
  trial.faults.delay(trial.node(Role::readout, 1).id, 700ms, 8s);
  expect_quick_beside_last_host(
      trial, [&](uint32_t on, Duration length) { return decision(module(on), 0s, length); });
}

TEST_P(Scenario, AFullBulkClassMakesOnlyTheHotModulesBusy) {
  Config config = one_group_config();
  config.max_wait = 500ms;
  Trial& trial = begin(config);
  JobTap tap(trial);
  tap.held_up = JobClass::bulk;
  Attempts hot;
  Attempts bystanders;
  while (hot.size() < 300) {
    hot.push_back(&trial.submit(decision(module(0), -50ms, 10ms)));
    bystanders.push_back(&trial.submit(decision(module(3), -50ms, 1ms)));
    trial.run_for(10ms);
  }
  trial.run_for(200ms);
  EXPECT_TRUE(std::ranges::all_of(std::span(hot).subspan(100), is_busy));
  EXPECT_LT(longest_wait(bystanders), 100ms);
}

TEST_P(Scenario, AFloodOfTriggersOnAllModulesNeitherDelaysSmallOnesNorMakesThemBusy) {
  Config config = one_group_config();
  config.detector.modules = 40;
  config.selection.weights.resize(config.detector.modules, 1);
  config.max_wait = 500ms;
  Trial& trial = begin(config);
  JobTap tap(trial);
  Attempts wide;
  Attempts small;
  const auto play = [&](Duration length, int wide_ones) {
    wide.clear();
    small.clear();
    for (; length > 0s; length -= 20ms) {
      for (int count = 0; count < wide_ones; ++count) {
        wide.push_back(&trial.submit(decision(AllModules{}, -50ms, 1ms)));
      }
      small.push_back(&trial.submit(decision(module(3), -50ms, 1ms)));
      trial.run_for(20ms);
    }
  };
  play(1s, 1);
  EXPECT_EQ(tap.samples_in(JobClass::bulk), 0);
  play(500ms, 10);
  tap.held_up = JobClass::bulk;
  play(1500ms, 10);
  trial.run_for(200ms);
  EXPECT_TRUE(std::ranges::all_of(std::span(wide).subspan(400), is_busy));
  EXPECT_LT(longest_wait(small), 100ms);
}

TEST_P(Scenario, AFloodThatIsOverMakesNoTriggerBusyForAnotherModulesBacklog) {
  Config config = one_group_config();
  config.detector.modules = 40;
  config.selection.weights.resize(config.detector.modules, 1);
  config.max_wait = 500ms;
  Trial& trial = begin(config);
  JobTap tap(trial);
  tap.held_up = JobClass::bulk;
  ListedModules others;
  for (ModuleId other{1}; other.value < config.detector.modules; ++other) {
    others.modules.push_back(other);
  }
  Attempts wide;
  for (int turn = 0; turn < 150; ++turn) {
    for (int count = 0; count < (turn < 40 ? 10 : 1); ++count) {
      wide.push_back(&trial.submit(decision(others, -50ms, 100us)));
    }
    trial.submit(decision(module(0), -50ms, 10ms));
    trial.submit(decision(module(3), -60ms, 100us));
    trial.run_for(20ms);
  }
  trial.run_for(200ms);
  EXPECT_TRUE(is_busy(wide[399]));
  EXPECT_LT(longest_wait({wide.end() - 50, wide.end()}), 100ms);
}

TEST_P(Scenario, ABuilderThatFinishesNothingHoldsUpAFloodNoLongerThanOtherSmallTriggers) {
  Config config = small_config();
  config.detector = {.modules = 40, .links_per_module = 1, .channels = 1, .sample_period = 1ms};
  config.selection.weights.resize(config.detector.modules, 1);
  Trial& trial = begin(config);
  JobTap tap(trial);
  Attempts wide;
  for (int turn = 0; turn < 250; ++turn) {
    if (turn == 50) {
      EXPECT_GT(tap.samples_in(JobClass::bulk), 0);
      tap.stuck = trial.node(Role::builder, 0).id;
    }
    for (int count = 0; count < 10; ++count) {
      wide.push_back(&trial.submit(decision(AllModules{}, -50ms, 1ms)));
    }
    trial.run_for(20ms);
  }
  trial.run_for(2s);
  EXPECT_GT(longest_wait(wide), 1s);
  EXPECT_LT(longest_wait(wide), 2s);
}

TEST_P(Scenario, AModestClientGoesPastTheNormalBacklogOfAnother) {
  Config config = one_group_config();
  config.max_wait = 1s;
  config.shares = {{"beam", 0.5}};
  Trial& trial = begin(config);
  JobTap tap(trial);
  tap.held_up = JobClass::normal;
  Attempts greedy;
  Attempts modest;
  while (greedy.size() < 200) {
    Decision beam = decision(AllModules{}, -50ms, 5ms);
    beam.type = "beam";
    trial.submit(beam);
    greedy.push_back(&trial.submit(decision(module(0), -55ms, 1ms)));
    modest.push_back(&trial.submit(decision(module(3), -55ms, 1ms), 1));
    trial.run_for(10ms);
  }
  trial.run_for(200ms);
  EXPECT_TRUE(std::ranges::all_of(std::span(greedy).subspan(100), is_busy));
  EXPECT_LT(longest_wait({modest.begin() + 50, modest.end()}), 100ms);
}

TEST_P(Scenario, AReservedTypeKeepsItsShareWhileSomeOfItsTriggersWaitForASilentNode) {
  Config config = small_config();
  config.buffer = 10s;
  config.max_wait = 1s;
  config.shares = {{"beam", 1e-4}};  // About 25 of its triggers on all modules.
  Trial& trial = begin(config);
  JobTap tap(trial);
  tap.held_up = JobClass::normal;
  trial.faults.pause(trial.node(Role::readout, 1).id, 7s);
  const auto beam = [&](Selector selector) {
    Decision next = decision(std::move(selector), 0s, 5ms);
    next.type = "beam";
    return &trial.submit(next);
  };
  Attempts ordinary;
  Attempts elsewhere;
  while (ordinary.size() < 60) {
    beam(AllModules{});
    elsewhere.push_back(beam(module(0)));
    ordinary.push_back(&trial.submit(decision(module(0), -50ms, 1ms)));
    trial.run_for(100ms);
  }
  EXPECT_TRUE(std::ranges::all_of(std::span(ordinary).subspan(20), is_busy));
  EXPECT_LT(longest_wait(elsewhere), 100ms);
}

Config config_with(Geometry detector, Shape shape = {}) {
  Config config = small_config(shape);
  config.detector = detector;
  config.selection.weights.assign(detector.modules, 1);
  return config;
}

/// A module has 4 MB/s. The one builder takes the first 6 MB of a large trigger, and the rest queues.
Config config_with_bytes() {
  return config_with({.modules = 3, .links_per_module = 1, .channels = 200, .sample_period = 100us},
                     {.builders = 1});
}

TEST_P(Scenario, ATinyTriggerFetchesAgainToOvertakeALargeOne) {
  Trial& trial = begin(config_with_bytes());
  JobTap tap(trial);
  tap.held_up = JobClass::bulk;
  accepted(trial.submit(decision(AllModules{}, 0s, 1500ms)));
  EXPECT_EQ(answered(trial.submit(decision(module(1), -300ms, 10ms))).complete, true);
  EXPECT_EQ(tap.samples_in(JobClass::normal), 100);
}

TEST_P(Scenario, AHugeTriggerMakesNoModuleBusyThatIsOverItsShare) {
  Config config = config_with_bytes();
  config.max_wait = 400ms;
  config.hold = 4s;
  Trial& trial = begin(config);
  JobTap tap(trial);
  tap.held_up = JobClass::bulk;
  accepted(trial.submit(decision(AllModules{}, 0s, 1500ms)));
  Attempts hot;
  while (hot.size() < 100) {
    hot.push_back(&trial.submit(decision(module(0), -50ms, 10ms)));
    trial.run_for(10ms);
  }
  trial.run_for(200ms);
  EXPECT_LT(longest_wait(hot), 200ms);
}

TEST_P(Scenario, AHugeTriggerHoldsUpNoFloodOfTriggersOnAllModules) {
  Config config = config_with({.modules = 40, .links_per_module = 1, .channels = 15, .sample_period = 100us},
                              {.builders = 1});
  config.max_wait = 400ms;
  config.hold = 4s;
  Trial& trial = begin(config);
  JobTap tap(trial);
  Attempts wide;
  const auto play = [&](Duration length) {
    for (wide.clear(); length > 0s; length -= 20ms) {
      for (int count = 0; count < 10; ++count) {
        wide.push_back(&trial.submit(decision(AllModules{}, 0s, 1ms)));
      }
      trial.run_for(20ms);
    }
    trial.run_for(100ms);
  };
  play(500ms);
  EXPECT_GT(tap.samples_in(JobClass::bulk), 0);
  tap.held_up = JobClass::bulk;
  accepted(trial.submit(decision(AllModules{}, -50ms, 1500ms)));
  play(1s);
  EXPECT_LT(longest_wait(wide), 200ms);
}

TEST_P(Scenario, ASizeableTriggerDoesNotWaitForALargeOne) {
  Trial& trial = begin(config_with_bytes());
  JobTap tap(trial);
  tap.held_up = JobClass::bulk;
  const Decision large = decision(AllModules{}, -10ms, 1500ms);
  const Decision tail = decision(AllModules{}, -10ms, 400ms);
  const Decision whole = decision(module(0), -10ms, 1500ms);
  accepted(trial.submit(large));
  EXPECT_EQ(answered(trial.submit(tail)).complete, true);
  EXPECT_EQ(tap.samples_in(JobClass::normal), 3 * 4000);

  trial.run_for(250ms);
  EXPECT_EQ(answered(trial.submit(whole)).complete, true);
}

TEST_P(Scenario, AShortWindowOnAllModulesIsNoBulkWork) {
  Trial& trial =
      begin(config_with({.modules = 40, .links_per_module = 1, .channels = 1, .sample_period = 100us}));
  const JobTap tap(trial);
  answered(trial.submit(decision(AllModules{}, -500ms, 1ms)));
  EXPECT_EQ(tap.samples_in(JobClass::normal), 40 * 10);
}

TEST_P(Scenario, AHoldAreaThatIsAllButFullTakesTheWindowsThatFit) {
  Trial& trial = begin();
  accepted(trial.submit(decision(module(0), 5s, trial.config.hold - 50ms)));
  trial.run_for(100ms);
  const Attempt& nested = trial.submit(decision(module(0), 4s, 500ms));
  const Attempt& beyond = trial.submit(decision(module(0), 6s, 500ms));
  EXPECT_EQ(answered(nested).complete, true);
  EXPECT_TRUE(is_busy(&answered(beyond)));
}

TEST_P(Scenario, AnInheritedTriggerKeepsItsReservedShare) {
  Config config = small_config();
  config.shares = {{"beam", 0.25}};
  Trial& trial = begin(config);
  const JobTap tap(trial);
  Decision beam = decision(module(0), 4s);
  beam.type = "beam";
  const Attempt& early = accepted(trial.submit(beam));
  trial.faults.crash(trial.leader(), 2s);
  answered(early);
  EXPECT_EQ(tap.samples_in(JobClass::reserved), 100);
}

}  // namespace
}  // namespace pluck::sim
