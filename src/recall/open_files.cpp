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

bool is_damaged(const Result<const BlobIndex*>& block) {
  return block ? (*block)->damaged > 0 : is_lost(block);
}

std::optional<BlobEntry> entry_in(const BlobIndex& index, const BlobId& id) {
  const BlobEntry* entry = index.find(id);
  return entry != nullptr ? std::optional(*entry) : std::nullopt;
}

}  // namespace

template <class Use>
auto OpenArchiveFiles::with_open(const RunVolumes::File& file, Use use)
    -> std::invoke_result_t<Use, PlainFile> {
  auto open = open_.find(file.path);
  if (open == open_.end()) {
    if (open_.size() == max_open_files) {
      open_.erase(open_.begin());
    }
    Result<PlainFile> opened = PlainFile::open(file.path);
    PLUCK_TRY(opened);
    open = open_.emplace(file.path, std::move(*opened)).first;
  }
  auto result = use(open->second);
  if (!result && !is_lost(result)) {  // It may have gone stale.
    open_.erase(open);
  }
  return result;
}

Result<Bytes> OpenArchiveFiles::read(const RunVolumes::File& file, ByteRange range) {
  return with_open(file, [&](const PlainFile& open) { return open.read(range); });
}

Result<const BlobIndex*> OpenArchiveFiles::heads_of(const RunVolumes::File& file) {
  if (const auto known = heads_.find(file.path); known != heads_.end()) {
    return &known->second;
  }
  Result<BlobIndex> heads =
      with_open(file, [&](const PlainFile& open) { return read_blob_heads(open, file.listed->blobs); });
  PLUCK_TRY(heads);
  if (cached_heads_ > max_file_blobs) {
    heads_.clear();
    cached_heads_ = 0;
  }
  cached_heads_ += heads->entries.size();
  return &(heads_[file.path] = std::move(*heads));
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
  bool has_met_damage = false;
  for (uint64_t number = 0; number < blocks_in(file); ++number) {
    Blocks uncached;
    const Result<const BlobIndex*> block = block_of(file, uncached, number);
    has_met_damage = has_met_damage || is_damaged(block);
    if (block) {
      std::ranges::copy((*block)->entries, std::back_inserter(all));
    } else if (!passes_over(block.error())) {
      return tl::unexpected(block.error());
    }
  }
  if (has_met_damage) {
    if (const Result<const BlobIndex*> heads = heads_of(file)) {
      std::ranges::copy((*heads)->entries, std::back_inserter(all));
    } else if (!passes_over(heads.error())) {
      return tl::unexpected(heads.error());
    }
    std::ranges::stable_sort(all, {}, &BlobEntry::id);
    all.erase(std::ranges::unique(all, {}, &BlobEntry::id).begin(), all.end());
  }
  return all;
}

Result<std::optional<BlobEntry>> OpenArchiveFiles::find(const RunVolumes::File& file, const BlobId& id) {
  bool has_met_damage = false;
  Result<std::optional<BlobEntry>> found = search_index(file, id, has_met_damage);
  if (!found || found->has_value() || !has_met_damage) {
    return found;
  }
  return heads_of(file).map([&](const BlobIndex* heads) { return entry_in(*heads, id); });
}

Result<std::optional<BlobEntry>> OpenArchiveFiles::search_index(const RunVolumes::File& file,
                                                                const BlobId& id, bool& has_met_damage) {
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
    has_met_damage = has_met_damage || is_damaged(block);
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
      return entry_in(**block, id);
    }
    skipped = 0;
  }
  return otherwise;
}

}  // namespace pluck
