#pragma once

#include "records/dump_cells.h"

namespace pluck {

/// Finds all the gaps of a dump whose record lists only some, in its manifests. A manifest that is lost has
/// taken its samples with it, which readers of samples tell.
class DumpGapSearch {
 public:
  DumpGapSearch(BlobSource& blobs, const Geometry& detector, Record dump);

  /// The answer, once it is known. Call it again after each event.
  std::optional<Result<std::vector<Gap>>> poll();

 private:
  DumpCells cells_;
  std::vector<Gap> gaps_;
};

}  // namespace pluck
