// Whether the newest page that one side's folders show is the end of the log (T9).
//
// A node is sound unless something shows that it may have lost pages. The page after the newest would be on
// two of the nodes that the newest has in service, so if at most one of those is not sound, nothing that was
// answered lies beyond it. The page after a clean end is on three nodes before it counts, so a clean end
// allows for two.
//
// The signs outlast restarts, since no folder is stamped or repaired, and no bookmark or note is moved, until
// a leader has opened the log.
#pragma once

#include <optional>
#include <string>

#include "format/page.h"
#include "trigger/recovery/witness.h"

namespace pluck {

// In all of these, `surveys` have been through LogSide::sift.

/// The furthest place that a folder's stamp says was committed.
std::optional<LogPlace> furthest_stamp(const Surveys& surveys);

/// Whether a folder has gone back behind the rest.
bool has_old_folder(const PageHeader& newest, const Surveys& surveys);

/// Two or more such folders, also of nodes that the later history has retired. They may be disks that were
/// rolled back, or a restore that missed the others, whose releases would then delete what it brought back.
struct Rift {
  std::vector<StorageId> old;
  std::optional<StorageId> later;  ///< One that has got furthest, and has not gone back.
};
std::optional<Rift> find_rift(const PageHeader& newest, const Surveys& surveys);
/// How far the old folders of a rift have got, if the node's folder has got no further. One that has no
/// bookmark, and is behind another, counts among them.
std::optional<LogPlace> find_restored_place(StorageId node, const PageHeader& newest, const Surveys& surveys);

/// Why the log may have gone on beyond `newest`, or nothing if it has not.
std::optional<std::string> doubt_about_end(const PageHeader& newest, const Surveys& surveys);

/// Hosts that go down after the first add pages to its clean end, which that host lacks. If `furthest` and
/// the bookmarks show that those pages changed nothing, this puts the bookmarks back to `newest`, and returns
/// how far they had got.
std::optional<LogPlace> pass_over_idle_tail(const PageHeader& newest, const Witness& furthest,
                                            Surveys& surveys);

/// Whether the bookmarks show that no page beyond `newest` was acknowledged, whatever has become of the
/// folders.
bool is_surely_whole(const PageHeader& newest, const Surveys& surveys);

}  // namespace pluck
