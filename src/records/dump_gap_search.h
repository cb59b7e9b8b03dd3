#pragma once

#include "records/dump_cells.h"

namespace pluck {

/// Finds all the gaps of a dump whose record lists only some, in its manifests.
class DumpGapSearch {
 public:
  struct Found {
    std::vector<Gap> gaps;
    bool are_all = true;  ///< Not if a manifest is lost, or is in a volume that is absent.
  };

  DumpGapSearch(BlobSource& blobs, const Geometry& detector, Record dump);

  /// The answer, once it is known. Call it again after each event.
  std::optional<Result<Found>> poll();

 private:
  DumpCells cells_;
  Found found_;
};

/// For whoever shows the gaps of a record from a RecordScan. Fails if it may have more.
Result<> check_has_all_gaps(const RunInfo& run, const Record& record);

}  // namespace pluck
