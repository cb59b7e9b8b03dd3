#pragma once

#include "client/record_follower.h"
#include "python/sample_arrays.h"
#include "python/waiting.h"
#include "records/later_losses.h"

namespace pluck {

/// A run's records in batches, for a caller that pulls them. Each batch is read to its end before it is
/// returned, so however long the caller takes over it, no read of samples is left to time out.
class RecordStream {
 public:
  struct Options {
    bool with_samples = false;
    bool follow = false;  ///< Whether to go on until the run has stopped.
    Duration stretch{};   ///< Unless it is 0, each record comes in parts of this length.
  };

  RecordStream(std::shared_ptr<ReadTarget> target, RunNumber run, RecordQuery query, Options options);

  const Geometry& detector() const { return run_.settings.detector; }
  /// Waits for at least one record. Empty at the end, where it throws if anything was lost.
  std::vector<StreamedRecord> next_batch();

 private:
  std::optional<Record> next_part();
  std::vector<Record> gather();
  void note_lost_tail();
  void await_later_head();

  std::shared_ptr<ReadTarget> target_;
  Options options_;
  std::unique_ptr<Reader> client_;
  std::optional<RunWatch> watch_;
  RunInfo run_;
  RecordQuery query_;
  CheckedScan scan_;
  std::optional<Record> rest_;  ///< Of the one that is being given in parts.
  BatchSamples samples_{*client_};
  Losses losses_;
  Result<> fits_;  ///< Of the first dump that was left out for its size.
  Result<> has_all_gaps_;
};

/// The same for a RecordFollower.
class FollowStream {
 public:
  FollowStream(std::shared_ptr<ReadTarget> target, RecordQuery query, FollowOptions options,
               bool with_samples);

  /// Of the last batch.
  const Geometry& detector() const { return follower_.run().settings.detector; }
  std::vector<StreamedRecord> next_batch();

 private:
  std::shared_ptr<ReadTarget> target_;
  bool with_samples_;
  std::unique_ptr<Reader> client_;
  RecordFollower follower_;
  std::deque<Record> waiting_;
  Result<> fits_;
};

}  // namespace pluck
