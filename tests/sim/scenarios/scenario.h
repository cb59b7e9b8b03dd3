// Named scenarios put a trial into a state that random faults seldom reach, or require more than holds in
// general. All the checkers run in them too, and each ends with Trial::settle().
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/configs.h"
#include "sim/workload.h"

namespace pluck::sim {

class Scenario : public testing::TestWithParam<uint64_t> {
 protected:
  /// Starts the cluster and its first run, and lets the rings fill.
  Trial& begin(Config config = small_config(), const std::function<void(Trial&)>& prepare = [](Trial&) {}) {
    spdlog::set_level(spdlog::level::off);
    trial_.emplace(GetParam(), std::move(config));
    if (std::getenv("PLUCK_SIM_TRACE") != nullptr) {  // NOLINT(concurrency-mt-unsafe)
      trial_->loop.tracer = [](std::string_view line) { fmt::print("{}\n", line); };
    }
    prepare(*trial_);
    trial_->begin();
    trial_->run_for(trial_->config.ring_length());
    return *trial_;
  }

  void TearDown() override {
    trial_->settle();
    EXPECT_THAT(trial_->findings.all(), testing::IsEmpty());
  }

  /// A new decision, whose window ends `ahead` from now.
  Decision decision(Selector selector = AllModules{}, Duration ahead = 0s, Duration length = 10ms) {
    return {.key = fmt::format("s{}", ++keys_),
            .t = trial_->loop.clock() + ahead,
            .before = length,
            .selector = std::move(selector)};
  }
  static Selector module(uint32_t number) { return ListedModules{{ModuleId{number}}}; }

  const Attempt& accepted(const Attempt& attempt) {
    trial_->await("acceptance", [&] { return attempt.trigger.has_value(); }, 1500ms);
    return attempt;
  }
  const Attempt& answered(const Attempt& attempt, Duration limit = 15s) {
    trial_->await("a final answer", [&] { return !attempt.is_open(); }, limit);
    return attempt;
  }
  void carry_out(Action action) {
    trial_->command(action);
    trial_->await("a command", [&] { return trial_->answers.open_commands() == 0; });
  }
  /// The gaps of its record, once it has one.
  std::vector<Gap> gaps_of(const Attempt& attempt) {
    EXPECT_TRUE(answered(attempt).complete.has_value());
    return attempt.complete ? trial_->ledger.find(*attempt.trigger)->missing : std::vector<Gap>{};
  }

  void knock_out_all(Role role, Duration length) {
    for (const Node& node : trial_->config.nodes_of(role)) {
      trial_->faults.knock_out(node, length);
    }
  }
  /// The loss of all that is not on storage disks or in rings.
  void lose_trigger_nodes_and_etcd() {
    for (const Node& node : trial_->config.nodes_of(Role::trigger)) {
      trial_->faults.crash(node, 50ms);
    }
    trial_->faults.replace_etcd(10ms);
  }

 private:
  std::optional<Trial> trial_;
  int keys_ = 0;
};

}  // namespace pluck::sim
