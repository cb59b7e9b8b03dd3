// A file of blobs: a header, the blobs unchanged, their index, and a trailer.
//
// Each entry of the index has a fixed size and a checksum of its own, and the manifest tells where the index
// is. So a damaged byte costs at most the one blob that it is in, or whose entry it is in.
// From format 2 on, each blob follows a copy of its entry, its head. So a file that is cut short still gives
// the blobs that it has.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "archive/volume_file.h"

namespace pluck {

class PlainFile;

inline constexpr uint64_t blob_file_header_bytes = 16;
inline constexpr uint64_t blob_entry_bytes = 48;
inline constexpr uint64_t blob_file_trailer_bytes = 16;
/// It bounds the memory for an index.
inline constexpr uint64_t max_file_blobs = 1U << 20;

constexpr uint64_t blob_head_bytes(uint32_t format) {
  return format == first_archive_format ? 0 : blob_entry_bytes;
}

struct BlobEntry {
  BlobId id;
  uint64_t offset = 0;
  uint64_t size = 0;
  Checksum checksum{};
  PageNumber page;  ///< 0 for a pack.

  friend bool operator==(const BlobEntry&, const BlobEntry&) = default;
};

struct BlobIndex {
  std::vector<BlobEntry> entries;  ///< The sound ones, ascending by id. Each lies before the index.
  uint64_t damaged = 0;

  /// Null if it has none.
  const BlobEntry* find(const BlobId& id) const;
};

/// Where the index is in a file of this size with so many blobs. Nothing if there can be no such file.
std::optional<ByteRange> index_range(uint64_t size, uint64_t blobs);
/// `offset` is where the bytes are in their file.
BlobIndex parse_blob_index(ByteView bytes, uint64_t offset);
/// The size and the count are the manifest's.
Result<BlobIndex> read_blob_index(const std::filesystem::path& path, uint64_t size, uint64_t blobs);

/// For a file whose index is damaged: what its heads list, up to the first that is damaged or cut off.
Result<BlobIndex> read_blob_heads(const PlainFile& file, uint64_t blobs);
/// Told by where its first blob is. The entries are in the order of their blobs.
uint32_t format_of_blobs(std::span<const BlobEntry> entries);

/// A manifest's entry for a file with this index, but for its size and its Adler-32.
VolumeFile describe_blobs(std::string name, std::span<const BlobEntry> entries);

Bytes blob_file_header(uint32_t format);
Bytes encode_blob_entry(const BlobEntry& entry);
Bytes blob_file_trailer(uint64_t blobs);
/// The number of blobs, unless these bytes are no trailer.
std::optional<uint64_t> parse_blob_file_trailer(ByteView bytes);

}  // namespace pluck
