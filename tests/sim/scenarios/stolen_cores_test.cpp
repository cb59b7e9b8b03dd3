// The lead leaves a machine whose cores are stolen, if it has somewhere better to go.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

class StolenCores : public Scenario {
 protected:
  Trial& begin_stealing() {
    Trial& trial = begin();
    trial.cluster.stolen_time = [this](const Node& node) { return stolen_.at(node.index); };
    run(trial, 6s, [](const Node& /*node*/) { return 0.0; });
    first_epoch_ = trial.office().epoch;
    return trial;
  }

  /// `share` says what part of that trigger node's machine is stolen at the moment.
  void run(Trial& trial, Duration length, const std::function<double(const Node&)>& share) {
    constexpr Duration tick = 50ms;
    for (Duration done{}; done < length; done += tick) {
      for (const Node& node : trial.config.nodes_of(Role::trigger)) {
        stolen_.at(node.index) += from_seconds(share(node) * seconds(tick));
      }
      trial.run_for(tick);
    }
  }
  int64_t changes(const Trial& trial) const {
    return static_cast<int64_t>(trial.office().epoch - first_epoch_);
  }

 private:
  std::array<Duration, 3> stolen_{};
  Epoch first_epoch_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, StolenCores, testing::Values(1, 2, 3), testing::PrintToStringParamName());

TEST_P(StolenCores, TheLeadGoesToTheMachineThatHasNone) {
  Trial& trial = begin_stealing();
  const uint32_t sound = (trial.leader().index + 1 + GetParam() % 2) % 3;
  const Workload workload(trial, {});
  const auto share = [sound](const Node& node) { return node.index == sound ? 0.01 : 0.34; };
  run(trial, 6s, share);
  EXPECT_EQ(trial.leader().index, sound);
  run(trial, 20s, share);
  EXPECT_EQ(changes(trial), 1);
}

TEST_P(StolenCores, TheLeadStaysIfTheOthersHaveSomeStolenToo) {
  Trial& trial = begin_stealing();
  run(trial, 20s,
      [first = trial.leader().index](const Node& node) { return node.index == first ? 0.5 : 0.15; });
  EXPECT_EQ(changes(trial), 0);
}

TEST_P(StolenCores, ShortSpellsAndALittleMoveNothing) {
  Trial& trial = begin_stealing();
  const uint32_t first = trial.leader().index;
  for (int round = 0; round < 4; ++round) {
    run(trial, 2s, [first](const Node& node) { return node.index == first ? 0.9 : 0; });
    run(trial, 5s, [first](const Node& node) { return node.index == first ? 0.2 : 0; });
  }
  EXPECT_EQ(changes(trial), 0);
}

TEST_P(StolenCores, TheftThatFollowsTheLeadMovesItEverMoreRarely) {
  Trial& trial = begin_stealing();
  const auto share = [&](const Node& node) { return node.index == trial.leader().index ? 0.4 : 0; };
  run(trial, 90s, share);
  const int64_t early = changes(trial);
  EXPECT_GE(early, 3);
  run(trial, 90s, share);
  EXPECT_LE(changes(trial) - early, 1);
}

}  // namespace
}  // namespace pluck::sim
