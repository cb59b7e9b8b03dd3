// Files that must be whole and on their disk after a crash.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <optional>
#include <string_view>

#include "core/result.h"

namespace pluck {

/// Opens a file or folder for reading. `use` gets its descriptor, and returns false with errno set if it
/// fails. After a failure errno has the cause, as it has after one of sync_path().
Result<> with_file(const std::filesystem::path& path, std::string_view verb,
                   absl::FunctionRef<bool(int)> use);

/// It reads no more once it has `most` bytes. A file that does not exist counts as empty.
Result<std::string> read_if_there(const std::filesystem::path& path, size_t most);

/// Puts a file, or a folder's list of names, on its disk.
Result<> sync_path(const std::filesystem::path& path);
/// Syncs a folder and those above it, any of which may be new.
Result<> sync_folder_and_parents(const std::filesystem::path& folder);

/// After a crash the file has its old text or the new one. A copy named `draft_of(file)` may be left.
Result<> replace_file(const std::filesystem::path& file, std::string_view text,
                      std::optional<std::filesystem::perms> permissions = std::nullopt);
std::filesystem::path draft_of(const std::filesystem::path& file);
/// Gives a synced draft its name. The caller syncs the folder.
Result<> publish_draft(const std::filesystem::path& file);

}  // namespace pluck
