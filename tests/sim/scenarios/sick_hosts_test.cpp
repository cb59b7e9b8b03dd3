// A sick host has the least possible to do, and a late link costs no more than its own lag.
#include <set>

#include "format/builder_messages.h"
#include "format/storage_messages.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

constexpr uint32_t hosts = 8;
constexpr Duration spacing = 20ms;
/// No wait is longer while all is well.
constexpr Duration usual_wait = 35ms;

/// Each host has a builder, a storage node and a link of each module.
Config eight_hosts() {
  Config config = small_config({.readouts = hosts, .builders = hosts, .storage = hosts});
  config.detector = {.modules = 8, .links_per_module = hosts, .channels = 1, .sample_period = 250us};
  config.selection.weights.assign(config.detector.modules, 1);
  config.layout = LinkLayout::striped;
  for (Node& node : config.nodes) {
    if (node.role == Role::builder || node.role == Role::storage) {
      node.host = config.nodes_of(Role::readout)[node.index].host;
    }
  }
  return config;
}

class SickHosts : public Scenario {
 protected:
  /// Nodes are named by their places in their roles.
  struct Seen {
    std::map<uint32_t, std::set<uint32_t>> sources;  ///< By builder: the other hosts that it pulled from.
    std::map<uint32_t, int> pulls;                   ///< By readout node.
    std::map<uint32_t, int> packs;                   ///< By storage node, from other hosts.
    std::map<uint32_t, int> pages;
    std::vector<JobDone> reports;
    RangeSet<uint32_t> relieved;
    std::set<uint32_t> builders;  ///< That got a job.
    uint32_t last_builder = 0;
    Duration longest_lag{};
  };

  Trial& begin_watching(Config config = eight_hosts()) {
    Trial& trial = begin(std::move(config));
    trial.cluster.network.tap = [this, &trial, tap = trial.cluster.network.tap](
                                    NodeId from, NodeId to, std::vector<Message>& messages) {
      tap(from, to, messages);
      if (!messages.empty() && std::max(from, to).value < trial.config.nodes.size()) {
        note(trial.config.node(from), trial.config.node(to), messages.front());
      }
    };
    return trial;
  }

  /// Delays all that its builder, readout node and storage node send.
  static void sicken(Trial& trial, uint32_t host, Duration delay) {
    for (const Role role : {Role::builder, Role::readout, Role::storage}) {
      trial.cluster.network.set_delay(trial.node(role, host).id, delay);
    }
  }

  /// The triggers take the modules from `first_module` on in turn. `seen` begins anew.
  std::vector<const Attempt*> play(Trial& trial, Duration length, Duration ahead = -50ms,
                                   uint32_t first_module = 0) {
    seen = {};
    std::vector<const Attempt*> attempts;
    for (uint32_t sent = 0; sent < length / spacing; ++sent) {
      const uint32_t number = first_module + sent % (trial.config.detector.modules - first_module);
      attempts.push_back(&trial.submit(decision(module(number), ahead)));
      trial.run_for(spacing);
    }
    return attempts;
  }
  Duration longest_wait(const std::vector<const Attempt*>& attempts) {
    Duration longest{};
    for (const Attempt* attempt : attempts) {
      EXPECT_EQ(answered(*attempt).complete, true);
      longest = std::max(longest, attempt->heard_at - attempt->sent_at);
    }
    return longest;
  }

  Seen seen;

 private:
  void note(const Node& from, const Node& to, const Message& message) {
    dispatch<Job>(message, [&](const Job& job) {
      seen.relieved.add(job.relieved);
      seen.builders.insert(seen.last_builder = to.index);
    });
    dispatch<JobDone>(message, [&](JobDone done) {
      for (const Part& part : done.parts) {
        seen.longest_lag = std::max(seen.longest_lag, part.lag_time);
      }
      seen.reports.push_back(std::move(done));
    });
    if (from.host == to.host) {
      return;
    }
    if (message.kind == Fetch::kind) {
      seen.sources[from.index].insert(to.index);
      ++seen.pulls[to.index];
    } else if (message.kind == PutBlob::kind && from.role != Role::storage) {
      ++(from.role == Role::builder ? seen.packs : seen.pages)[to.index];
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SickHosts, testing::Values(1, 2, 3), testing::PrintToStringParamName());

TEST_P(SickHosts, EachBuilderPullsFromOnlyOneAndTheirSamplesLeaveOnce) {
  Trial& trial = begin_watching();
  sicken(trial, 1, 20ms);
  sicken(trial, 4, 8ms);
  sicken(trial, 6, 20ms);
  longest_wait(play(trial, 600ms));
  longest_wait(play(trial, 1s));
  EXPECT_THAT(seen.pulls, testing::ElementsAre(testing::Key(1), testing::Key(6)));
  EXPECT_FALSE(seen.sources.contains(4)) << "the third is spared, so it stands in for nobody";
  EXPECT_FALSE(seen.builders.contains(4));
  for (const auto& [readout, pulls] : seen.pulls) {
    EXPECT_EQ(pulls, seen.reports.size());
  }
  EXPECT_EQ(seen.sources.size(), 5) << "all the others share the work";
  for (const auto& [builder, sources] : seen.sources) {
    EXPECT_EQ(sources.size(), 1) << builder;
  }
}

TEST_P(SickHosts, HaveStandInsAtFormatFiveToo) {
  Config config = eight_hosts();
  config.format = 5;
  Trial& trial = begin_watching(std::move(config));
  sicken(trial, 1, 50ms);
  sicken(trial, 4, 50ms);
  longest_wait(play(trial, 600ms));
  longest_wait(play(trial, 1s));
  EXPECT_THAT(seen.pulls, testing::ElementsAre(testing::Key(1), testing::Key(4)));
  for (const auto& [builder, sources] : seen.sources) {
    EXPECT_EQ(sources.size(), 1) << builder;
  }
}

/// Stand-ins, sources and their connections fail at random, while the set of sick hosts keeps changing.
TEST_P(SickHosts, FailuresAmongChangingOnesCostNoSample) {
  Trial& trial = begin_watching();
  SimRandom& random = trial.loop.random();
  std::vector<const Attempt*> attempts;
  for (int round = 0; round < 16; ++round) {
    sicken(trial, random.below(hosts), random.one_of({0ms, 15ms, 60ms}));
    const Node& node = trial.node(random.one_of({Role::builder, Role::readout}), random.below(hosts));
    if (random.chance(0.3)) {
      trial.faults.crash(node, random.between(20ms, 300ms));
    } else if (random.chance(0.5)) {
      trial.faults.pause(node.id, random.between(20ms, 700ms));
    } else {
      trial.faults.reset_a_connection(node.id);
    }
    std::ranges::copy(play(trial, 300ms), std::back_inserter(attempts));
  }
  EXPECT_LT(longest_wait(attempts), 3s);
}

TEST_P(SickHosts, OneThatIsOnlySomewhatSlowerIsRelievedToo) {
  Trial& trial = begin_watching();
  trial.cluster.network.set_delay(trial.node(Role::builder, 2).id, 12ms);
  const Duration before = longest_wait(play(trial, 500ms));
  for (const JobDone& report : seen.reports) {
    EXPECT_TRUE(std::ranges::none_of(report.parts, &Part::was_late));
  }
  EXPECT_LT(longest_wait(play(trial, 1s)), before - 12ms);
  EXPECT_THAT(seen.pulls, testing::ElementsAre(testing::Key(2)));
}

TEST_P(SickHosts, OneThatStallsIsNotAskedTwiceWhileItsStandInIsWell) {
  Trial& trial = begin_watching();
  sicken(trial, 1, 20ms);
  sicken(trial, 4, 20ms);
  longest_wait(play(trial, 600ms));
  for (int round = 0; round < 4; ++round) {
    trial.faults.pause(trial.node(Role::readout, 1).id, 200ms);
    longest_wait(play(trial, spacing));
    EXPECT_EQ(seen.pulls[1], 1);
  }
}

TEST_P(SickHosts, AStandInThatFailsCostsLittleTimeAndNoSample) {
  Trial& trial = begin_watching();
  sicken(trial, 1, 20ms);
  sicken(trial, 4, 20ms);
  longest_wait(play(trial, 600ms));
  seen = {};
  const Attempt& attempt = trial.submit(decision(module(0), -50ms));
  trial.await("two pulls", [this] { return seen.sources.size() == 2; });
  seen.sources.erase(seen.last_builder);
  trial.faults.crash(trial.node(Role::builder, seen.sources.begin()->first), 100ms);
  EXPECT_LT(longest_wait({&attempt}), 90ms) << "it does not wait to be made twice";
  EXPECT_LT(longest_wait(play(trial, 500ms)), 200ms);
  trial.faults.pause(trial.node(Role::builder, 3).id, 3s);
  EXPECT_LT(longest_wait(play(trial, 2s)), 1500ms);
}

TEST_P(SickHosts, TheLossOfAnyConnectionToOneIsNoticedAtOnce) {
  Trial& trial = begin_watching();
  sicken(trial, 1, 20ms);
  sicken(trial, 6, 20ms);
  longest_wait(play(trial, 1s));
  const uint32_t builder = 2;  // One of those that stand in for host 6.
  SimWorld& stand_in = trial.cluster.world(trial.node(Role::builder, builder));
  const NodeId source = trial.node(Role::readout, 6).id;
  const auto are_open = [&](std::initializer_list<uint32_t> lines) {
    return std::ranges::count_if(lines,
                                 [&](uint32_t line) { return stand_in.is_open(peer_of(source, line)); });
  };
  ASSERT_EQ(are_open({0, 1, 2, 3}), 4);
  const Attempt* attempt = nullptr;
  seen = {};
  for (int tries = 0; tries < 8 && !seen.sources.contains(builder); ++tries) {
    longest_wait(attempt != nullptr ? std::vector{attempt} : std::vector<const Attempt*>());
    seen = {};
    attempt = &trial.submit(decision(module(0), -50ms));
    trial.await("the pull", [this] { return seen.pulls.contains(6); });
  }
  ASSERT_THAT(seen.sources[builder], testing::ElementsAre(6));
  stand_in.close(peer_of(source, 2));
  trial.run_for(100us);
  EXPECT_EQ(are_open({1, 3}), 0) << "no reply may come for a request that was handed back";
  EXPECT_LT(longest_wait({attempt}), 400ms);
}

TEST_P(SickHosts, AStorageNodeThatAnswersSlowlyGetsNoCopiesUntilItIsQuickAgain) {
  Trial& trial = begin_watching();
  const NodeId storage = trial.node(Role::storage, 5).id;
  trial.cluster.network.set_delay(storage, 10ms);
  trial.run_for(2s);
  longest_wait(play(trial, 2s));
  EXPECT_EQ(seen.packs[5], 0);
  EXPECT_EQ(seen.pages[5], 0);

  trial.cluster.network.set_delay(storage, 0ms);
  trial.run_for(4s);
  longest_wait(play(trial, 1s));
  EXPECT_GT(seen.packs[5], 20);
  EXPECT_GT(seen.pages[5], 0);
}

TEST_P(SickHosts, LinksThatWereLateLeaveNoBacklog) {
  Trial& trial = begin_watching();
  for (const Duration lag : {60ms, 300ms, 700ms}) {
    SCOPED_TRACE(lag / 1ms);
    trial.faults.pause(trial.node(Role::link, 3).id, lag);
    const std::vector<const Attempt*> attempts = play(trial, lag + 200ms, 0ms);
    longest_wait(attempts);
    for (const Attempt* attempt : attempts) {
      EXPECT_LT(attempt->heard_at - std::max(attempt->sent_at, attempts.front()->sent_at + lag),
                3 * usual_wait);
    }
    EXPECT_TRUE(seen.relieved.empty()) << "nobody else could do better";
    EXPECT_GT(seen.longest_lag, 40ms);
  }
}

TEST_P(SickHosts, OneLateLinkHardlyDelaysTheTriggersThatDoNotNeedIt) {
  Config config = eight_hosts();
  for (const Duration start : {3s, 4s}) {
    config.simulation.faults.push_back(
        {.kind = LinkFault::Kind::stall, .link = LinkId{3}, .start = start, .length = 200ms});
  }
  Trial& trial = begin_watching(std::move(config));
  std::vector<const Attempt*> bystanders;
  for (int round = 0; round < 150; ++round) {
    trial.submit(decision(module(0), 0ms));
    bystanders.push_back(play(trial, spacing, 0ms, 1).front());
  }
  EXPECT_LT(longest_wait(bystanders), usual_wait + 25ms);
}

}  // namespace
}  // namespace pluck::sim
