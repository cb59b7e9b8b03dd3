#pragma once

#include <functional>
#include <vector>

#include "sim/elsewhere.h"
#include "sim/handover_command.h"
#include "sim/trial.h"

namespace pluck::sim {

/// Strikes a trial with random faults for as long as it exists.
///
/// Each Havoc uses only a few kinds of fault. With all kinds at once the cluster would be down nearly all the
/// time, and the rare orders of events that need one fault three times over would never come up.
class Havoc {
 public:
  explicit Havoc(Trial& trial);

 private:
  using Strike = std::function<void()>;

  std::vector<Strike> process_faults();
  std::vector<Strike> network_faults();
  std::vector<Strike> etcd_faults();
  std::vector<Strike> disk_faults();
  void repeat();
  void stall_role();
  void jump_a_clock();
  void cut_all_power();
  void hand_over();
  void slow_down_a_trigger_node();
  void partition();
  void ambush();
  void lose_disk();
  void retire_a_node();
  void intrude();

  Duration any_length();
  const Node& any_node();
  NodeId any_place();
  StorageId any_disk();

  Trial& trial_;
  Faults& faults_;
  SimRandom& random_;
  Duration every_;
  Duration longest_;
  std::vector<Strike> strikes_;
  std::optional<Elsewhere> other_cluster_;
  std::optional<HandoverCommand> handover_;
  Lifetime lifetime_;
};

}  // namespace pluck::sim
