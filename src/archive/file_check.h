// Reading a volume's files back from their disk. Damage is an error of the kind `lost`.
#pragma once

#include <filesystem>

#include "archive/blob_file.h"

namespace pluck {

struct SoundFile {
  VolumeFile file;
  std::vector<BlobEntry> entries;  ///< Ascending by id.
};

/// Syncs it and reads it past the cache. Each byte of a file of blobs is checked against the file's own
/// checksums, so one that no manifest lists yet can be taken over. Its name must be one of a volume's.
Result<SoundFile> inspect_volume_file(const std::filesystem::path& path);
/// The same, and it must be as the manifest says.
Result<SoundFile> check_volume_file(const std::filesystem::path& path, const VolumeFile& file);

uint32_t adler32_of(ByteView bytes, uint32_t so_far = 1);

}  // namespace pluck
