#pragma once

#include <map>

#include "records/patient_scan.h"
#include "records/record.h"

namespace pluck {

/// Finds a run's dumps without the pages that accepted them, which may be on tape by the time that one is
/// saved. It looks in the head's state, then in the log, and then in the archive, which is the way that they
/// go.
class DumpSearch {
 public:
  /// For these trigger numbers. `state` is that of the run's head.
  DumpSearch(BlobSource& blobs, const RunInfo& run, const LogState& state,
             RangeSet<uint64_t> numbers = {{{1, max_trigger_number + 1}}});

  /// Call it after each event, until it returns true.
  bool poll();
  const std::optional<Error>& error() const { return error_; }
  /// Saved or not. Their entries are not checked against the run's settings.
  const std::map<TriggerId, Record>& found() const { return found_; }
  /// A RunRestated, if any was found.
  const std::optional<RunEvent>& run_start() const { return run_start_; }

 private:
  void take(const Page& page);
  /// Null unless it is wanted.
  Record* note(const auto& dump);

  BlobSource& blobs_;
  RunNumber run_;
  RangeSet<uint64_t> numbers_;
  std::optional<PatientScan> scan_;
  bool has_asked_archive_ = false;
  bool is_done_ = false;
  std::map<TriggerId, Record> found_;
  std::optional<RunEvent> run_start_;
  std::optional<Error> error_;
  Lifetime lifetime_;
};

/// Null if the page's events do not have it.
std::shared_ptr<const DumpEntry> find_dump_entry(std::span<const RunEvent> events, PageNumber page,
                                                 TriggerId trigger);

}  // namespace pluck
