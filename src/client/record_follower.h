#pragma once

#include <deque>
#include <map>

#include "client/batch_samples.h"
#include "client/run_watch.h"

namespace pluck {

struct FollowOptions {
  std::optional<RunNumber> first_run;  ///< By default the latest.
  /// In place of `first_run`: only the records that are saved from now on, of any run.
  bool from_now = false;
  /// Whether to wait for the next run when none is open. Not for an archive.
  bool forever = false;
};

/// Gives each record once, in the order of saving and across rolls, as an online filter needs them. A record
/// that is slow to be saved holds up no other.
///
/// The order is that of the log's pages, and of the trigger numbers within a page. So every follower sees the
/// same, also when it reads an archive.
class RecordFollower {
 public:
  /// The reader must outlive it.
  static Result<RecordFollower> open(Reader& reader, RecordQuery query = {}, FollowOptions options = {});

  /// Waits for the next records, which are of one run. It is empty once no run is open and all have been
  /// given, which includes waiting for the runs' dumps to be saved. If some were lost, it warns as it passes
  /// them, and ends with an error of the kind `lost`.
  Result<std::vector<Record>> next();
  /// Of the records that next() gave last.
  const RunInfo& run() const { return run_; }
  /// For some or all of those. Samples of lost packs are listed as missing.
  Result<> read_samples(std::span<const Record> records, SampleSink& sink);

 private:
  RecordFollower(Reader& reader, RecordQuery query, FollowOptions options)
      : reader_(reader), query_(std::move(query)), options_(options) {}

  Result<> skip_to_now();
  Result<RunWatch*> follow(RunNumber run);
  Result<> list_runs();
  /// False if there is none yet.
  Result<bool> follow_next_run();
  /// Moves those that have been saved from awaited_dumps_ to late_dumps_.
  Result<> look_for_dumps();
  void await_dumps(RunNumber run, const RangeSet<uint64_t>& numbers);
  void order_dumps_through(PageNumber page);
  Result<> read_order();
  Result<> note_order(const Page& page);
  void note_hole(const Hole& hole);
  void note_losses(const RunInfo& run, const Losses& losses);
  Result<std::vector<Record>> look_up_some();
  Result<> leave_oldest_run();
  void rest();

  Reader& reader_;
  RecordQuery query_;
  FollowOptions options_;
  RunNumber left_;  ///< This run and the earlier ones are done with.
  /// The log is read as a part of the first of these, whose pages also have the others' records.
  std::map<RunNumber, RunWatch> followed_;
  bool oldest_has_ended_ = false;  ///< Before `next_page_`.
  PageNumber next_page_;
  std::deque<TriggerId> order_;     ///< Saved before `next_page_`, and not looked up yet.
  RangeSet<uint64_t> open_at_end_;  ///< The oldest run's unsaved dumps, if it has ended.
  /// Of runs that are done with. Their records may be in pages that no followed run has.
  std::map<RunNumber, RangeSet<uint64_t>> awaited_dumps_;
  std::set<std::pair<PageNumber, TriggerId>> late_dumps_;
  bool is_at_head_ = false;
  Instant ask_at_;
  size_t most_at_once_ = 1024;  ///< It follows the size of the records, which may have a megabyte of hits.
  std::set<RunNumber> listed_runs_;
  bool is_archive_ = false;  ///< Then only the runs that its folder had at first are followed.
  RunInfo run_;
  Result<> whole_;  ///< The first loss.
  BatchSamples samples_{reader_};
};

}  // namespace pluck
