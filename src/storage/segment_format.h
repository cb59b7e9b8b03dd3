// A segment is a file of entries, each a header and a blob, and perhaps a footer that repeats the headers.
//
// A header's checksum covers its offset and a random salt that only the file's name holds. So no blob,
// whatever its bytes, can pass for a header, and a scan may search for the next entry after any damage.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/range.h"
#include "format/blob.h"
#include "format/lineage.h"
#include "format/volume.h"
#include "storage/disk.h"

namespace pluck {

inline constexpr uint16_t segment_format = 1;
/// A segment is full once it has reached either.
inline constexpr uint64_t full_segment_bytes = 128U << 20;
inline constexpr size_t full_segment_entries = 8192;
/// Nothing that a storage node writes lies beyond this.
inline constexpr uint64_t max_segment_bytes = 2 * full_segment_bytes;

struct SegmentName {
  static constexpr uint64_t substitutes_mark = uint64_t{0xffff} << 48;

  std::optional<RunNumber> run;  ///< The run whose packs it holds, or nothing for pages.
  uint64_t number = 0;           ///< Later segments have higher ones.
  uint64_t salt = 0;
  uint16_t format = segment_format;
  RunId run_id;
  uint32_t volume = 1;

  /// Nothing for pages.
  std::optional<VolumeId> holds() const {
    return run ? std::optional(volume_id(*run, volume)) : std::nullopt;
  }
  /// Whether its packs stand in for those of a node that was out (surplus_sweeper.h). The salt tells it, so
  /// earlier versions read such a file as any other. One of theirs that has the mark by chance comes to no
  /// harm.
  bool has_substitutes() const { return run && (salt & substitutes_mark) == substitutes_mark; }
  std::string file() const;
  static std::optional<SegmentName> parse(const std::string& file);
};

inline constexpr uint64_t entry_header_bytes = 72;
inline constexpr uint64_t entry_alignment = 8;

struct SegmentEntry {
  BlobId id;
  BlobLabel label;
  Checksum checksum{};
  uint32_t size = 0;    ///< Of the blob.
  uint32_t offset = 0;  ///< Of the header.
  StorageId partner;
  std::optional<StorageId> second_partner;  ///< For a page.

  /// Where the next entry may start.
  uint64_t end() const { return round_up(offset + entry_header_bytes + size, entry_alignment); }
  friend bool operator==(const SegmentEntry&, const SegmentEntry&) = default;
};

/// Adds the entry's bytes to those of an append.
void encode_entry(const SegmentEntry& entry, Bytes blob, uint64_t salt, std::vector<Bytes>& parts);
/// The entry that `bytes`, read at `offset`, start with, if its header and its blob are both whole and good.
std::optional<SegmentEntry> decode_entry(ByteView bytes, uint64_t offset, uint64_t salt);

/// Whole blocks, to be appended at `offset`.
Bytes encode_footer(std::span<const SegmentEntry> entries, uint64_t offset, uint64_t salt);
/// The length of the footer, if `tail`, the last bytes of a file of `file_size`, ends with one.
std::optional<uint64_t> footer_size(ByteView tail, uint64_t file_size, uint64_t salt);
/// Nothing, unless `tail` ends with a whole and good footer.
std::optional<std::vector<SegmentEntry>> decode_footer(ByteView tail, uint64_t file_size, uint64_t salt);
/// Nothing, unless `bytes`, which are from a footer, are all good headers.
std::optional<std::vector<SegmentEntry>> decode_headers(ByteView bytes, uint64_t salt);

/// Says which slice of a footer would list a blob, so that the rest need not be read. A footer that is not in
/// the order of the blobs' names, as those of 0.1.0 are not, is one slice.
class FooterIndex {
 public:
  static constexpr size_t slice_entries = 128;

  /// `entries` are in the footer's order.
  FooterIndex(std::span<const SegmentEntry> entries, uint64_t file_size);

  /// Where in the file the slice lies. Of a blob that is listed twice, it has the later entry.
  ByteRange slice_for(const BlobId& id) const;
  bool may_list_a_blob_twice() const { return may_list_a_blob_twice_; }

 private:
  ByteRange headers_;
  std::vector<BlobId> starts_;  ///< The first name in each slice but the first.
  bool may_list_a_blob_twice_ = true;
};

/// Finds all the good entries in the first `size` bytes of a segment, whatever lies between them.
class SegmentScanner {
 public:
  SegmentScanner(uint64_t salt, uint64_t size) : salt_(salt), size_(size) {}

  /// What to read next. Empty once the scan is over.
  ByteRange wanted() const;
  /// Takes the bytes of wanted(), or fewer if the file ends early.
  void feed(ByteView bytes);
  /// Takes the news that wanted() could not be read. It asks for less, and then goes on after a bad block.
  void skip();

  /// Less than at first if the file ended early.
  uint64_t size() const { return size_; }
  /// Ascending.
  const std::vector<SegmentEntry>& entries() const { return entries_; }
  /// The newest page with a good header and bad bytes, leaving out opening pages.
  const std::optional<LogPlace>& damaged_page() const { return damaged_page_; }

 private:
  static constexpr uint64_t most_window_bytes = 1U << 20;

  uint64_t salt_;
  uint64_t size_;
  uint64_t position_ = 0;
  uint64_t window_ = most_window_bytes;
  uint64_t stride_ = block_bytes;  ///< It grows while nothing can be read.
  uint64_t entry_end_ = 0;         ///< Of the entry at position_, if its header has been seen.
  std::vector<SegmentEntry> entries_;
  std::optional<LogPlace> damaged_page_;
};

}  // namespace pluck
