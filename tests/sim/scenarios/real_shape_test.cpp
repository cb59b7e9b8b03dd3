// The `full` profile's 153 hosts on a modelled network. The links are slow, but a burst of triggers comes at
// the real rate, so batches, parts and messages are as many as on the real machines.
#include "sim/scenarios/scenario.h"
#include "support/sim_config.h"

namespace pluck::sim {
namespace {

constexpr uint32_t readout_hosts = 150;
constexpr uint32_t control_hosts = 3;
constexpr Duration window = 128ms;  ///< 128 samples, as in a usual record.

Config real_shape_config() {
  Config config = small_config();
  config.detector = {.modules = 150, .links_per_module = 10, .channels = 16, .sample_period = 1ms};
  config.selection.weights.assign(config.detector.modules, 1);
  config.layout = LinkLayout::striped;
  config.nodes = sim_nodes({{Role::link, readout_hosts},
                            {Role::readout, readout_hosts},
                            {Role::trigger, control_hosts},
                            {Role::builder, readout_hosts},
                            {Role::storage, readout_hosts + control_hosts}});
  for (Node& node : config.nodes) {
    if (node.role == Role::builder || node.role == Role::storage) {
      node.host = node.index < readout_hosts
                      ? config.nodes_of(Role::readout)[node.index].host
                      : config.nodes_of(Role::trigger)[node.index - readout_hosts].host;
    }
  }
  return config;
}

/// Counts what crosses the network, for as long as it exists.
class Meter {
 public:
  explicit Meter(Trial& trial) : network_(trial.cluster.network), tap_(network_.tap) {
    network_.tap = [this, leader = trial.leader().id](NodeId from, NodeId to,
                                                      std::vector<Message>& messages) {
      if (!network_.share_a_host(from, to)) {
        bytes += messages.front().body.size() + messages.front().payload.size();
        leader_messages += from == leader || to == leader ? 1 : 0;
      }
      tap_(from, to, messages);
    };
  }
  Meter(const Meter&) = delete;
  Meter& operator=(const Meter&) = delete;
  ~Meter() { network_.tap = tap_; }

  double bytes = 0;
  double leader_messages = 0;

 private:
  SimNetwork& network_;
  decltype(SimNetwork::tap) tap_;
};

class RealShape : public Scenario {
 protected:
  using Attempts = std::vector<const Attempt*>;

  /// Triggers on two or three neighbouring modules, whose windows lie anywhere in the last `spread`.
  Attempts play(Trial& trial, int count, Duration every, Duration spread) {
    SimRandom& random = trial.loop.random();
    Attempts attempts;
    for (int sent = 0; sent < count; ++sent) {
      const auto lowest = static_cast<uint32_t>(random.below(trial.config.detector.modules - 2));
      ListedModules listed;
      for (ModuleId next{lowest}; next.value < lowest + 2 + sent % 2; ++next) {
        listed.modules.push_back(next);
      }
      attempts.push_back(&trial.submit(decision(listed, -random.between(0ms, spread) - 70ms, window)));
      trial.run_for(every);
    }
    trial.await("all answers", [&] { return std::ranges::none_of(attempts, &Attempt::is_open); });
    return attempts;
  }

  static double union_bytes(const Trial& trial) {
    const Geometry& detector = trial.config.detector;
    std::map<ModuleId, SampleSet> wanted;
    for (const auto& [id, trigger] : trial.ledger.triggers()) {
      for (const ModuleId one : trigger.accepted.modules) {
        wanted[one].add(detector.samples_in(trigger.accepted.decision.window()));
      }
    }
    uint64_t bytes = 0;
    for (const auto& [one, samples] : wanted) {
      for (const SampleRange range : samples.ranges) {
        bytes += detector.module_bytes(range);
      }
    }
    return static_cast<double>(bytes);
  }

  void expect_a_burst_to_be_cheap(Trial& trial) {
    constexpr int count = 600;
    const Meter meter(trial);
    EXPECT_THAT(play(trial, count, 50us, 1500ms), testing::Each(testing::Field(&Attempt::complete, true)));
    EXPECT_LT(meter.bytes / union_bytes(trial), 0.5);
    EXPECT_LT(meter.leader_messages / count, 2.5);
    RecordProperty("network_bytes_per_byte", std::to_string(meter.bytes / union_bytes(trial)));
    RecordProperty("leader_messages_per_trigger", std::to_string(meter.leader_messages / count));
  }

  static void expect_each_pack_to_be_read_once(Trial& trial) {
    const Meter meter(trial);
    trial.read(RunNumber{1}, {});
    trial.await("the records", [&] { return trial.reader.idle(); });
    EXPECT_FALSE(trial.reader.error());
    EXPECT_LT(meter.bytes / union_bytes(trial), 0.5);
    RecordProperty("read_bytes_per_byte", std::to_string(meter.bytes / union_bytes(trial)));
  }

  void expect_a_dead_host_to_cost_only_its_links(Trial& trial, uint32_t host) {
    const std::vector<LinkId> its_links = trial.config.links_of_readout(host);
    const auto is_its_own = [&](LinkId link) { return std::ranges::binary_search(its_links, link); };
    trial.faults.power_off(trial.node(Role::readout, host).host, 1h);
    int touching = 0;
    Duration longest_wait{};
    for (const Attempt* attempt : play(trial, 400, 10ms, 0ms)) {
      ASSERT_TRUE(attempt->complete.has_value()) << attempt->decision.key << " is refused or unanswered";
      const LoggedTrigger& logged = *trial.ledger.find(*attempt->trigger);
      EXPECT_TRUE(std::ranges::all_of(logged.missing, is_its_own, &Gap::link));
      if (std::ranges::any_of(its_links, [&](LinkId link) {
            return std::ranges::count(logged.accepted.modules, trial.config.detector.module_of(link)) > 0;
          })) {
        ++touching;
      } else {
        longest_wait = std::max(longest_wait, attempt->heard_at - attempt->sent_at);
      }
    }
    EXPECT_GT(touching, 0);
    EXPECT_LE(longest_wait, 2s);
    RecordProperty("longest_wait_of_a_bystander_ms", std::to_string(longest_wait / 1ms));
  }
};
// Sanitized builds run only seed 1 of each scenario, and this one is too large for them.
INSTANTIATE_TEST_SUITE_P(Seeds, RealShape, testing::Values(2), testing::PrintToStringParamName());

TEST_P(RealShape, TrafficIsSmallAndADeadHostCostsOnlyItsOwnLinks) {
  Trial& trial = begin(real_shape_config());
  SimConditions& network = trial.cluster.network.conditions;
  network.delay = 1ms;
  network.jitter = 2ms;
  network.host_bytes_per_second = 300e6;
  trial.run_for(500ms);
  expect_a_burst_to_be_cheap(trial);
  expect_each_pack_to_be_read_once(trial);
  expect_a_dead_host_to_cost_only_its_links(trial, 42);
}

/// A storage node restarts, and a third of the hosts go and return.
TEST_P(RealShape, NoBuilderOrStorageNodeConnectsToAllHosts) {
  Config config = real_shape_config();
  config.detector.channels = 1;
  config.detector.sample_period = 4ms;
  Trial& trial = begin(config);
  std::map<Role, size_t> most;
  const auto watch_for = [&](Duration length) {
    for (; length > 0s; length -= 100ms) {
      trial.run_for(100ms);
      for (const Role role : {Role::builder, Role::storage}) {
        const SimWorld& world = trial.cluster.world(trial.node(role, 149));
        const std::span<const Node> others = config.nodes_of(role == Role::builder ? Role::readout : role);
        const auto is_dialled = [&](const Node& other) { return world.is_open(peer_of(other)); };
        most[role] = std::max<size_t>(most[role], std::ranges::count_if(others, is_dialled));
      }
    }
  };
  trial.faults.crash(trial.node(Role::storage, 149), 100ms);
  for (uint32_t host = 0; host < 50; ++host) {
    trial.faults.power_off(trial.node(Role::readout, host).host, 2s);
  }
  watch_for(4s);
  EXPECT_THAT(most[Role::builder], testing::AllOf(testing::Gt(20), testing::Lt(50)));
  EXPECT_THAT(most[Role::storage], testing::AllOf(testing::Gt(20), testing::Lt(50)));
}

}  // namespace
}  // namespace pluck::sim
