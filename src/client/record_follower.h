#pragma once

#include <map>

#include "client/batch_samples.h"
#include "client/saving_order.h"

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
/// same, also when it reads an archive. Each run has its own SavingOrder, and this only merges them. So
/// nothing that befalls one run can cost a record of another.
class RecordFollower {
 public:
  /// The reader must outlive it.
  static Result<RecordFollower> open(Reader& reader, RecordQuery query = {}, FollowOptions options = {});

  /// Waits for the next records, which are of one run. It is empty once no run is open and all have been
  /// given, which includes waiting for the runs' dumps to be saved. If some cannot be read, it warns as it
  /// passes them, and ends with the first such error.
  Result<std::vector<Record>> next();
  /// Of the records that next() gave last.
  const RunInfo& run() const { return run_; }
  /// For some or all of those. Samples of lost packs are listed as missing. Of a run that was released or
  /// has no volume in place it gives nothing, which is a lack as in next().
  Result<> read_samples(std::span<const Record> records, SampleSink& sink);

 private:
  RecordFollower(Reader& reader, RecordQuery query, FollowOptions options);

  Result<> begin_at(RunNumber first);
  Result<> skip_to_now(RunNumber latest);
  SavingOrder& follow(RunWatch watch);
  Result<> list_runs();
  /// Follows the next run if it may have a record before all that are known. Says whether there was one.
  Result<bool> follow_next_run();
  /// Of a cluster. It fails if an era has begun that uses the numbers up to `last_run_` again.
  Result<Head> read_head(RunNumber run);
  /// For a run that cannot be opened.
  bool is_archive_to_blame(RunNumber run, const Error& error);
  /// It fails unless that is so.
  Result<> pass_over(RunNumber run, const Error& error);
  void note_lack(const Result<>& whole);
  Result<std::vector<Record>> look_up_some(SavingOrder& order);

  Reader& reader_;
  RecordQuery query_;
  FollowOptions options_;
  std::map<RunNumber, SavingOrder> followed_;  ///< Until they are done.
  RunNumber last_run_;                         ///< That has been followed or passed over.
  PageNumber last_start_;                      ///< No later run of the same history begins before it.
  std::vector<Era> eras_;                      ///< Of the cluster's latest head.
  RunNumber latest_seen_;                      ///< That the followed runs' pages have started.
  Instant ask_at_;
  size_t most_at_once_ = 1024;  ///< It follows the size of the records, which may have a megabyte of hits.
  std::set<RunNumber> listed_runs_;
  bool is_archive_;  ///< Then only the runs that its folder had at first are followed.
  RunInfo run_;
  Result<> whole_;  ///< The first lack.
  BatchSamples samples_{reader_};
};

}  // namespace pluck
