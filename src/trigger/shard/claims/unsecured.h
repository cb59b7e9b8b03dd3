#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <vector>

#include "core/config.h"
#include "trigger/model/node_sets.h"
#include "trigger/model/rows.h"

namespace pluck {

/// The triggers whose claims some of a shard's readout nodes have yet to acknowledge (R3).
///
/// Nobody looks at a row until some set of nodes has acknowledged its number, and most are saved before that.
/// One that still lacks the word of another set then waits in that set's queue. So a node that is slow or
/// silent holds up only the triggers on its modules, and costs nothing until it answers.
class Unsecured {
 public:
  /// `own` are the shard's nodes.
  Unsecured(const Config& config, std::span<const uint32_t> own);

  /// Those of the rows that are in the set. No node has had their claims yet.
  void add(const Rows& rows, RowSet set) { enter(queues_.back(), rows, set); }
  /// The node has the claims of all triggers up to this one, and perhaps of no later one.
  void acknowledge(uint32_t readout, TriggerId through);
  /// Rows that may be secured by now. The sets take turns, so the backlog of one that returns delays no
  /// other.
  std::optional<NamedRows> take();
  /// For what take() has given. Returns those that all their nodes have acknowledged, and the rest wait
  /// again.
  RowSet sift(const Rows& rows);

  /// How often take() may give something, which is at most once for each trigger.
  size_t size() const { return size_; }
  void erase_if(absl::FunctionRef<bool(NamedRows)> is_gone);

 private:
  struct Queue {
    absl::btree_map<TriggerId, NamedRows> rows;  ///< By the first of them.
    TriggerId acknowledged;                      ///< By all nodes of the set.
    bool is_due = false;                         ///< Whether it is in `due_`.
  };

  void enter(Queue& queue, const Rows& rows, RowSet set);
  void make_due(Queue& queue);

  NodeSets sets_;
  std::vector<TriggerId> acknowledged_;  ///< By node.
  /// By set. One more has the new rows, and goes by the set that is furthest.
  std::vector<Queue> queues_;
  std::deque<Queue*> due_;
  size_t size_ = 0;
};

}  // namespace pluck
