#include "archive/blob_file.h"

#include <array>
#include <cstring>

#include "archive/plain_file.h"

namespace pluck {
namespace {

using Magic = std::array<char, 8>;

constexpr Magic header_magic{'P', 'L', 'U', 'C', 'K', 'A', 'R', 'C'};
constexpr Magic trailer_magic{'P', 'L', 'U', 'C', 'K', 'E', 'N', 'D'};

/// The header, with the format, or the trailer, with the number of blobs.
struct Edge {
  Magic magic{};
  uint64_t number = 0;
};

struct StoredEntry {
  BlobId id;
  uint64_t offset = 0;
  Checksum checksum{};
  PageNumber page;
  uint32_t size = 0;
  uint32_t check = 0;

  uint32_t right_check() const {
    return static_cast<uint32_t>(
        pluck::checksum(std::as_bytes(std::span(this, 1)).first(offsetof(StoredEntry, check))));
  }
};

static_assert(std::endian::native == std::endian::little && sizeof(StoredEntry) == blob_entry_bytes &&
              sizeof(Edge) == blob_file_header_bytes && sizeof(Edge) == blob_file_trailer_bytes);

template <class T>
Bytes bytes_of(const T& value) {
  return Bytes::copy_of(std::as_bytes(std::span(&value, 1)));
}

template <class T>
T value_of(ByteView bytes) {
  PLUCK_CHECK(bytes.size() >= sizeof(T));
  T value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
  return value;
}

}  // namespace

const BlobEntry* BlobIndex::find(const BlobId& id) const {
  const auto entry = std::ranges::lower_bound(entries, id, {}, &BlobEntry::id);
  return entry != entries.end() && entry->id == id ? &*entry : nullptr;
}

std::optional<ByteRange> index_range(uint64_t size, uint64_t blobs) {
  if (blobs > max_file_blobs ||
      size < blob_file_header_bytes + blobs * blob_entry_bytes + blob_file_trailer_bytes) {
    return std::nullopt;
  }
  const uint64_t end = size - blob_file_trailer_bytes;
  return ByteRange{end - blobs * blob_entry_bytes, end};
}

BlobIndex parse_blob_index(ByteView bytes, uint64_t offset) {
  BlobIndex index;
  index.entries.reserve(bytes.size() / blob_entry_bytes);
  for (; bytes.size() >= blob_entry_bytes; bytes = bytes.subspan(blob_entry_bytes)) {
    const auto entry = value_of<StoredEntry>(bytes);
    if (entry.check == entry.right_check() && entry.size <= max_blob_bytes &&
        entry.offset >= blob_file_header_bytes && entry.offset <= offset &&
        entry.size <= offset - entry.offset &&
        (index.entries.empty() || index.entries.back().id < entry.id)) {
      index.entries.push_back({entry.id, entry.offset, entry.size, entry.checksum, entry.page});
    } else {
      ++index.damaged;
    }
  }
  return index;
}

Result<BlobIndex> read_blob_index(const std::filesystem::path& path, uint64_t size, uint64_t blobs) {
  const std::optional<ByteRange> range = index_range(size, blobs);
  PLUCK_CHECK(range);
  return PlainFile::open(path)
      .and_then([&](const PlainFile& file) { return file.read(*range); })
      .map([&](const Bytes& bytes) { return parse_blob_index(bytes.view(), range->begin); });
}

Result<BlobIndex> read_blob_heads(const PlainFile& file, uint64_t blobs) {
  BlobIndex index;
  for (uint64_t offset = blob_file_header_bytes + blob_entry_bytes;
       index.entries.size() < blobs && offset <= file.size();
       offset += index.entries.back().size + blob_entry_bytes) {
    const Result<Bytes> bytes = file.read({offset - blob_entry_bytes, offset});
    PLUCK_TRY(bytes);
    const BlobIndex head = parse_blob_index(bytes->view(), file.size());
    if (head.entries.empty() || head.entries.front().offset != offset) {
      break;
    }
    index.entries.push_back(head.entries.front());
  }
  index.damaged = blobs - index.entries.size();
  std::ranges::sort(index.entries, {}, &BlobEntry::id);
  return index;
}

uint32_t format_of_blobs(std::span<const BlobEntry> entries) {
  return entries.empty() || entries.front().offset == blob_file_header_bytes ? first_archive_format
                                                                             : volume_format;
}

VolumeFile describe_blobs(std::string name, std::span<const BlobEntry> entries) {
  const VolumeFileKind kind = kind_of_file(name).value();
  VolumeFile file{.name = std::move(name), .kind = kind, .blobs = entries.size()};
  for (const BlobEntry& entry : entries) {
    if (file.spans.empty() || file.spans.back().writer != entry.id.writer) {
      file.spans.push_back({entry.id.writer, entry.id.serial});
    }
    file.spans.back().last = entry.id.serial;
  }
  if (kind == VolumeFileKind::pages && !entries.empty()) {
    const auto [lowest, highest] = std::ranges::minmax(entries, {}, &BlobEntry::page);
    file.pages = {lowest.page, highest.page + 1};
  }
  return file;
}

Bytes blob_file_header(uint32_t format) {
  return bytes_of(Edge{header_magic, format});
}

Bytes encode_blob_entry(const BlobEntry& entry) {
  PLUCK_CHECK(entry.size <= max_blob_bytes);
  StoredEntry stored{entry.id, entry.offset, entry.checksum, entry.page, static_cast<uint32_t>(entry.size)};
  stored.check = stored.right_check();
  return bytes_of(stored);
}

Bytes blob_file_trailer(uint64_t blobs) {
  return bytes_of(Edge{trailer_magic, blobs});
}

std::optional<uint64_t> parse_blob_file_trailer(ByteView bytes) {
  const auto trailer = value_of<Edge>(bytes);
  return trailer.magic == trailer_magic ? std::optional(trailer.number) : std::nullopt;
}

}  // namespace pluck
