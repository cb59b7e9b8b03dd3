#pragma once

#include "client/reader.h"
#include "export/progress.h"
#include "export/sample_plan.h"
#include "tables/record_tables.h"

namespace pluck {

/// How records lie in a file of `--layout tables`: the tables of an archive's index, and the samples.
class TableLayout {
 public:
  /// The file and the run must outlive it.
  TableLayout(TableFile& file, const RunInfo& run, SharedProgress& progress)
      : file_(file), run_(run), progress_(progress), tables_(file, run), plan_(run.settings.detector) {}

  /// At least the room that a record takes in a file, if so many bytes of its samples are new to that.
  static uint64_t bytes_of(const Record& record, const Geometry& detector, uint64_t new_sample_bytes);

  /// Saved records, ascending, with their lost samples listed.
  void add(const Record& record);
  uint64_t records() const { return records_; }
  /// Reads the samples, after the last add(). It fails with the kind `lost` if more is lost by now.
  Result<> finish(Reader& reader, uint64_t cache_bytes);

 private:
  void write_time_index();
  /// Returns how many rows of samples they need.
  uint64_t write_places();

  TableFile& file_;
  const RunInfo& run_;
  SharedProgress& progress_;
  RecordTables tables_;
  SamplePlan plan_;
  uint64_t records_ = 0;
  std::vector<TimeRange> time_index_;
};

}  // namespace pluck
