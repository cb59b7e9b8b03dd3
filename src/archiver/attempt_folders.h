// An archiver builds a volume in a folder that only its own attempt uses, and renames that once it is whole.
//
// A rename replaces no folder that has files. A later attempt renames the folders of earlier ones away before
// it empties them, and never those of later ones. So an archiver that wakes from a freeze finds its paths
// gone, and can neither publish half a volume nor touch its successor's.
#pragma once

#include "archiver/archive_work.h"
#include "archiver/folder_pair.h"

namespace pluck {

/// `pluck archive` has the same one each time, so that it resumes. It is below that of any archiver.
inline constexpr uint64_t attempt_by_hand = 1;

Folders attempt_folders(const Folders& archives, const VolumeAttempt& attempt);

/// Deletes what the attempts before this one have left of its volume, and what any have left of whole ones.
/// What cannot be deleted now is left for the next time.
void clear_attempts_before(const Folders& archives, const VolumeAttempt& attempt);

}  // namespace pluck
