#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <optional>

#include "trigger/model/planning.h"
#include "trigger/shard/dispatch/lag_watch.h"

namespace pluck {

/// Those that the job asks for.
RangeSet<LinkId> links_of(const Job& job, const Geometry& detector);
/// The size of the job's ranges on these links.
uint64_t bytes_on(const RangeSet<LinkId>& links, const Job& job, const Geometry& detector);

/// Keeps the jobs that lack some links until those links' nodes can answer. Such a job takes no room at a
/// builder, so it delays only the triggers on the modules that it lacks. Their claims keep the samples.
///
/// Whatever the clocks do, a job is overdue once its links have had their longest lag. It then waits only for
/// nodes that are silent.
class Retries {
 public:
  Retries(const Config& config, LagWatch& lags);

  /// Leaves the links that are known to be behind out of the job, as Order::missing, so that its builder does
  /// not wait for them. The `spared` ones go with them. False if no link is left.
  bool leave_out_links_behind(Order& order, const RangeSet<LinkId>& spared = {}) const;
  /// Adds links that a builder has deferred to Order::missing. Later jobs leave them out until they catch up.
  void note_deferred(Order& order, const RangeSet<LinkId>& deferred);
  uint64_t missing_bytes(const Order& order) const;

  /// Cuts the job down to Order::missing and keeps it.
  Awaited add(Order order);
  /// A job of which some module is worth trying again.
  std::optional<Order> take_due(Instant now);

 private:
  /// The sample that a module has to reach.
  static SampleIndex needed(const Job& job, const ModuleRanges& wanted);
  Order take(TaskNumber task);

  Geometry detector_;
  Duration patience_;
  LagWatch& lags_;
  absl::btree_map<TaskNumber, Order> orders_;
  std::map<ModuleId, absl::btree_set<std::pair<SampleIndex, TaskNumber>>> by_module_;
  absl::btree_set<std::pair<Instant, TaskNumber>> deadlines_;  ///< Of those that are not overdue yet.
};

}  // namespace pluck
