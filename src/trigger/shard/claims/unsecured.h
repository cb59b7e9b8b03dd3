#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <vector>

#include "core/config.h"
#include "format/decision.h"
#include "trigger/model/node_sets.h"

namespace pluck {

/// The triggers whose claims some readout node has yet to acknowledge (R3).
///
/// Each set of nodes has a queue of its own. So a node that is slow or silent holds up only the triggers on
/// its modules, and costs nothing until it answers.
class Unsecured {
 public:
  explicit Unsecured(const Config& config);

  /// Triggers come in ascending order. Returns how often take() will give this one.
  uint32_t add(TriggerId id, const ModuleList& modules);
  /// The node has the claims of all triggers up to this one, and perhaps of no later one.
  void acknowledge(uint32_t readout, TriggerId through);
  /// A trigger that one more of its sets has acknowledged. The sets take turns, so the backlog of one that
  /// returns delays no other.
  std::optional<TriggerId> take();

  /// Once for each set that a trigger awaits.
  size_t size() const { return size_; }
  void erase_if(absl::FunctionRef<bool(TriggerId)> is_gone);

 private:
  struct Queue {
    std::deque<TriggerId> triggers;
    TriggerId acknowledged;  ///< By all nodes of the set.
    bool is_due = false;     ///< Whether it is in `due_`.
  };

  NodeSets sets_;
  std::vector<TriggerId> acknowledged_;  ///< By node.
  std::vector<Queue> queues_;            ///< By set.
  std::deque<Queue*> due_;
  size_t size_ = 0;
};

}  // namespace pluck
