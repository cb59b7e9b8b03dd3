// A batch's parts are made where their samples are, and elsewhere when that fails.
#include "format/builder_messages.h"
#include "format/storage_messages.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

constexpr uint32_t hosts = 4;

/// Each module has a link on each readout host, and the first `builders` of those have a builder.
Config striped_over_hosts(uint32_t builders = hosts, uint32_t storage = 3) {
  Config config = small_config({.readouts = hosts, .builders = builders, .storage = storage});
  config.detector = {.modules = 4, .links_per_module = hosts, .channels = 1, .sample_period = 250us};
  config.selection.weights.assign(config.detector.modules, 1);
  config.layout = LinkLayout::striped;
  for (const Node& builder : config.nodes_of(Role::builder)) {
    config.nodes[builder.id.value].host = config.nodes_of(Role::readout)[builder.index].host;
  }
  return config;
}

/// What passes between the leader, the builders and the readout nodes.
struct Traffic {
  std::vector<JobDone> reports;
  int remote_fetches = 0;
  int between_builders = 0;
  std::map<NodeId, int> work;  ///< The jobs, parts and packs that each node was sent.
  /// The builder whose every PartDone is dropped.
  std::optional<NodeId> mute;
};

std::shared_ptr<Traffic> watch(Trial& trial) {
  const auto traffic = std::make_shared<Traffic>();
  trial.cluster.network.tap = [&config = trial.config, traffic, tap = trial.cluster.network.tap](
                                  NodeId from, NodeId to, std::vector<Message>& messages) {
    tap(from, to, messages);
    if (std::max(from, to).value >= config.nodes.size()) {
      return;
    }
    const Message message = messages.front();
    dispatch<JobDone>(message, [&](JobDone done) { traffic->reports.push_back(std::move(done)); });
    traffic->remote_fetches += message.kind == Fetch::kind && config.node(from).host != config.node(to).host;
    traffic->work[to] += message.kind == Job::kind || message.kind == MakePart::kind ||
                         (message.kind == PutBlob::kind && config.node(from).role == Role::builder);
    traffic->between_builders +=
        config.node(from).role == Role::builder && config.node(to).role == Role::builder;
    if (message.kind == PartDone::kind && from == traffic->mute) {
      messages.clear();
    }
  };
  return traffic;
}

TEST_P(Scenario, EachHostsBuilderMakesThePartOfItsOwnLinks) {
  Trial& trial = begin(striped_over_hosts());
  const std::shared_ptr<Traffic> traffic = watch(trial);
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, -50ms))).complete, true);
  ASSERT_FALSE(traffic->reports.empty());
  for (const JobDone& report : traffic->reports) {
    EXPECT_EQ(report.parts.size(), hosts);
    for (const Part& part : report.parts) {
      for (const LinkRange links : part.links.ranges) {
        EXPECT_EQ(trial.config.readout_of(links.begin), part.builder);
      }
    }
  }
  EXPECT_EQ(traffic->remote_fetches, 0);

  traffic->between_builders = 0;
  trial.run_for(2s);
  EXPECT_EQ(traffic->between_builders, 0);
}

TEST_P(Scenario, HostsWithoutABuilderShareOnePart) {
  Trial& trial = begin(striped_over_hosts(1));
  const std::shared_ptr<Traffic> traffic = watch(trial);
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, -50ms))).complete, true);
  ASSERT_FALSE(traffic->reports.empty());
  EXPECT_EQ(traffic->reports.front().parts.size(), 2);
}

TEST_P(Scenario, AFrozenBuildersPartsAreMadeByOthers) {
  Trial& trial = begin(striped_over_hosts());
  trial.faults.pause(trial.node(Role::builder, 2).id, 8s);
  trial.run_for(2s);
  for (int sent = 0; sent < 100; ++sent) {
    EXPECT_EQ(answered(trial.submit(decision(module(sent % 4), -50ms)), 200ms).complete, true);
    trial.run_for(20ms);
  }
}

TEST_P(Scenario, ABuilderThatHasLostItsOwnReadoutNodeCostsNoSample) {
  Trial& trial = begin(striped_over_hosts());
  trial.faults.cut(trial.node(Role::builder, 1).id, trial.node(Role::readout, 1).id, 1h);
  for (int sent = 0; sent < 30; ++sent) {
    EXPECT_EQ(answered(trial.submit(decision()), sent < 10 ? 2s : Duration{200ms}).complete, true);
    trial.run_for(200ms);
  }
}

TEST_P(Scenario, ABuilderThatHasLostStorageHoldsUpNoPart) {
  Trial& trial = begin(striped_over_hosts());
  for (const Node& storage : trial.config.nodes_of(Role::storage)) {
    trial.faults.cut(trial.node(Role::builder, 1).id, storage.id, 10s);
  }
  for (int sent = 0; sent < 100; ++sent) {
    EXPECT_EQ(answered(trial.submit(decision()), sent < 40 ? 3s : Duration{200ms}).complete, true);
    trial.run_for(50ms);
  }
}

TEST_P(Scenario, ADeadHostsLinksAloneAreDeferred) {
  Trial& trial = begin(striped_over_hosts());
  const std::shared_ptr<Traffic> traffic = watch(trial);
  trial.faults.pause(trial.node(Role::builder, 3).id, 2s);
  trial.faults.pause(trial.node(Role::readout, 3).id, 2s);
  const Attempt& attempt = trial.submit(decision(AllModules{}, -200ms));
  trial.await("a report", [&] { return !traffic->reports.empty(); }, 1800ms);
  for (const Part& part : traffic->reports.at(0).parts) {
    const bool is_dead = trial.config.readout_of(part.links.ranges.front().begin) == 3;
    EXPECT_EQ(part.deferred, is_dead ? part.links : RangeSet<LinkId>{});
    EXPECT_EQ(part.pack.blob.size == 0, is_dead);
  }
  answered(attempt);
}

TEST_P(Scenario, AnOverduePartIsMadeElsewhereAndCountsAgainstItsFirstBuilder) {
  Trial& trial = begin(striped_over_hosts());
  const std::shared_ptr<Traffic> traffic = watch(trial);
  traffic->mute = trial.node(Role::builder, 0).id;
  for (int sent = 0; sent < 8; ++sent) {
    EXPECT_EQ(answered(trial.submit(decision(module(sent % 4), -50ms)), 200ms).complete, true);
    trial.run_for(20ms);
  }
  traffic->mute.reset();
  Duration longest{};
  for (const JobDone& report : traffic->reports) {
    for (const Part& part : report.parts) {
      longest = part.builder == 0 ? std::max(longest, part.fetch_time) : longest;
    }
  }
  EXPECT_GE(longest, 40ms);
}

class SlowHosts : public Scenario {
 protected:
  /// Each host has a storage node too.
  Trial& begin_with_storage() {
    Config config = striped_over_hosts(hosts, hosts);
    for (const Node& storage : config.nodes_of(Role::storage)) {
      config.nodes[storage.id.value].host = config.nodes_of(Role::readout)[storage.index].host;
    }
    return begin(std::move(config));
  }

  /// Returns the longest wait.
  Duration play(Trial& trial, Duration length) {
    std::vector<const Attempt*> attempts;
    for (int sent = 0; sent < length / 20ms; ++sent) {
      attempts.push_back(&trial.submit(decision(module(sent % 4), -50ms)));
      trial.run_for(20ms);
    }
    Duration longest{};
    for (const Attempt* attempt : attempts) {
      EXPECT_EQ(answered(*attempt).complete, true);
      longest = std::max(longest, attempt->heard_at - attempt->sent_at);
    }
    return longest;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowHosts, testing::Values(1, 2, 3), testing::PrintToStringParamName());

TEST_P(SlowHosts, OneOnlySendsItsSamplesUntilItHasRecovered) {
  Trial& trial = begin_with_storage();
  const std::shared_ptr<Traffic> traffic = watch(trial);
  const NodeId builder = trial.node(Role::builder, 1).id;
  const NodeId storage = trial.node(Role::storage, 1).id;
  trial.cluster.network.set_delay(builder, 30ms);
  EXPECT_GT(play(trial, 500ms), 60ms);

  *traffic = {};
  EXPECT_LT(play(trial, 1s), 30ms);
  EXPECT_EQ(traffic->work[builder], 0);
  EXPECT_EQ(traffic->work[storage], 0);
  EXPECT_EQ(traffic->remote_fetches, traffic->reports.size()) << "its samples leave it once";

  trial.cluster.network.set_delay(builder, 0ms);
  play(trial, 1s);
  *traffic = {};
  play(trial, 500ms);
  EXPECT_EQ(traffic->remote_fetches, 0);
  EXPECT_GT(traffic->work[storage], 0);
}

TEST_P(SlowHosts, NoPartIsMovedOrMadeTwiceWhenAllAreSlow) {
  Trial& trial = begin_with_storage();
  const std::shared_ptr<Traffic> traffic = watch(trial);
  for (StorageId node; node.value < hosts; ++node) {
    trial.cluster.network.set_delay(trial.node(Role::storage, node.value).id, 120ms);
  }
  EXPECT_GT(play(trial, 2s), 120ms);
  EXPECT_EQ(traffic->remote_fetches, 0);
}

TEST_P(Scenario, ABatchDoesNotWaitForEverForABuilderThatLivesAndNeverDelivers) {
  Trial& trial = begin(striped_over_hosts());
  const std::shared_ptr<Traffic> traffic = watch(trial);
  traffic->mute = trial.node(Role::builder, 0).id;
  std::vector<const Attempt*> attempts;
  for (int sent = 0; sent < 300; ++sent) {
    attempts.push_back(&trial.submit(decision(module(sent % 4), 0s, 1ms)));
    trial.run_for(5ms);
  }
  for (const Attempt* attempt : attempts) {
    EXPECT_EQ(answered(*attempt).complete, true);
  }
  traffic->mute.reset();
}

}  // namespace
}  // namespace pluck::sim
