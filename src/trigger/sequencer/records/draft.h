#pragma once

#include <optional>

#include "trigger/model/findings.h"
#include "trigger/model/interim_record.h"
#include "trigger/model/rows.h"

namespace pluck {

/// The records of rows that have gone the same way, from their first fetch until they are called `saved`. It
/// is split when some of them have to go another way.
///
/// A *piece* is what one fetch gives for some of a row's links. Each sample of the pieces so far is in the
/// row's uses or among its gaps, and is missing only if no fetch has got it.
struct Draft {
  /// In the order of a record's way. Most await only their samples and their commit.
  enum class Awaits : uint8_t {
    samples,         ///< Of `links`, or of all.
    returned_links,  ///< It lists `links` as unreachable, but their node is back (R4).
    second_fetch,    ///< A node with one of its packs has come into doubt (B2).
    mending,         ///< The same, but the PackMender is tried first.
    absent_node,     ///< It lacks only `links`, and a node of those has promised its samples (R4).
    commit,          ///< It is final from here on.
    copies           ///< It is committed, but a pack may lack a copy (B2).
  };

  std::span<const PackUse> uses() const { return logged != nullptr ? *logged : found.uses; }

  /// Splits those rows off that are in the set.
  Draft take(RowSet set);
  /// Adds the pieces that its rows await.
  void join(Findings&& pieces);
  /// Empties it for a second fetch. The samples may have left their nodes by then, so it keeps what it had as
  /// `first`.
  void begin_again();
  /// Once the second fetch is whole. A row drops the first one's packs, unless they have a sample that the
  /// second lacks.
  void end_second_fetch();

  Rows rows;
  Awaits awaits = Awaits::samples;
  bool is_second = false;       ///< There is no third fetch.
  Instant packs_since = never;  ///< No earlier doubt of a storage node concerns its packs.
  Instant mending_since;
  PageNumber page;    ///< Once it is appended.
  SharedUses logged;  ///< From then on, in place of `found`.
  Findings found;
  SharedLinks links;
  std::optional<Findings> first;
};

}  // namespace pluck
