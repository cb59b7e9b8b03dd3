#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <optional>
#include <vector>

#include "trigger/context.h"
#include "trigger/planning/planning.h"

namespace pluck {

/// Hands jobs to builders with room in their lane, and to another if one falls silent. The first report of a
/// job counts, and the pack of any other attempt is an orphan that no record names (T2).
class Dispatcher {
 public:
  /// `complete_job` adds what is known only when a job goes out.
  Dispatcher(const TriggerContext& context, std::function<void(Job&)> complete_job);

  void submit(Order order);
  void promote(const Promotion& promotion);
  /// The large jobs that have gone to a builder since the last call.
  std::vector<JobNumber> take_handed_out() { return std::exchange(handed_out_, {}); }
  /// Whether a job submitted now would go out at once.
  bool has_room(Lane lane) const { return lanes_[lane].queue.empty() && choose_builder(lane).has_value(); }

  /// The job that this report finishes, unless an earlier one did.
  std::optional<FinishedJob> on_done(JobDone report);
  void on_close(uint32_t builder) { take_back(builder); }
  void step();

  /// The bytes of the lane's unfinished jobs.
  uint64_t backlog(Lane lane) const { return lanes_[lane].backlog; }
  /// For how long the lane's oldest unfinished job has existed.
  Duration delay(Lane lane) const;
  /// Whether jobs are waiting for the builders, so that they work as fast as they can.
  bool is_saturated() const {
    return std::ranges::any_of(std::array{Lane::small, Lane::heavy, Lane::large},
                               [this](Lane lane) { return !lanes_[lane].queue.empty(); });
  }
  uint64_t bytes_finished() const { return bytes_finished_; }

 private:
  struct Load {
    size_t jobs = 0;
    uint64_t bytes = 0;
  };
  struct Open {
    Order order;
    std::optional<uint32_t> builder;
  };

  struct LaneState {
    absl::btree_map<JobNumber, Open> open;
    absl::btree_set<JobNumber> queue;
    std::vector<Load> loads;  ///< By builder.
    uint64_t backlog = 0;
  };

  std::optional<uint32_t> choose_builder(Lane lane, std::span<const uint32_t> sources = {}) const;
  void hand_out(Lane lane);
  void take_back(uint32_t builder);
  void unassign(Open& open);

  TriggerContext context_;
  std::function<void(Job&)> complete_job_;
  ByLane<LaneState> lanes_;
  std::vector<uint64_t> assigned_bytes_;  ///< By builder, in all lanes.
  uint32_t last_chosen_ = 0;
  std::vector<JobNumber> handed_out_;

  uint64_t bytes_finished_ = 0;
};

}  // namespace pluck
