// A record's entry tells how it was saved. This is how readers of entries learn what it has lost since.
#pragma once

#include "records/record_scan.h"
#include "records/sample_reader.h"

namespace pluck {

LaterLosses later_losses_of(const Head& head, RunNumber run);

/// A RecordScan whose records have the samples of lost packs among their gaps, unless the query wants them
/// `as_saved`. It opens the packs of suspects only. If those have left, all samples of a record that is known
/// to be damaged count as lost, since nothing at hand tells which are.
class CheckedScan {
 public:
  CheckedScan(BlobSource& blobs, const RunInfo& run, const RecordQuery& query);

  /// These three are as in RecordScan.
  std::optional<Record> next();
  bool finished() const { return error() || (scan_.finished() && held_.empty()); }
  const std::optional<Error>& error() const { return error_ || !held_.empty() ? error_ : scan_.error(); }

  /// Whether some pack was not found, which a release during the reading would explain too.
  bool has_missed_packs() const { return reader_ && !reader_->losses().empty(); }
  /// It may be ahead of next().
  RecordScan& entries() { return scan_; }

 private:
  bool is_checked(const Record& record) const;
  /// Says whether it got further.
  bool read_ahead();
  /// Nothing if the query rejects it.
  std::optional<Record> finish(Record record) const;

  Geometry detector_;
  LaterLosses later_;
  bool wants_gaps_;
  bool wants_packs_;
  std::unique_ptr<SampleReader> reader_;  ///< Null if no pack is to be opened.
  RecordScan scan_;
  std::deque<Record> held_;
  size_t held_bytes_ = 0;
  std::deque<std::vector<Gap>> found_;  ///< For each of the first held records that are checked.
  HeaderSink sink_;
  std::optional<Error> error_;
};

}  // namespace pluck
