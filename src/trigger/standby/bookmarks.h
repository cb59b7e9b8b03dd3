// Which of the storage nodes' bookmarks speak of the log that a search has found (T11).
//
// A bookmark beyond the newest page means that folders were lost or replaced. Operators do that on purpose
// too, to begin anew or to restore a backup. They then run `pluck down` first, and treat all folders alike.
#pragma once

#include <optional>

#include "trigger/standby/end_verdict.h"

namespace pluck {

// In all of these, `newest` is null if no node shows a page.

/// Drops the bookmarks of histories that other bookmarks show to have been left, by a fresh start, a restore
/// or a salvage.
void drop_foreign_bookmarks(const PageHeader* newest, Surveys& surveys);

/// Something if a bookmark is of another history than the newest page.
std::optional<std::string> doubt_about_history(const PageHeader* newest, const Surveys& surveys);

std::optional<Bookmark> furthest_bookmark(const Surveys& surveys);

/// Whether `pluck down` ended the log and stopped every host, and since then every folder has been emptied,
/// or none has.
bool is_replaced_on_purpose(const PageHeader* newest, const Surveys& surveys);

void drop_bookmarks(Surveys& surveys);

}  // namespace pluck
