// Checksums and syncs of whole files, and where they really lie.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "core/result.h"

namespace pluck {

/// In hexadecimal, as `sha256sum` prints it.
std::string sha256_of_text(std::string_view text);
Result<std::string> sha256_of_file(const std::filesystem::path& file);

/// Puts a file, or a folder's list of names, on its disk.
Result<> sync_path(const std::filesystem::path& path);
/// Syncs a folder and those above it, any of which may be new.
Result<> sync_folder_and_parents(const std::filesystem::path& folder);
/// Drops a synced file from the page cache, so that the next read comes from its disk.
void drop_from_cache(const std::filesystem::path& file);

/// Whether it exists on a file system that a reboot empties, such as /dev/shm.
bool is_in_memory(const std::filesystem::path& path);
/// Also through two mounts, as of NFS, whose device numbers differ. Finding that out takes a file for a
/// moment in one of them, so this cannot tell it of two read-only mounts.
bool are_one_folder(const std::filesystem::path& first, const std::filesystem::path& second);

/// After a crash the file has its old text or the new one. A copy named `draft_of(file)` may be left.
Result<> replace_file(const std::filesystem::path& file, std::string_view text);
std::filesystem::path draft_of(const std::filesystem::path& file);
/// Gives a synced draft its name. The caller syncs the folder.
Result<> publish_draft(const std::filesystem::path& file);

}  // namespace pluck
