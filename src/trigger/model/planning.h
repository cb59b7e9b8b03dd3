// What passes between the sequencer, a shard and the shard's Planner.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "format/builder_messages.h"
#include "trigger/model/budget.h"
#include "trigger/model/interim_record.h"
#include "trigger/model/rows.h"

namespace pluck {

class LeftPackIndex;

using HeldTime = std::chrono::duration<uint16_t, std::deci>;

using FetchNumber = Ordinal<struct FetchTag, uint64_t>;

/// Rows whose samples can be fetched now. A shard gives one final piece for each that it is sent.
struct FetchOrder {
  Rows rows;
  FetchNumber number;  ///< The same in all shards.
  SharedLinks only;    ///< As in FetchTerms.
  Instant given_at;
};

/// What all rows of a FetchBatch have in common.
struct FetchTerms {
  Cohort cohort;
  HeldTime held{};  ///< For how long a slow clock has held them back. They are overdue that much sooner.
  /// Unless it is null, only these links are wanted. An earlier fetch or an interim record has the others.
  SharedLinks only;

  friend bool operator==(const FetchTerms&, const FetchTerms&) = default;
};

/// One shard's parts of triggers whose samples can be fetched now. Each is a *row*, and is answered with one
/// final piece. A batch has at least one.
struct FetchBatch {
  struct Row {
    TriggerId id;
    SampleRange samples;
    uint16_t all_modules = 0;  ///< The wanted ones of all shards.
    bool has_share = false;
    uint8_t place = 0;         ///< In the rows of its FetchOrder.
    uint32_t modules_end = 0;  ///< In `modules`.
    FetchNumber fetch;
  };

  /// Ascending.
  std::span<const ModuleId> modules_of(uint32_t row) const {
    return std::span(modules).first(rows[row].modules_end).subspan(row == 0 ? 0 : rows[row - 1].modules_end);
  }
  /// Adds a row, which has the modules that were added since the last.
  void end_row(Row row) {
    row.modules_end = modules.size();
    rows.push_back(row);
  }
  /// To plan it takes at least this, in the units of a Budget.
  int64_t work() const { return Budget::per_trigger * std::ssize(rows) + std::ssize(modules); }

  FetchTerms terms;
  std::vector<Row> rows;
  std::vector<ModuleId> modules;  ///< Those of all rows, end to end.
};

/// Triggers share a job, and so its deadline, if their own deadlines differ by no more than this.
inline constexpr Duration deadline_slack = 300ms;

using TaskNumber = Ordinal<struct TaskTag, uint64_t>;

/// A job, and what the leader needs to know of it. A task is one job, and more if some links must be retried.
struct Order {
  Job job;
  TaskNumber task;
  uint32_t group = 0;
  uint64_t bytes = 0;
  Instant created;           ///< That of its task.
  Instant ripe_at;           ///< That of its triggers. The wait for links that lag counts from then.
  Duration delay{};          ///< For how long its task had been with the Dispatcher when it last left it.
  RangeSet<LinkId> missing;  ///< Links that it was not asked for, or has deferred.
  SampleIndex end;           ///< That of its task.
  std::vector<uint32_t> failed_at;  ///< The latest builders that have left some of it undone.
  Duration lag{};                   ///< Of a retry: from `created` until its links could answer.
};

/// The links that a task still lacks.
struct Awaited {
  std::vector<ModuleId> modules;  ///< Ascending.
  RangeSet<LinkId> links;
};

/// Packs of earlier leaders that a task names in place of fetching their samples. It may have a thousand.
struct TakenPacks {
  struct Use {
    ModuleId module;
    uint32_t place = 0;  ///< In `packs`.
  };

  std::vector<PackRef> packs;
  std::vector<Use> uses;  ///< By ascending module: the packs that it needs.
};

/// What one job has added to its task.
struct Progress {
  TaskNumber task;
  std::vector<PackRef> packs;
  std::vector<Gap> gaps;
  Awaited awaited;
  std::vector<ModuleRanges> spent;          ///< The job's, whose memory a later one takes.
  std::shared_ptr<const TakenPacks> taken;  ///< Only in a task's first, if at all.
  Duration fetch_time{};                    ///< Of a normal job: what the slowest of its hosts usually takes.
};

/// A job's first report, without its gaps.
struct FinishedJob {
  uint32_t group = 0;
  Instant created;
  Instant sent;
  Instant reported;
  RangeSet<uint32_t> relieved;  ///< As in Job.
  std::vector<Part> parts;
  Duration lag{};  ///< As in Order.
};

/// The unfinished jobs of one class of one group.
struct JobBacklog {
  uint64_t bytes = 0;
  Instant since = never;      ///< The age of the oldest counts from then. None went out earlier.
  bool is_saturated = false;  ///< Whether some wait for a builder, so that the others go as fast as they can.
  uint64_t bytes_finished = 0;

  Duration delay(Instant now) const { return now - std::min(since, now); }
};

/// What rows come to. Every sample of a row's piece is in one of its uses, or among its gaps.
struct PieceBatch {
  /// The pieces of some rows of one FetchOrder.
  struct Piece {
    FetchNumber fetch;
    RowSet rows;
    SharedLinks awaited;  ///< Nothing is said of these links. It is null in final pieces.
    // It has the next so many of each.
    uint32_t uses = 0;
    uint32_t gaps = 0;
  };

  /// How many rows have one.
  size_t final_pieces() const {
    size_t rows = 0;
    for (const Piece& piece : pieces) {
      rows += piece.awaited == nullptr ? piece.rows.size() : 0;
    }
    return rows;
  }

  std::vector<Piece> pieces;
  std::vector<PackUse> uses;
  std::vector<RowGaps> gaps;
};

/// The first five are as in PlanningInput.
struct PlanningTerms {
  RangeSet<uint32_t> forget;
  bool is_room_short = false;
  bool is_intake_behind = false;
  bool is_wide_flood = false;
  std::optional<bool> waives_shares;
  std::vector<int64_t> refused_samples;
  std::shared_ptr<const LeftPackIndex> left_packs;  ///< Or null.
};

struct PlanningInput {
  Instant now;
  std::vector<ByClass<bool>> has_room;  ///< By group: whether a job would go out at once.
  /// By module, or empty: what refused triggers have asked of modules that are over their share.
  std::vector<int64_t> refused_samples;
  std::optional<bool> waives_shares;  ///< For FairShares::waive(), if it is to be called.
  /// From here on nothing is shared with what was planned before in these groups.
  RangeSet<uint32_t> forget;
  bool is_room_short = false;     ///< As in DiskRoom.
  bool is_intake_behind = false;  ///< New decisions are waiting for the sequencer.
  bool is_wide_flood = false;     ///< As in WideFlood.
  SharedLinks silent;             ///< As in ReadoutWatch.
  std::vector<Progress> progress;
  std::vector<FetchBatch> batches;
  /// What does not fit it is left to later rounds.
  Budget budget{INT64_MAX};
};

struct PlanningOutput {
  std::vector<Order> orders;
  PieceBatch pieces;
  std::vector<JobClass> module_classes;  ///< Where small triggers' new ranges go.
  Instant due = never;                   ///< When the planner next has something to do without input.
  bool is_behind = false;                ///< Whether some rows are in no job yet.

  void clear() {
    orders.clear();
    pieces = {};
    due = never;
  }
};

}  // namespace pluck
