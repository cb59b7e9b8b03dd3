// A leader whose porters and scribe are busy with the least of loads.
#include <ranges>

#include "core/limit.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

class BusyThreads : public Scenario {
 public:
  static void SetUpTestSuite() {
    Limit::shrink = [](const Limit& limit) {
      const bool is_shrunk =
          limit.name == "load of a busy porter" || limit.name == "bytes of a page that needs no scribe";
      return is_shrunk ? limit.least : limit.usual;
    };
  }
  static void TearDownTestSuite() { Limit::shrink = nullptr; }

 protected:
  /// Gives the leader twice as many clients as it has porters. Returns the porter of each.
  std::vector<SimWorld*> gather_clients(Trial& trial) {
    while (trial.senders.size() < 8) {
      trial.senders.emplace_back(trial.cluster.network, trial.config, "crowd",
                                 [&trial](const Attempt& attempt) { trial.answers.check(attempt); });
    }
    for (size_t sender = 0; sender < trial.senders.size(); ++sender) {
      answered(trial.submit(decision(), sender));
    }
    // So that much happens while a client moves.
    for (SimWorld* porter : trial.cluster.world(trial.leader()).branches_named("porter")) {
      porter->set_step_time(10ms);
    }
    return porters_of(trial);
  }
  /// Three are busy at a time.
  static size_t busy_sender(Trial& trial, size_t turn) {
    return (turn / 700 * 3 + trial.loop.random().below(3) * 2) % trial.senders.size();
  }
  static std::vector<SimWorld*> porters_of(Trial& trial) {
    std::map<Peer, SimWorld*> porters;
    for (SimWorld* porter : trial.cluster.world(trial.leader()).branches_named("porter")) {
      for (const auto& [world, peer] : porter->open_peers()) {
        porters[peer] = world;
      }
    }
    const auto all = std::views::values(porters);
    return {all.begin(), all.end()};
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, BusyThreads, testing::Values(1, 2, 3), testing::PrintToStringParamName());

TEST_P(BusyThreads, ClientsMoveBetweenPortersWithNoAnswerLostAndNoDecisionOvertaken) {
  Trial& trial = begin();
  std::vector<SimWorld*> porters = gather_clients(trial);
  std::vector<std::vector<const Attempt*>> attempts(trial.senders.size());
  size_t moves = 0;
  size_t sessions = 0;
  const auto earlier = std::exchange(trial.cluster.network.tap, {});
  trial.cluster.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    sessions += messages.front().kind == Welcome::kind ? 1 : 0;
    earlier(from, to, messages);
  };
  for (size_t turn = 0; turn < 8000; ++turn) {
    const size_t sender = busy_sender(trial, turn);
    attempts[sender].push_back(&trial.submit(decision(module(turn % 4), 50ms, 1ms), sender));
    trial.run_for(300us);
    if (const std::vector<SimWorld*> now = porters_of(trial); now.size() == porters.size()) {
      moves += std::exchange(porters, now) != now ? 1 : 0;
    }
  }
  trial.run_for(500ms);
  trial.cluster.network.tap = earlier;
  EXPECT_GE(moves, 3);
  EXPECT_EQ(sessions, 0);
  for (const std::vector<const Attempt*>& own : attempts) {
    EXPECT_EQ(std::ranges::count(own, true, &Attempt::complete), own.size());
    EXPECT_TRUE(std::ranges::is_sorted(own, {}, &Attempt::trigger));
  }
}

TEST_P(BusyThreads, AConnectionMayEndAtAnyPointOfAMove) {
  Trial& trial = begin();
  gather_clients(trial);
  SimWorld& sequencer = trial.cluster.world(trial.leader());
  std::map<Peer, SimWorld*> porters;
  std::vector<const Attempt*> attempts;
  size_t ended_on_the_way = 0;
  for (size_t turn = 0; turn < 16000; ++turn) {
    attempts.push_back(&trial.submit(decision(module(turn % 4), 50ms, 1ms), busy_sender(trial, turn)));
    trial.run_for(300us);
    for (const auto& [world, peer] : sequencer.open_peers()) {
      if (peer < first_accepted_peer || (world == &sequencer && !porters.contains(peer))) {
        continue;
      }
      const bool has_moved = std::exchange(porters.try_emplace(peer, world).first->second, world) != world;
      ended_on_the_way += has_moved ? 1 : 0;
      if (has_moved || trial.loop.random().chance(0.0005)) {
        world->close(peer);
      }
    }
  }
  EXPECT_GE(ended_on_the_way, 3);
  for (const Attempt* attempt : attempts) {
    ASSERT_EQ(answered(*attempt, 2s).complete, true);
  }
}

TEST_P(BusyThreads, ALeaderWithAHungScribeSavesWhatItHasAndIsReplaced) {
  Trial& trial = begin();
  answered(trial.submit(decision()));
  const NodeId leader = trial.leader().id;
  SimWorld& scribe = *trial.cluster.world(trial.leader()).branches_named("scribe").at(0);
  scribe.pause();
  EXPECT_EQ(answered(trial.submit(decision()), 1s).complete, true);
  trial.run_for(1s);
  EXPECT_NE(trial.leader().id, leader);
  EXPECT_EQ(answered(trial.submit(decision()), 200ms).complete, true);
  scribe.resume();
}

}  // namespace
}  // namespace pluck::sim
