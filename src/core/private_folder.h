// Folders in places where any user may create names, such as /dev/shm and /tmp. Whoever comes first owns a
// name there, and can read or replace what is later put beneath it.
#pragma once

#include <filesystem>

#include "core/result.h"

namespace pluck {

/// Fails if something is there, but is not a folder that belongs to this user.
Result<> check_private_folder(const std::filesystem::path& folder);
/// Makes the folder unless this user has it already, and closes it to all others.
Result<> make_private_folder(const std::filesystem::path& folder);

/// Opens or makes a file to be locked, and closes it to other users, since a reader can lock it too. Returns
/// its descriptor, or -1.
int open_private_lock(const std::filesystem::path& file);

/// Fails if the path leads through a name that another user has taken in a folder that all may write to.
Result<> check_not_squatted(const std::filesystem::path& path);

}  // namespace pluck
