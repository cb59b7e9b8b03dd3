// The records of Rows: where their samples are, and which are missing.
#pragma once

#include <memory>
#include <vector>

#include "format/pack.h"
#include "trigger/model/row_set.h"

namespace pluck {

/// Packs that many records have in common. A log page has each such list once.
using PackList = std::shared_ptr<const std::vector<PackRef>>;

/// The packs of a job or of a shared window, and the rows whose records name them.
struct PackUse {
  PackList list;
  uint32_t count = 0;   ///< The rows need so many of the first. It may be none.
  uint32_t listed = 0;  ///< The size of the list, which lies in another core's cache.
  RowSet rows;
};

/// A row's record names the uses that have the row, in this order. They may have other rows than those that
/// they come with, so that Rows can be split without a copy.
using SharedUses = std::shared_ptr<const std::vector<PackUse>>;

/// What one row lacks. A list of these has no row twice.
struct RowGaps {
  uint32_t place = 0;
  std::vector<Gap> missing;
};

}  // namespace pluck
