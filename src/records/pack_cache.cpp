#include "records/pack_cache.h"

#include <algorithm>

#include "records/record.h"

namespace pluck {
namespace {

constexpr size_t max_reads = 256;
constexpr uint64_t max_read_bytes = 256U << 10;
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
    std::ranges::sort(blocks);
    Range<uint32_t> stretch{blocks.front(), blocks.front() + 1};
    for (const uint32_t next : std::span(blocks).subspan(1)) {
      if (!can_extend(*pack, stretch, next)) {
        read_blocks(pack, stretch);
        stretch.begin = next;
      }
      stretch.end = next + 1;
    }
    read_blocks(pack, stretch);
  }
  evict_blocks();
}

void PackCache::read_blocks(const std::shared_ptr<OpenPack>& pack, Range<uint32_t> stretch) {
  for (uint32_t number = stretch.begin; number < stretch.end; ++number) {
    OpenPack::Block& block = pack->block(number);
    block.requested = true;
    blocks_.push_back({std::shared_ptr<OpenPack::Block>(pack, &block), block.size});
    cached_bytes_ += block.size;
  }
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
  for (size_t left = blocks_.size(); left > 0 && cached_bytes_ > budget_bytes_; --left) {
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

void PackCache::read(const BlobRef& blob, const BlobStore::Read& part, BlobStore::GetCallback done,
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
