// Whether the newest page that the storage nodes show is the end of the log (T9).
//
// A node is a witness unless something shows that it may have lost pages. The newest committed page was on
// two nodes, so if at most one node is no witness, nothing that was answered lies beyond the newest page. The
// page after a clean end is on three nodes before it counts, so a clean end allows for two.
//
// The signs outlast restarts, since no folder is stamped or repaired, and no bookmark is moved, until a
// leader has opened the log.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "blob/blob_store.h"
#include "format/page.h"

namespace pluck {

/// Every storage node, with nothing for those that have not been heard.
using Surveys = std::map<StorageId, std::optional<PageSurvey>>;

/// Why the log may have gone on beyond `newest`, or nothing if it has not. `newest` is null if no node shows
/// a page.
std::optional<std::string> doubt_about_end(const PageHeader* newest, const Surveys& surveys);

/// The part of that which notices a restore of only some folders.
std::optional<std::string> doubt_about_restore(const PageHeader& newest, const Surveys& surveys);

/// Whether a folder with the furthest stamp is as its own node last knew it, and so has not been restored.
bool has_unrestored_folder(const Surveys& surveys);

/// Hosts that go down after the first add pages to its clean end, which that host lacks. If the bookmarks
/// show that those pages changed nothing, this puts them back to `newest`, and returns how far they had got.
std::optional<LogPlace> pass_over_idle_tail(const PageHeader& newest, Surveys& surveys);

/// Whether the bookmarks show that no page beyond `newest` was committed, whatever has become of the folders,
/// and no stamp or bookmark says otherwise.
bool is_surely_whole(const PageHeader& newest, const Surveys& surveys);

}  // namespace pluck
