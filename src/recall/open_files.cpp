#include "recall/open_files.h"

#include <numeric>

namespace pluck {
namespace {

constexpr uint64_t block_entries = 128;
/// About 25 MB.
constexpr size_t max_cached_blocks = 4096;
/// A process may have only 1024 descriptors, and 32 threads that read.
constexpr size_t max_open_files = 24;

uint64_t blocks_in(const RunVolumes::File& file) {
  return (file.listed->blobs + block_entries - 1) / block_entries;
}

}  // namespace

Result<Bytes> OpenArchiveFiles::read(const RunVolumes::File& file, ByteRange range) {
  auto open = open_.find(file.path);
  if (open == open_.end()) {
    if (open_.size() == max_open_files) {
      open_.erase(open_.begin());
    }
    Result<PlainFile> opened = PlainFile::open(file.path);
    PLUCK_TRY(opened);
    open = open_.emplace(file.path, std::move(*opened)).first;
  }
  return open->second.read(range);
}

Result<const BlobIndex*> OpenArchiveFiles::block_of(const RunVolumes::File& file, Blocks& blocks,
                                                    uint64_t number) {
  if (const auto known = blocks.find(number); known != blocks.end()) {
    return &known->second;
  }
  const ByteRange index = index_range(file.listed->size, file.listed->blobs).value();
  const uint64_t begin = index.begin + number * block_entries * blob_entry_bytes;
  const Result<Bytes> bytes = read(file, index & ByteRange{begin, begin + block_entries * blob_entry_bytes});
  PLUCK_TRY(bytes);
  ++cached_blocks_;
  return &(blocks[number] = parse_blob_index(bytes->view(), index.begin));
}

Result<std::vector<BlobEntry>> OpenArchiveFiles::entries(const RunVolumes::File& file,
                                                         absl::FunctionRef<bool(const Error&)> passes_over) {
  std::vector<BlobEntry> all;
  for (uint64_t number = 0; number < blocks_in(file); ++number) {
    Blocks uncached;
    const Result<const BlobIndex*> block = block_of(file, uncached, number);
    if (block) {
      std::ranges::copy((*block)->entries, std::back_inserter(all));
    } else if (!passes_over(block.error())) {
      return tl::unexpected(block.error());
    }
  }
  return all;
}

Result<std::optional<BlobEntry>> OpenArchiveFiles::find(const RunVolumes::File& file, const BlobId& id) {
  if (cached_blocks_ >= max_cached_blocks) {
    blocks_.clear();
    cached_blocks_ = 0;
  }
  Blocks& blocks = blocks_[file.path];
  Range<uint64_t> left{0, blocks_in(file)};
  // A block that cannot be read is passed over, but leaves it open whether the file has the blob.
  Result<std::optional<BlobEntry>> otherwise;
  const BlobIndex unread;
  for (uint64_t skipped = 0; !left.empty();) {
    const uint64_t middle = std::midpoint(left.begin, left.end);
    const Result<const BlobIndex*> block = block_of(file, blocks, middle + skipped);
    if (!block && !is_lost(block)) {
      otherwise = tl::unexpected(block.error());
    }
    const std::vector<BlobEntry>& entries = block.value_or(&unread)->entries;
    if (entries.empty() && middle + skipped + 1 < left.end) {
      ++skipped;
      continue;
    }
    if (entries.empty() || id < entries.front().id) {
      left.end = middle;
    } else if (id > entries.back().id) {
      left.begin = middle + skipped + 1;
    } else {
      const BlobEntry* entry = (*block)->find(id);
      return entry != nullptr ? std::optional(*entry) : std::nullopt;
    }
    skipped = 0;
  }
  return otherwise;
}

}  // namespace pluck
