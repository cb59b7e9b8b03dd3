#include "sim/stall.h"

#include "sim/configs.h"
#include "sim/workload.h"

namespace pluck::sim {

Config stall_config() {
  Config config = small_config();
  config.detector.sample_period = 400us;
  config.buffer = 10s;
  config.hold = 10s;
  config.shares = {{"beam", 0.5}};
  return config;
}

void begin_stall(Trial& trial, Stall stall, Duration length) {
  if (stall == Stall::etcd) {
    trial.faults.stop_etcd(length);
    return;
  }
  const Role role = stall == Stall::storage    ? Role::storage
                    : stall == Stall::builders ? Role::builder
                                               : Role::trigger;
  for (const Node& node : trial.config.nodes_of(role)) {
    if (stall == Stall::killed_trigger_nodes) {
      trial.faults.crash(node, length);
    } else {
      trial.faults.pause(node.id, length);
    }
  }
}

void run_stall(Trial& trial) {
  SimRandom& random = trial.loop.random();
  trial.begin();
  trial.run_for(100ms);
  const auto stall = static_cast<Stall>(random.below(5));
  const bool leader_answers = stall == Stall::storage || stall == Stall::builders;
  const Duration length = random.between(500ms, leader_answers ? 3500ms : 6s);
  {
    const Workload workload(trial, {.every = random.spread(10ms, 100ms), .retry = 0.05});
    trial.run_for(random.between(200ms, 700ms));
    begin_stall(trial, stall, length);
    trial.run_for(length + 1s);
  }
  trial.settle();
  for (const Sender& sender : trial.senders) {
    for (const Attempt& attempt : sender.attempts()) {
      if (!trial.findings.require(attempt.complete == true, "carries on",
                                  "{}, sent at {:.3f}, {} in a short stall", attempt.decision.key,
                                  seconds(attempt.sent_at), attempt.refusal ? "is refused" : "has a gap")) {
        return;
      }
    }
  }
}

}  // namespace pluck::sim
