#pragma once

#include "trigger/model/pack_uses.h"

namespace pluck {

/// What fetches have found for some rows of one batch.
struct Findings {
  /// Those that have an entry in `gaps`.
  RowSet lacking() const;
  size_t gap_count() const;

  /// The row need not have had any.
  void add_gaps(uint32_t place, std::vector<Gap> missing);
  /// None if it has none.
  std::vector<Gap> take_gaps(uint32_t place);
  void add(Findings&& more);
  Findings copy(RowSet rows) const;
  /// Leaves nothing of these rows here.
  Findings take(RowSet rows);
  /// Drops the rows' entries that have no gap left.
  void drop_empty_entries();

  std::vector<PackUse> uses;
  std::vector<RowGaps> gaps;
};

}  // namespace pluck
