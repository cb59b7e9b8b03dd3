// Writing a volume's files. Nothing here reads them back: file_check.h does.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "archive/blob_file.h"
#include "archive/draft_files.h"

namespace pluck {

/// Tapes want files of gigabytes, and every file system takes this.
inline constexpr uint64_t default_archive_file_bytes = 4'000'000'000;

/// One attempt's files of one kind, the same in each of the volume's folders. Any number of writers, on any
/// hosts, may fill one volume at once. The folders must exist when the first blob is added.
class VolumeWriter {
 public:
  enum class Naming : uint8_t {
    random,  ///< For a folder that may have damaged files of earlier attempts.
    /// A volume that is written again then has the same files, and two files of one name have the same bytes.
    by_contents
  };
  VolumeWriter(std::span<const std::filesystem::path> folders, VolumeFileKind kind,
               uint64_t file_bytes = default_archive_file_bytes, Naming naming = Naming::random);

  /// The bytes must have the blob's checksum, and no blob may come twice. After a failure the writer is good
  /// only for being destroyed. The files that it has closed stay.
  Result<> add(const BlobRef& blob, PageNumber page, ByteView bytes);
  /// Closes the last file, and gives the manifest's entries for all.
  Result<std::vector<VolumeFile>> finish();

 private:
  std::string open_name() const { return blob_file_name(kind_, attempt_, closed_.size() + 1); }
  Result<> close_file();

  std::vector<std::filesystem::path> folders_;
  VolumeFileKind kind_;
  uint64_t file_bytes_;
  Naming naming_;
  uint64_t attempt_ = random_id();
  std::unique_ptr<DraftFiles> open_;
  std::vector<BlobEntry> entries_;
  std::vector<VolumeFile> closed_;
};

/// Copies a file into the folders as their index. It takes the place of one that no manifest lists. Any
/// other stays, and may differ.
Result<VolumeFile> add_index(const PlainFile& source, std::span<const std::filesystem::path> folders);

/// Writes the file anew in `folder`, byte for byte as it was. Each blob comes from any of `sources` that has
/// it whole, so copies that are damaged in different places still make a good one. If they do not, nothing
/// has changed, and the error is of the kind `lost` unless some copy could not be read.
Result<> mend_volume_file(const VolumeFile& file, std::span<const std::filesystem::path> sources,
                          const std::filesystem::path& folder);

}  // namespace pluck
