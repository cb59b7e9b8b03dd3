// How the sequencer shares out its places and its steps. A step takes no time here, so these count work.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "core/limit.h"
#include "format/configuration.h"
#include "format/pace_messages.h"
#include "sim/scenarios/scenario.h"
#include "trigger/model/budget.h"
#include "trigger/model/key_index.h"

namespace pluck::sim {
namespace {

/// Sees each message of one kind as it is sent, for as long as it exists.
template <class Body>
class Listener {
 public:
  Listener(Trial& trial, std::function<void(NodeId to, const Body&)> hear)
      : network_(trial.cluster.network), earlier_(network_.tap) {
    network_.tap = [this, hear](NodeId from, NodeId to, std::vector<Message>& messages) {
      dispatch<Body>(messages.front(), [&](const Body& body) { hear(to, body); });
      earlier_(from, to, messages);
    };
  }
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener() { network_.tap = earlier_; }

 private:
  SimNetwork& network_;
  decltype(SimNetwork::tap) earlier_;
};

class Sequencer : public Scenario {
 protected:
  void TearDown() override {
    Scenario::TearDown();
    Limit::shrink = nullptr;
  }
};

constexpr int places = 4096;  // What the reserved share leaves of 2^20.

Config with_few_places() {
  Config config = small_config();
  config.detector.sample_period = 1ms;
  config.shares = {{"reserved", 255.0 / 256}};
  config.buffer = 6s;
  config.hold = 256 * 500ms;
  config.max_wait = 256 * 2s;
  return config;
}

TEST_P(Sequencer, TriggersThatWaitForASilentNodeLeaveOthersAQuarterOfThePlaces) {
  Trial& trial = begin(with_few_places());
  trial.faults.pause(trial.node(Role::readout, 1).id, 4s);
  trial.run_for(2s);
  std::vector<const Attempt*> on_silent;
  while (on_silent.size() < places) {
    on_silent.push_back(&trial.submit(decision(module(3))));
  }
  trial.run_for(1s);
  EXPECT_EQ(std::ranges::count(on_silent, RefusalReason::busy, &Attempt::refusal), places / 4);
  EXPECT_EQ(answered(trial.submit(decision(module(0))), 250ms).complete, true);
  EXPECT_EQ(answered(*on_silent.front()).complete, true);
}

TEST_P(Sequencer, SoDoTriggersThatComeEarly) {
  Trial& trial = begin(with_few_places());
  std::vector<const Attempt*> early;
  while (early.size() < places) {
    early.push_back(&trial.submit(decision(module(3), 5s)));
  }
  trial.run_for(1s);
  EXPECT_EQ(std::ranges::count(early, RefusalReason::busy, &Attempt::refusal), places / 4);
  EXPECT_EQ(answered(trial.submit(decision(module(3))), 250ms).complete, true);
  EXPECT_EQ(answered(*early.front()).complete, true);
}

TEST_P(Sequencer, TriggersThatWaitForASilentNodeTakeNoPlacesOnTheOthers) {
  constexpr int windows = 64;
  Limit::shrink = [](const Limit& limit) {
    return limit.name == "windows on a node" ? size_t{windows} : limit.usual;
  };
  Config config = small_config();
  config.buffer = 8s;
  Trial& trial = begin(config);
  trial.faults.pause(trial.node(Role::readout, 1).id, 6s);
  trial.run_for(2s);
  std::vector<const Attempt*> waiting;
  while (waiting.size() < windows * 3 / 4) {
    waiting.push_back(&trial.submit(decision(ListedModules{{ModuleId{0}, ModuleId{1}, ModuleId{3}}})));
    trial.run_for(50ms);
  }
  EXPECT_EQ(answered(trial.submit(decision(module(0))), 250ms).complete, true);
  for (const Attempt* each : waiting) {
    EXPECT_EQ(answered(*each).complete, true);
  }
}

TEST_P(Sequencer, RollsARunOverBeforeItRunsOutOfNumbers) {
  Limit::shrink = [](const Limit& limit) {
    return limit.name == "triggers of a run" ? size_t{10} : limit.usual;
  };
  Trial& trial = begin();
  for (int count = 0; count < 25; ++count) {
    EXPECT_EQ(answered(trial.submit(decision())).complete, true);
  }
  EXPECT_EQ(trial.ledger.state().run, RunNumber{3});
  EXPECT_EQ(trial.ledger.state().counts.accepted, 5);
}

TEST_P(Sequencer, ClientsAreAskedToSpaceTheirBatchesOnlyWhileManyAsk) {
  constexpr size_t clients = 100;
  Trial& trial = begin();
  std::map<NodeId, std::vector<Duration>> told;
  const Listener<BatchPace> listener(trial,
                                     [&](NodeId to, BatchPace pace) { told[to].push_back(pace.interval); });
  while (trial.senders.size() < clients) {
    trial.senders.emplace_back(trial.cluster.network, trial.config, "crowd",
                               [&trial](const Attempt& attempt) { trial.answers.check(attempt); });
    answered(trial.submit(decision(), trial.senders.size() - 1));
  }
  const auto ask_at_once = [&](size_t senders) {
    for (size_t sender = 0; sender < senders; ++sender) {
      trial.submit(decision(module(0), 300ms), sender);
    }
    trial.run_for(200ms);
  };
  const auto told_last = [&](Duration interval) {
    return std::ranges::count(trial.senders, interval,
                              [&](const Sender& sender) { return told.at(sender.place()).back(); });
  };
  ask_at_once(24);
  EXPECT_THAT(told, testing::IsEmpty());
  ask_at_once(clients);
  EXPECT_EQ(told_last(4ms), clients);
  for (const Sender& sender : trial.senders) {
    EXPECT_TRUE(sender.attempts().back().trigger.has_value());
  }
  trial.run_for(500ms);
  EXPECT_EQ(told_last(0ms), clients);
  EXPECT_THAT(told, testing::Each(testing::Pair(testing::_, testing::SizeIs(testing::Le(4)))));
}

/// The ledger checks each trigger's modules by its run's seed.
TEST_P(Sequencer, DecisionsBehindARollAreDrawnByTheNewRunsSeed) {
  Trial& trial = begin();
  answered(trial.submit(decision()));
  Reconfigure other_seed{checksum_of(trial.config.source), configured_by(trial.config)};
  ++other_seed.next.selection.seed;
  carry_out(other_seed);
  // So the porter has made its batches before the sequencer sees the command.
  SimWorld& sequencer = trial.cluster.world(trial.leader());
  sequencer.set_step_time(20ms);
  trial.command(RollRun{RunNumber{2}});
  std::vector<const Attempt*> attempts;
  while (attempts.size() < 1500) {
    attempts.push_back(&trial.submit(decision(RandomModules{1}, 1s, 1ms)));
  }
  trial.run_for(200ms);
  sequencer.set_step_time(0ns);
  for (const Attempt* attempt : attempts) {
    ASSERT_EQ(answered(*attempt).complete, true);
  }
  EXPECT_EQ(run_of(attempts.back()->trigger.value()), RunNumber{2});
}

/// It is expected to fail.
TEST_P(Sequencer, RequestsForTheStatusAreAnsweredWithinABudget) {
  struct Deaf : Machine {
    bool on_message(Peer /*peer*/, const Message& /*message*/) override { return true; }
    Instant step() override { return never; }
  } deaf;
  Trial& trial = begin(whole_detector_config(LinkLayout::striped));
  SimWorld& asker = trial.cluster.network.start(trial.cluster.network.add_client());
  asker.dial(trial.leader().id);
  asker.run(deaf);
  trial.run_for(100ms);
  std::map<Duration, int64_t> modules;  // By round of the leader.
  const Listener<TriggerStatus> listener(trial, [&](NodeId /*to*/, const TriggerStatus& status) {
    modules[trial.loop.elapsed()] += std::ssize(status.modules);
  });
  trial.faults.pause(trial.leader().id, 20ms);
  for (int count = 0; count < 1000; ++count) {
    asker.send(peer_of(trial.leader()), AskStatus{});
  }
  trial.run_for(100ms);
  asker.crash();
  ASSERT_FALSE(modules.empty());
  const int64_t most = std::ranges::max(modules | std::views::values);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(most, Budget::for_a_loop) << "bug 106: one round answers all", "bug 106");
}

/// So a trickle of them has workers decode all of the log again. It is expected to fail.
TEST_P(Sequencer, ARetryOlderThanTheKeysCostsLittleHoweverFullItsPageIs) {
  Trial& trial = begin();
  const Decision old = trial.submit(decision(module(0), 0s, 1ms)).decision;
  for (int count = 0; count < 3000; ++count) {
    trial.submit(decision(module(0), 0s, 1ms));
  }
  trial.run_for(key_retention(trial.config) + 1s);
  uint64_t largest_read = 0;
  const Listener<GetBlob> listener(trial, [&](NodeId /*to*/, const GetBlob& get) {
    largest_read = std::max<uint64_t>(largest_read, get.range.size());
  });
  ASSERT_EQ(answered(trial.submit(old)).complete, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(largest_read, 16U << 10) << "bug 660: it reads whole pages", "bug 660");
}

TEST_P(Sequencer, ARetryWithinTheBufferReadsNothingFromTheLog) {
  Trial& trial = begin();
  const Decision old = trial.submit(decision(module(0), 0s, 1ms)).decision;
  trial.run_for(trial.config.buffer);
  size_t reads = 0;
  const Listener<GetBlob> listener(trial, [&](NodeId /*to*/, const GetBlob& /*get*/) { ++reads; });
  ASSERT_EQ(answered(trial.submit(old)).complete, true);
  EXPECT_EQ(reads, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Sequencer, testing::Range<uint64_t>(1, 3), testing::PrintToStringParamName());

}  // namespace
}  // namespace pluck::sim
