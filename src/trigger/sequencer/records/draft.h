#pragma once

#include "trigger/model/interim_record.h"

namespace pluck {

/// A trigger's record, from its first piece until it is called `saved`.
///
/// A *piece* is what one fetch gives for some of the trigger's links. Each sample of the pieces so far is in
/// `packs` or in `missing`, and is missing only if no fetch has got it.
struct Draft {
  /// In the order of a record's way. Most await only their samples and their commit.
  enum class Awaits : uint8_t {
    samples,         ///< Of `links`, or of all.
    returned_links,  ///< It lists `links` as unreachable, but their node is back (R4).
    second_fetch,    ///< A node with one of its packs has come into doubt (B2).
    mending,         ///< The same, but the PackMender is tried first.
    absent_node,     ///< It lacks only `links`, and a node of those has promised its samples (R4).
    entry,           ///< Its place in the log. It is final from here on.
    commit,
    copies,  ///< It is committed, but a pack may lack a copy (B2).
    nothing
  };

  /// Adds the piece that it awaits.
  void join(KeptPacks&& piece_packs, std::vector<Gap> piece_missing);
  /// Empties it for a second fetch. The samples may have left their nodes by then, so it keeps what it had as
  /// `first`.
  void begin_again();
  /// Once the second fetch is whole. The first one's packs are dropped, unless they have a sample that it
  /// lacks.
  void end_second_fetch();

  TriggerId id;
  Awaits awaits = Awaits::samples;
  bool is_second = false;  ///< There is no third fetch.
  bool has_lost_pack = false;
  Instant packs_since = never;  ///< As in Trigger.
  Instant mending_since;
  PageNumber page;  ///< Once it is committed.
  KeptPacks packs;
  std::vector<Gap> missing;
  SharedLinks links;
  std::unique_ptr<Draft> first;
};

}  // namespace pluck
