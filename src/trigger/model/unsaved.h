#pragma once

#include <array>

#include "trigger/model/row_table.h"
#include "trigger/model/shard_layout.h"

namespace pluck {

/// A set of rows for each shard.
struct RowsByShard : std::array<RowSet, most_shards> {
  /// Those that any shard has.
  RowSet any() const {
    RowSet all;
    for (const RowSet rows : *this) {
      all |= rows;
    }
    return all;
  }
};

/// What the log says of a batch, apart from its rows.
struct LoggedBatch {
  PageNumber page;  ///< The one that accepts it.
};
using LoggedTriggers = RowTable<LoggedBatch>;

/// What the sequencer has learnt of a batch's rows. The sets may still have rows that are saved.
struct BatchProgress : LoggedBatch {
  RowsByShard parts;      ///< Those that the shard has a part of.
  RowsByShard unsecured;  ///< Its nodes have yet to acknowledge their claims.
  RowSet incomplete;      ///< Their records say so.
  RowSet announced;       ///< Their clients have been told `accepted`.
  RowSet unkept;          ///< Their records or interim records lack samples that no node kept for them.
};

/// The leader's triggers, from their admission until they are called `saved`.
using UnsavedTriggers = RowTable<BatchProgress>;
using UnsavedBatch = UnsavedTriggers::Entry;

}  // namespace pluck
