#include "records/pack_cache.h"

#include <algorithm>

#include "records/record.h"

namespace pluck {
namespace {

constexpr size_t max_reads = 256;
constexpr uint64_t max_read_bytes = 256U << 10;
constexpr uint64_t max_advance_bytes = 1U << 20;
/// Unwanted samples that cost less to read and unpack than one more request does.
constexpr uint64_t max_skipped_bytes = 12U << 10;

/// Whether the request for `stretch` should also fetch block `next`, and those between.
bool can_extend(OpenPack& pack, Range<uint32_t> stretch, uint32_t next) {
  uint64_t skipped = 0;
  for (uint32_t number = stretch.end; number < next; ++number) {
    skipped += pack.block(number).size;
    if (pack.block(number).requested || skipped > max_skipped_bytes) {
      return false;
    }
  }
  return pack.range_of({stretch.begin, next + 1}).size() <= max_read_bytes;
}

/// An index grows about eightfold when it is decoded and arranged.
uint64_t index_footprint(const PackRef& ref) {
  return 1024 + 8 * ref.index_size;
}

}  // namespace

bool PackCache::can_open(const PackRef& ref) const {
  return index_reads_ < max_reads || packs_.contains(ref.blob.id);
}

std::shared_ptr<OpenPack> PackCache::open(const PackRef& ref) {
  if (const auto known = packs_.find(ref.blob.id); known != packs_.end()) {
    return known->second;
  }
  auto pack = std::make_shared<OpenPack>(ref);
  if (ref.blob.size > max_blob_bytes || ref.index_size > ref.blob.size) {
    pack->fail(failure("the log gives a pack an impossible size").value());
    return pack;
  }
  for (; index_bytes_ > budget_bytes_ / 2; pack_order_.pop_front()) {
    index_bytes_ -= index_footprint(pack_order_.front());
    packs_.erase(pack_order_.front().blob.id);
  }
  packs_[ref.blob.id] = pack;
  pack_order_.push_back(ref);
  index_bytes_ += index_footprint(ref);

  ++index_reads_;
  const auto is_intact = [sum = ref.index_checksum](const Bytes& bytes) {
    return checksum(bytes.view()) == sum;
  };
  read(ref.blob, {ref.index_range(), is_intact}, [this, pack](const Result<Bytes>& bytes) {
    --index_reads_;
    if (bytes) {
      pack->load(bytes->view(), detector_);
    } else {
      pack->fail(bytes.error());
    }
  });
  return pack;
}

void PackCache::foresee(OpenPack& pack, uint32_t number) {
  OpenPack::Block& block = pack.block(number);
  if (!block.requested && !std::exchange(block.foreseen, true)) {
    ++pack.foreseen_blocks;
  }
}

bool PackCache::runs_low() const {
  return block_reads_ < max_reads && used_bytes_ <= budget_bytes_ / 6;
}

bool PackCache::can_use() const {
  return used_bytes_ <= budget_bytes_ / 3;
}

void PackCache::use(const std::shared_ptr<OpenPack>& pack, uint32_t number) {
  OpenPack::Block& block = pack->block(number);
  if (block.users++ == 0) {
    used_bytes_ += block.size;
  }
  if (!std::exchange(block.requested, true)) {
    const auto [place, is_new] = wanted_places_.try_emplace(pack.get(), wanted_.size());
    (is_new ? wanted_.emplace_back(Wanted{pack}) : wanted_[place->second]).blocks.push_back(number);
  }
}

void PackCache::read_wanted() {
  wanted_places_.clear();
  for (auto& [pack, blocks] : std::exchange(wanted_, {})) {
    if (pack->foreseen_blocks > blocks.size() && !advances_.contains(pack.get())) {
      read_in_advance(pack);
    }
    read_neighbours_together(pack, take_from_advance(pack, std::move(blocks)));
    unpack_advance(pack);
  }
  evict_blocks();
}

void PackCache::read_in_advance(const std::shared_ptr<OpenPack>& pack) {
  Range<uint32_t> blocks{pack->blocks(), 0};
  uint64_t foreseen_bytes = 0;
  for (uint32_t number = 0; number < pack->blocks(); ++number) {
    if (pack->block(number).foreseen) {
      blocks = {std::min(blocks.begin, number), number + 1};
      foreseen_bytes += pack->block(number).range.size();
    }
  }
  const ByteRange range = pack->range_of(blocks);
  if (foreseen_bytes < range.size() * 3 / 4 || range.size() > max_advance_bytes ||
      advance_bytes_ + range.size() > budget_bytes_ / 2) {
    return;
  }
  advances_.emplace(pack.get(), Advance{blocks});
  advance_bytes_ += range.size();
  ++block_reads_;
  blobs_.get(pack->ref().blob, {range, [](const Bytes& /*stored*/) { return true; }},
             lifetime_.guard([this, pack](Result<Bytes> stored) {
               --block_reads_;
               advances_.at(pack.get()).stored = std::move(stored);
               unpack_advance(pack);
             }));
}

std::vector<uint32_t> PackCache::take_from_advance(const std::shared_ptr<OpenPack>& pack,
                                                   std::vector<uint32_t> blocks) {
  const auto found = advances_.find(pack.get());
  if (found == advances_.end()) {
    return blocks;
  }
  std::vector<uint32_t> others;
  for (const uint32_t number : blocks) {
    if (found->second.blocks.contains(number)) {
      make_place(pack, number);
      found->second.waiting.push_back(number);
    } else {
      others.push_back(number);
    }
  }
  return others;
}

void PackCache::unpack_advance(const std::shared_ptr<OpenPack>& pack) {
  const auto found = advances_.find(pack.get());
  if (found == advances_.end() || !found->second.stored) {
    return;
  }
  const Result<Bytes>& stored = found->second.stored.value();
  const ByteRange whole = pack->range_of(found->second.blocks);
  for (const uint32_t number : std::exchange(found->second.waiting, {})) {
    OpenPack::Block& block = pack->block(number);
    std::vector<Bytes> samples;
    if (stored) {
      samples = pack->unpack({number, number + 1},
                             stored->view().subspan(block.range.begin - whole.begin, block.range.size()));
    }
    if (samples.empty()) {
      read_blocks(pack, {number, number + 1});  // This looks for a good copy.
    } else {
      block.bytes = std::move(samples.front());
    }
  }
  if (pack->foreseen_blocks == 0) {
    advance_bytes_ -= whole.size();
    advances_.erase(found);
  }
}

void PackCache::read_neighbours_together(const std::shared_ptr<OpenPack>& pack,
                                         std::vector<uint32_t> blocks) {
  std::ranges::sort(blocks);
  for (auto next = blocks.begin(); next != blocks.end();) {
    Range<uint32_t> stretch{*next, *next + 1};
    for (++next; next != blocks.end() && can_extend(*pack, stretch, *next); ++next) {
      stretch.end = *next + 1;
    }
    for (uint32_t number = stretch.begin; number < stretch.end; ++number) {
      make_place(pack, number);
    }
    read_blocks(pack, stretch);
  }
}

void PackCache::make_place(const std::shared_ptr<OpenPack>& pack, uint32_t number) {
  OpenPack::Block& block = pack->block(number);
  block.requested = true;
  pack->foreseen_blocks -= std::exchange(block.foreseen, false) ? 1 : 0;
  blocks_.push_back({std::shared_ptr<OpenPack::Block>(pack, &block), block.size});
  cached_bytes_ += block.size;
}

void PackCache::read_blocks(const std::shared_ptr<OpenPack>& pack, Range<uint32_t> stretch) {
  ++block_reads_;
  // Only unpacking shows whether a copy is intact, so the check keeps its result.
  const auto samples = std::make_shared<std::vector<Bytes>>();
  const auto is_intact = [pack, stretch, samples](const Bytes& stored) {
    *samples = pack->unpack(stretch, stored.view());
    return !samples->empty();
  };
  read(pack->ref().blob, {pack->range_of(stretch), is_intact},
       [this, pack, stretch, samples](const Result<Bytes>& stored) {
         --block_reads_;
         for (uint32_t number = stretch.begin; number < stretch.end; ++number) {
           pack->block(number).bytes = stored.map(
               [&](const Bytes& /*intact*/) { return std::move(samples->at(number - stretch.begin)); });
         }
       });
}

void PackCache::release(OpenPack::Block& block) {
  if (--block.users == 0) {
    used_bytes_ -= block.size;
  }
}

/// Oldest first. Blocks in use or on their way go round again.
void PackCache::evict_blocks() {
  for (size_t left = blocks_.size(); left > 0 && cached_bytes_ + advance_bytes_ > budget_bytes_; --left) {
    CachedBlock oldest = std::move(blocks_.front());
    blocks_.pop_front();
    const std::shared_ptr<OpenPack::Block> block = oldest.block.lock();
    if (block && (block->users > 0 || !block->bytes)) {
      blocks_.push_back(std::move(oldest));
      continue;
    }
    cached_bytes_ -= oldest.size;
    if (block) {
      block->requested = false;
      block->bytes.reset();
    }
  }
}

void PackCache::read(const BlobRef& blob, const BlobSource::Read& part, BlobSource::GetCallback done,
                     int attempt) {
  blobs_.get(blob, part,
             lifetime_.guard([this, blob, part, attempt, done = std::move(done)](Result<Bytes> bytes) {
               if (bytes || is_lost(bytes) || attempt == read_attempts) {
                 done(std::move(bytes));
               } else {
                 read(blob, part, done, attempt + 1);
               }
             }));
}

}  // namespace pluck
