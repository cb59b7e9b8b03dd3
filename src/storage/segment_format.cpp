#include "storage/segment_format.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cinttypes>
#include <cstdio>
#include <cstring>

namespace pluck {
namespace {

constexpr uint32_t header_magic = 0x454b4c50;   // "PLKE"
constexpr uint32_t trailer_magic = 0x464b4c50;  // "PLKF"
/// No run's number has this bit.
constexpr uint32_t partner_flag = 1U << 31;

struct StoredHeader {
  uint32_t magic = header_magic;
  uint16_t format = segment_format;
  uint16_t kind = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t partner = 0;
  uint32_t run = 0;  ///< Pages have no run, and keep their second partner here.
  uint64_t epoch = 0;
  uint64_t page = 0;
  BlobId id;
  Checksum blob_checksum{};
  Checksum seal{};
};

/// The last bytes of a footer. The headers come right before it.
struct StoredTrailer {
  uint32_t magic = trailer_magic;
  uint32_t entries = 0;
  uint64_t file_size = 0;
  Checksum seal{};
};

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(StoredHeader) == entry_header_bytes && sizeof(StoredTrailer) == 24);
static_assert(std::has_unique_object_representations_v<StoredHeader>);

template <class Stored>
ByteView bytes_of(const Stored& stored) {
  return std::as_bytes(std::span(&stored, 1));
}

template <class Stored>
Checksum seal_of(const Stored& stored, uint64_t salt) {
  return checksum(bytes_of(stored).first(offsetof(Stored, seal)), Checksum{salt});
}

/// What `bytes` start with, if it is a good Stored.
template <class Stored>
std::optional<Stored> load(ByteView bytes, uint64_t salt) {
  Stored stored;
  if (bytes.size() < sizeof stored || std::memcmp(bytes.data(), &stored.magic, sizeof stored.magic) != 0) {
    return std::nullopt;
  }
  std::memcpy(&stored, bytes.data(), sizeof stored);
  return stored.seal == seal_of(stored, salt) ? std::optional(stored) : std::nullopt;
}

StoredHeader header_of(const SegmentEntry& entry, uint64_t salt) {
  StoredHeader header{
      .kind = static_cast<uint16_t>(entry.label.kind),
      .offset = entry.offset,
      .size = entry.size,
      .partner = entry.partner.value,
      .run = entry.second_partner ? entry.second_partner->value | partner_flag : entry.label.run.value,
      .epoch = entry.label.epoch.value,
      .page = entry.label.page.value,
      .id = entry.id,
      .blob_checksum = entry.checksum};
  header.seal = seal_of(header, salt);
  return header;
}

std::optional<SegmentEntry> decode_header(ByteView bytes, uint64_t salt) {
  const std::optional<StoredHeader> header = load<StoredHeader>(bytes, salt);
  if (!header || header->format != segment_format || header->size > max_blob_bytes ||
      header->kind > static_cast<uint16_t>(last_of(BlobKind{}))) {
    return std::nullopt;
  }
  const BlobLabel label{static_cast<BlobKind>(header->kind), RunNumber{header->run}, Epoch{header->epoch},
                        PageNumber{header->page}};
  SegmentEntry entry{header->id,   label,          header->blob_checksum,
                     header->size, header->offset, StorageId{header->partner}};
  if (label.kind != BlobKind::pack && (header->run & partner_flag) != 0) {
    entry.label.run = {};
    entry.second_partner = StorageId{header->run & ~partner_flag};
  }
  return entry;
}

std::optional<StoredTrailer> decode_trailer(ByteView tail, uint64_t file_size, uint64_t salt) {
  const auto trailer = load<StoredTrailer>(tail.last(std::min(tail.size(), sizeof(StoredTrailer))), salt);
  return trailer && trailer->file_size == file_size ? trailer : std::nullopt;
}

uint64_t footer_bytes(uint64_t entries) {
  return entries * entry_header_bytes + sizeof(StoredTrailer);
}

}  // namespace

std::string SegmentName::file() const {
  const std::string holds = run ? fmt::format("run{}", *run) : "pages";
  const std::string id = run_id == RunId{} ? "" : fmt::format("-{:016x}", run_id);
  const std::string later_volume = volume == 1 ? "" : fmt::format("-v{}", volume);
  return fmt::format("{}-{:08}-{:016x}{}{}.seg{}", holds, number, salt, id, later_volume, format);
}

std::optional<SegmentName> SegmentName::parse(const std::string& file) {
  SegmentName name;
  // NOLINTBEGIN(cert-err34-c): a name counts only if it comes out the same when printed again.
  if (uint32_t run = 0; std::sscanf(file.c_str(), "run%9" SCNu32, &run) == 1) {
    name.run = RunNumber{run};
    std::sscanf(file.c_str(), "%*[^v]v%10" SCNu32, &name.volume);
  }
  std::sscanf(file.c_str(), "%*[^-]-%18" SCNu64 "-%16" SCNx64 "-%16" SCNx64, &name.number, &name.salt,
              &name.run_id.value);
  std::sscanf(file.c_str(), "%*[^.].seg%4" SCNu16, &name.format);
  // NOLINTEND(cert-err34-c)
  return name.file() == file ? std::optional(name) : std::nullopt;
}

void encode_entry(const SegmentEntry& entry, Bytes blob, uint64_t salt, std::vector<Bytes>& parts) {
  static constexpr std::array<std::byte, entry_alignment> zeros{};
  const uint64_t padding = entry.end() - (entry.offset + entry_header_bytes + entry.size);
  parts.push_back(Bytes::copy_of(bytes_of(header_of(entry, salt))));
  parts.push_back(std::move(blob));
  parts.emplace_back(nullptr, std::span(zeros).first(padding));
}

std::optional<SegmentEntry> decode_entry(ByteView bytes, uint64_t offset, uint64_t salt) {
  const std::optional<SegmentEntry> entry = decode_header(bytes, salt);
  const bool good = entry && entry->offset == offset && bytes.size() >= entry_header_bytes + entry->size &&
                    checksum(bytes.subspan(entry_header_bytes, entry->size)) == entry->checksum;
  return good ? entry : std::nullopt;
}

Bytes encode_footer(std::span<const SegmentEntry> entries, uint64_t offset, uint64_t salt) {
  Buffer footer(round_up(footer_bytes(entries.size()), block_bytes));
  std::byte* out = std::fill_n(footer.data(), footer.size() - footer_bytes(entries.size()), std::byte{0});
  for (const SegmentEntry& entry : entries) {
    out = std::ranges::copy(bytes_of(header_of(entry, salt)), out).out;
  }
  StoredTrailer trailer{.entries = static_cast<uint32_t>(entries.size()),
                        .file_size = offset + footer.size()};
  trailer.seal = seal_of(trailer, salt);
  std::ranges::copy(bytes_of(trailer), out);
  return footer.share();
}

std::optional<uint64_t> footer_size(ByteView tail, uint64_t file_size, uint64_t salt) {
  const std::optional<StoredTrailer> trailer = decode_trailer(tail, file_size, salt);
  const bool fits = trailer && footer_bytes(trailer->entries) <= file_size;
  return fits ? std::optional(footer_bytes(trailer->entries)) : std::nullopt;
}

std::optional<std::vector<SegmentEntry>> decode_footer(ByteView tail, uint64_t file_size, uint64_t salt) {
  const std::optional<uint64_t> size = footer_size(tail, file_size, salt);
  if (!size || *size > tail.size()) {
    return std::nullopt;
  }
  auto entries = decode_headers(tail.last(*size).first(*size - sizeof(StoredTrailer)), salt);
  const auto fits = [&](const SegmentEntry& entry) { return entry.end() <= file_size; };
  return entries && std::ranges::all_of(*entries, fits) ? std::move(entries) : std::nullopt;
}

std::optional<std::vector<SegmentEntry>> decode_headers(ByteView bytes, uint64_t salt) {
  std::vector<SegmentEntry> entries;
  entries.reserve(bytes.size() / entry_header_bytes);
  for (; !bytes.empty(); bytes = bytes.subspan(entry_header_bytes)) {
    const std::optional<SegmentEntry> entry = decode_header(bytes, salt);
    if (!entry) {
      return std::nullopt;
    }
    entries.push_back(*entry);
  }
  return entries;
}

FooterIndex::FooterIndex(std::span<const SegmentEntry> entries, uint64_t file_size)
    : headers_{file_size - footer_bytes(entries.size()), file_size - sizeof(StoredTrailer)} {
  if (std::ranges::is_sorted(entries, {}, &SegmentEntry::id)) {
    may_list_a_blob_twice_ = std::ranges::adjacent_find(entries, {}, &SegmentEntry::id) != entries.end();
    starts_.reserve(entries.size() / slice_entries);
    for (size_t first = slice_entries; first < entries.size(); first += slice_entries) {
      starts_.push_back(entries[first].id);
    }
  }
}

ByteRange FooterIndex::slice_for(const BlobId& id) const {
  constexpr uint64_t slice_bytes = slice_entries * entry_header_bytes;
  const auto next = std::ranges::upper_bound(starts_, id);
  const uint64_t begin = headers_.begin + (next - starts_.begin()) * slice_bytes;
  return {begin, next == starts_.end() ? headers_.end : begin + slice_bytes};
}

ByteRange SegmentScanner::wanted() const {
  // An entry that a read cuts off is read again. So one for a large entry ends just after the next header,
  // which may follow up to a block of padding.
  const bool is_large = entry_end_ > position_ + most_window_bytes / 4 && window_ > block_bytes;
  const uint64_t end = is_large ? entry_end_ + block_bytes + entry_header_bytes
                                : std::max(position_ + window_, entry_end_ + entry_header_bytes);
  return {position_, std::min(end, size_)};
}

void SegmentScanner::feed(ByteView bytes) {
  const ByteRange got{position_, position_ + bytes.size()};
  if (got.end < wanted().end) {
    size_ = got.end;
  }
  window_ = std::min(2 * window_, most_window_bytes);
  stride_ = block_bytes;
  while (position_ + entry_header_bytes <= got.end) {
    const ByteView rest = bytes.subspan(position_ - got.begin);
    const std::optional<SegmentEntry> header = decode_header(rest, salt_);
    if (!header || header->offset != position_) {
      position_ += entry_alignment;
      continue;
    }
    entry_end_ = header->end();
    if (entry_end_ > got.end && got.end < size_) {
      return;
    }
    if (decode_entry(rest, position_, salt_)) {
      entries_.push_back(*header);
    } else if (header->label.kind == BlobKind::page) {
      damaged_page_ =
          std::max(damaged_page_, std::optional(LogPlace{header->label.epoch, header->label.page}));
    }
    position_ = entry_end_;
  }
  if (got.end == size_) {
    position_ = size_;
  }
}

void SegmentScanner::skip() {
  if (std::exchange(window_, block_bytes) > block_bytes) {
    return;
  }
  position_ = entry_end_ > position_ ? entry_end_ : (position_ + stride_) / block_bytes * block_bytes;
  stride_ = std::min(2 * stride_, most_window_bytes);
}

}  // namespace pluck
