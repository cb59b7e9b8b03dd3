// Whoever makes something in an archive, and under whatever umask, it takes after the folder that it is in.
// It goes to that folder's owner, if root makes it. It is open to that folder's group, if the group may write
// there. Nobody else may write it. So all hosts' archivers can go on with what any of them has begun.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "core/result.h"

namespace pluck {

/// A descriptor for writing, or -1 with errno set, as when it exists. `mode` lets only the owner write.
int create_in_archive(const std::filesystem::path& file, mode_t mode);
/// It may exist, and its parent must.
Result<> make_folder(const std::filesystem::path& folder);

}  // namespace pluck
