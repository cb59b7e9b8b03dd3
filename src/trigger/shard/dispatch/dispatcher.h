#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "core/groups.h"
#include "trigger/model/builder_watch.h"
#include "trigger/model/shard_layout.h"
#include "trigger/shard/claims/pass_watch.h"
#include "trigger/shard/dispatch/delivery_watch.h"
#include "trigger/shard/dispatch/relief.h"
#include "trigger/shard/dispatch/retries.h"
#include "trigger/shard/planning/catch_up_queue.h"
#include "trigger/shard/planning/job_pace.h"

namespace pluck {

/// Hands each job to a builder of its group that has room in its class, and to another if that one falls
/// silent. The first report of a job counts, and the packs of any other attempt are orphans that no record
/// names (T2). The links that a report lacks become a new job, when the Retries say so.
///
/// A builder is judged by its work, since it may answer every question and yet finish nothing. So a job goes
/// to one that has not failed at it, and one that keeps failing is relieved.
class Dispatcher {
 public:
  /// `complete_job` adds what is known only when a job goes out.
  Dispatcher(World& world, const Config& config, BuilderWatch& watch, const ShardBlock& block, LagWatch& lags,
             DeliveryWatch& deliveries, PassWatch& passes, std::function<void(Job&)> complete_job);

  void submit(Order order);
  /// As in WideFlood. Bulk jobs are then mostly of small triggers.
  void note_wide_flood(bool is_on) { is_wide_flood_ = is_on; }
  /// What the report adds to its task. Nothing if an earlier report has counted, or if it has deferred
  /// links or many gaps. Such a report waits for review().
  std::optional<Progress> on_done(JobDone report);
  /// Of the tasks that no builder was asked for, since all of their links are behind, and of those reports.
  std::vector<Progress> take_progress() { return std::exchange(unsent_, {}); }
  std::vector<FinishedJob> take_finished() { return std::exchange(finished_, {}); }
  void on_close(uint32_t builder) { take_back(builder); }

  /// Takes the jobs from builders that have failed, and queues the retries that are due.
  void review(Budget& budget);
  /// Sends the queued jobs for which there is room.
  void hand_out(Budget& budget);

  const ReadoutGroups& groups() const { return groups_; }
  /// Whether a job submitted now would go out at once.
  bool has_room(uint32_t group, JobClass job_class) const;
  ByClass<JobBacklog> backlogs(uint32_t group) const;
  uint64_t backlog_bytes() const;

 private:
  struct Open {
    Order order;
    Instant since;               ///< Its age counts from then, and the oldest job goes first.
    Instant first_sent = never;  ///< From then on its links stay the same, since any attempt may report.
    std::optional<uint32_t> builder;
    Instant assigned_at;
    bool is_quick = false;  ///< Its builder gets no more time than for a normal job, whatever its class.
  };
  struct Queue {
    absl::btree_set<std::pair<Instant, JobNumber>> unfinished;
    absl::btree_set<std::pair<Instant, JobNumber>> waiting;
    uint64_t bytes = 0;
    uint64_t bytes_finished = 0;
  };
  struct Load {
    size_t jobs = 0;
    uint64_t bytes = 0;
  };
  struct Builder {
    size_t most_jobs = 0;  ///< In each class.
    ByClass<Load> loads;
    std::vector<JobNumber> jobs;
    Instant quiet_since;           ///< While it has jobs.
    Instant overtaken_at = never;  ///< When a job that went out in that time was first seen finished.
    uint32_t failures = 0;         ///< Since it last stored a pack.
  };

  Open& enqueue(Order order, Instant since);
  void enqueue_retry(Order order);
  Order remove(JobNumber number);
  std::span<const uint32_t> builders_for(uint32_t group) const;
  bool has_room_at(uint32_t builder, uint32_t group, JobClass job_class) const;
  std::optional<uint32_t> choose_builder(const Order& order) const;
  /// False if there was no job, or no room for it.
  bool hand_out_next(uint32_t group, JobClass job_class, Budget& budget);
  void assign(Open& open, uint32_t builder);
  void unassign(Open& open);
  void take_long_reports(Budget& budget);
  std::optional<Progress> take_report(JobDone report);
  /// Gives up the links that the order lacks, or keeps it for a retry.
  void settle(Order order, Progress& progress);
  void abandon_given_up(Instant now);
  void take_back(uint32_t builder);
  bool is_stuck(Builder& builder, Instant now) const;
  void note_failure(uint32_t builder);
  bool has_job_from(uint32_t readout, Instant latest) const;

  World& world_;
  BuilderWatch& watch_;
  DeliveryWatch& deliveries_;
  PassWatch& passes_;
  std::function<void(Job&)> complete_job_;
  Geometry detector_;
  ReadoutGroups groups_;
  /// The bytes of a group's jobs of one class that a builder may have.
  struct Room {
    uint64_t usual = 0;
    uint64_t yielding = 0;
  };
  std::vector<Room> rooms_;  ///< By group.
  Retries retries_;
  CatchUpQueue<Order> due_retries_;
  std::vector<Progress> unsent_;
  std::vector<FinishedJob> finished_;
  std::deque<JobDone> long_reports_;
  absl::node_hash_map<JobNumber, Open> open_;
  std::vector<ByClass<Queue>> queues_;  ///< By group.
  std::vector<Builder> builders_;
  Relief relief_;
  FetchTimes fetch_times_{builders_.size()};
  std::vector<uint32_t> all_builders_;
  std::vector<std::vector<uint32_t>> own_builders_;  ///< By group: those on its hosts, or on no readout host.
  std::vector<uint32_t> last_chosen_;                ///< By group.
  uint32_t last_group_ = 0;
  Instant newest_stored_ = Instant::min();  ///< When the latest job went out that has stored a pack.
  JobNumber last_number_;
  bool is_wide_flood_ = false;
};

}  // namespace pluck
