#include "archive/file_check.h"

#include <isa-l/igzip_lib.h>

#include "archive/plain_file.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t read_bytes = 2U << 20;

/// Reads a file from its start, and sums it up on the way.
class FileStream {
 public:
  explicit FileStream(const PlainFile& file)
      : file_(file), memory_(std::min(read_bytes, file.size()) + 3 * PlainFile::block_bytes) {}

  uint64_t offset() const { return read_ - rest_.size(); }
  uint32_t adler32() const { return adler32_; }

  /// The checksum of the next bytes, which the file must have.
  Result<Checksum> take(uint64_t length) {
    PLUCK_CHECK(length <= file_.size() - offset());
    Checksum sum{};
    while (length > 0) {
      if (rest_.empty()) {
        const Result<Bytes> bytes = file_.read({read_, std::min(read_ + read_bytes, file_.size())}, memory_);
        PLUCK_TRY(bytes);
        rest_ = bytes->view();
        read_ += rest_.size();
        adler32_ = adler32_of(rest_, adler32_);
      }
      const ByteView part = rest_.first(std::min<uint64_t>(length, rest_.size()));
      sum = checksum(part, sum);
      rest_ = rest_.subspan(part.size());
      length -= part.size();
    }
    return sum;
  }

 private:
  const PlainFile& file_;
  Buffer memory_;
  ByteView rest_;
  uint64_t read_ = 0;
  uint32_t adler32_ = 1;
};

tl::unexpected<Error> damage(const PlainFile& file, std::string_view what) {
  return loss("{} is damaged: {}", file.path().native(), what);
}

Result<std::vector<BlobEntry>> read_own_index(const PlainFile& file) {
  if (!index_range(file.size(), 0)) {
    return damage(file, "it is cut short");
  }
  const Result<Bytes> trailer = file.read({file.size() - blob_file_trailer_bytes, file.size()});
  PLUCK_TRY(trailer);
  const std::optional<uint64_t> blobs = parse_blob_file_trailer(trailer->view());
  const std::optional<ByteRange> range = blobs ? index_range(file.size(), *blobs) : std::nullopt;
  if (!range) {
    return damage(file, "it does not end as a file of blobs does");
  }
  const Result<Bytes> bytes = file.read(*range);
  PLUCK_TRY(bytes);
  BlobIndex index = parse_blob_index(bytes->view(), range->begin);
  if (index.damaged > 0) {
    return damage(file, "its index does not match its checksums");
  }
  return std::move(index.entries);
}

/// Takes the stream to the index.
Result<std::vector<BlobEntry>> check_blobs(const PlainFile& file, FileStream& stream) {
  Result<std::vector<BlobEntry>> entries = read_own_index(file);
  PLUCK_TRY(entries);
  std::ranges::sort(*entries, {}, [](const BlobEntry& entry) { return std::pair(entry.offset, entry.size); });
  const uint32_t format = format_of_blobs(*entries);
  const uint64_t head_bytes = blob_head_bytes(format);
  const Result<Checksum> header = stream.take(blob_file_header_bytes);
  PLUCK_TRY(header);
  if (*header != checksum(blob_file_header(format).view())) {
    return damage(file, "it does not begin as a file of blobs does");
  }
  for (const BlobEntry& entry : *entries) {
    if (entry.offset != stream.offset() + head_bytes) {
      break;
    }
    const Result<Checksum> head = stream.take(head_bytes);
    PLUCK_TRY(head);
    const Result<Checksum> sum = stream.take(entry.size);
    PLUCK_TRY(sum);
    if (*head != checksum(encode_blob_entry(entry).view().first(head_bytes))) {
      return damage(
          file, fmt::format("the entry at byte {} does not match its checksum", entry.offset - head_bytes));
    }
    if (*sum != entry.checksum) {
      return damage(file, fmt::format("the {} at byte {} does not match its checksum",
                                      entry.page == PageNumber{} ? "pack" : "log page", entry.offset));
    }
  }
  const uint64_t end =
      entries->empty() ? blob_file_header_bytes : entries->back().offset + entries->back().size;
  if (stream.offset() != end || index_range(file.size(), entries->size()).value().begin != end) {
    return damage(file, "its index does not fit its blobs");
  }
  std::ranges::sort(*entries, {}, &BlobEntry::id);
  return entries;
}

}  // namespace

Result<SoundFile> inspect_volume_file(const fs::path& path) {
  const Result<PlainFile> file = PlainFile::open_past_cache(path);
  PLUCK_TRY(file);
  FileStream stream(*file);
  Result<std::vector<BlobEntry>> entries;
  if (kind_of_file(path.filename().native()) != VolumeFileKind::index) {
    entries = check_blobs(*file, stream);
    PLUCK_TRY(entries);
  }
  PLUCK_TRY(stream.take(file->size() - stream.offset()));
  SoundFile sound{describe_blobs(path.filename(), *entries), std::move(*entries)};
  sound.file.size = file->size();
  sound.file.adler32 = stream.adler32();
  return sound;
}

Result<SoundFile> check_volume_file(const fs::path& path, const VolumeFile& file) {
  Result<SoundFile> found = inspect_volume_file(path);
  PLUCK_TRY(found);
  if (found->file != file) {
    return loss("{} is damaged: it has {} bytes with the Adler-32 {:08x}, and should have {} with {:08x}",
                path.native(), found->file.size, found->file.adler32, file.size, file.adler32);
  }
  return found;
}

uint32_t adler32_of(ByteView bytes, uint32_t so_far) {
  return isal_adler32(so_far, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace pluck
