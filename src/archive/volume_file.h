// What a manifest says of one file of a volume. docs/reference/archive-format.md has the format.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/range.h"
#include "format/blob.h"

namespace pluck {

/// Marks still have it.
inline constexpr uint32_t first_archive_format = 1;
/// That of new manifests and files of blobs. From 2 on, a volume's name has its run, and blobs have heads.
inline constexpr uint32_t volume_format = 2;

inline constexpr std::string_view index_file_name = "index.hdf5";

enum class VolumeFileKind : uint8_t { packs, pages, index };
constexpr VolumeFileKind last_of(VolumeFileKind /*type*/) {
  return VolumeFileKind::index;
}
std::string_view name_of(VolumeFileKind kind);

/// From the lowest to the highest serial that a file has of one writer.
struct BlobSpan {
  uint64_t writer = 0;
  uint64_t first = 0;
  uint64_t last = 0;

  friend bool operator==(const BlobSpan&, const BlobSpan&) = default;
};

struct VolumeFile {
  std::string name;
  VolumeFileKind kind = VolumeFileKind::packs;
  uint64_t size = 0;
  uint32_t adler32 = 0;
  uint64_t blobs = 0;
  std::vector<BlobSpan> spans;  ///< Ascending by writer.
  Range<PageNumber> pages;      ///< From its lowest page to its highest.

  bool may_hold(const BlobId& id) const;

  friend bool operator==(const VolumeFile&, const VolumeFile&) = default;
};

/// Such as "packs-00c0ffee00c0ffee-000001.blobs". `attempt` is random, or a digest of the file.
std::string blob_file_name(VolumeFileKind kind, uint64_t attempt, uint64_t number);
/// Nothing for a name that no file of a volume has, such as a path.
std::optional<VolumeFileKind> kind_of_file(std::string_view name);

}  // namespace pluck
