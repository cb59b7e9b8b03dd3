#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "blob/blob_store.h"
#include "core/lifetime.h"
#include "records/open_pack.h"

namespace pluck {

/// Reads the indexes and blocks of packs, and keeps the latest ones for the records that share them.
class PackCache {
 public:
  PackCache(BlobStore& blobs, const Geometry& detector, uint64_t budget_bytes)
      : blobs_(blobs), detector_(detector), budget_bytes_(budget_bytes) {}

  uint64_t budget_bytes() const { return budget_bytes_; }

  bool can_open(const PackRef& ref) const;
  /// Starts reading the index, unless it is known.
  std::shared_ptr<OpenPack> open(const PackRef& ref);

  /// Whether it is time to use() more blocks. Asking for many at a time lets neighbours share a request.
  bool runs_low() const;
  /// Whether the blocks in use leave room for another.
  bool can_use() const;
  /// Notes the block for read_wanted(), unless it is there, and keeps it until as many calls of release().
  void use(const std::shared_ptr<OpenPack>& pack, uint32_t number);
  /// Starts reading the noted blocks, neighbours in one request. So one record costs only its own pieces, and
  /// many records that share a pack cost few requests.
  void read_wanted();
  void release(OpenPack::Block& block);

 private:
  struct CachedBlock {
    std::weak_ptr<OpenPack::Block> block;  ///< It goes with its pack.
    uint64_t size = 0;
  };

  struct Wanted {
    std::shared_ptr<OpenPack> pack;
    std::vector<uint32_t> blocks;
  };

  void read_blocks(const std::shared_ptr<OpenPack>& pack, Range<uint32_t> stretch);
  void read(const BlobRef& blob, const BlobStore::Read& part, BlobStore::GetCallback done, int attempt = 1);
  void evict_blocks();

  BlobStore& blobs_;
  Geometry detector_;
  uint64_t budget_bytes_;
  absl::flat_hash_map<BlobId, std::shared_ptr<OpenPack>> packs_;
  std::deque<PackRef> pack_order_;
  uint64_t index_bytes_ = 0;
  std::vector<Wanted> wanted_;  ///< In the order of first use.
  absl::flat_hash_map<const OpenPack*, size_t> wanted_places_;
  std::deque<CachedBlock> blocks_;
  uint64_t cached_bytes_ = 0;
  uint64_t used_bytes_ = 0;
  size_t index_reads_ = 0;
  size_t block_reads_ = 0;
  Lifetime lifetime_;
};

}  // namespace pluck
