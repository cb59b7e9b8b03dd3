// Each committed place that a folder, a bookmark or a host's note names is a witness (T11).
//
// It is explained if it lies on the way to the log's end, or to a head that an operator has given up. One
// that is not tells of commits that the log lacks. Witnesses are never counted or weighed: one is enough.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "blob/blob_store.h"
#include "format/salvage.h"
#include "trigger/commit/note_watch.h"

namespace pluck {

/// Every storage node, with nothing for those that have not been heard.
using Surveys = std::map<StorageId, std::optional<PageSurvey>>;

struct Witness {
  enum class Kind : uint8_t { folder, bookmark, note };

  Kind kind = Kind::folder;
  std::string name;  ///< Such as "the folder of storage-2".
  Lineage lineage;
  LogPosition committed;
  LogPosition furthest;  ///< With the pages that it has, which may not have been committed.
  RunNumber run;
  std::optional<uint64_t> commands;  ///< This and the rest are as in LogState, as far as it knows them.
  std::vector<StorageId> retired;
  std::optional<RangeSet<LinkId>> excluded;

  /// Such as "is of another cluster, which had reached run 3".
  std::string objection_to(const Lineage& history) const;
};

/// Furthest first.
std::vector<Witness> list_witnesses(const Surveys& surveys, const NoteWatch& notes);

/// Gives up in `lineage` the witnesses that it does not explain, and returns them.
std::vector<Witness> give_up_unexplained(Lineage& lineage, std::span<const Witness> witnesses);

/// By their names and their nodes or hosts.
std::vector<std::string> unreadable_files(const Surveys& surveys, const NoteWatch& notes);

/// What an operator is shown of those witnesses, and agrees to. `last` is the page to go on from, if that is
/// a choice. Nothing is given up while a file cannot be read, since it may hold the log's real end.
SalvagePlan plan_to_give_up(std::span<const Witness> given_up, const Lineage& history, const BlobId& last,
                            std::span<const std::string> unreadable);

}  // namespace pluck
