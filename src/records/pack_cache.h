#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "blob/blob_source.h"
#include "core/lifetime.h"
#include "records/open_pack.h"

namespace pluck {

/// Reads the indexes and blocks of packs, and keeps the latest ones for the records that share them.
class PackCache {
 public:
  PackCache(BlobSource& blobs, const Geometry& detector, uint64_t budget_bytes)
      : blobs_(blobs), detector_(detector), budget_bytes_(budget_bytes) {}

  uint64_t budget_bytes() const { return budget_bytes_; }

  bool can_open(const PackRef& ref) const;
  /// Starts reading the index, unless it is known.
  std::shared_ptr<OpenPack> open(const PackRef& ref);

  /// Says that use() will follow for the block. If that is so for most of a pack, it is fetched in one
  /// request and kept compressed meanwhile. On many hosts a scan takes a piece from each of hundreds of packs
  /// in turn, and their samples would not fit.
  static void foresee(OpenPack& pack, uint32_t number);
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

  /// Stored bytes that were read ahead of need. They are checked as each block is unpacked.
  struct Advance {
    Range<uint32_t> blocks;
    std::optional<Result<Bytes>> stored;
    std::vector<uint32_t> waiting;  ///< Blocks in use, until it has arrived.
  };

  void read_in_advance(const std::shared_ptr<OpenPack>& pack);
  /// Returns the blocks that the pack's Advance does not cover.
  std::vector<uint32_t> take_from_advance(const std::shared_ptr<OpenPack>& pack,
                                          std::vector<uint32_t> blocks);
  /// Fills the blocks that wait for an Advance that has arrived, and drops it once no more are foreseen.
  void unpack_advance(const std::shared_ptr<OpenPack>& pack);
  void read_neighbours_together(const std::shared_ptr<OpenPack>& pack, std::vector<uint32_t> blocks);
  void make_place(const std::shared_ptr<OpenPack>& pack, uint32_t number);
  void read_blocks(const std::shared_ptr<OpenPack>& pack, Range<uint32_t> stretch);
  void read(const BlobRef& blob, const BlobSource::Read& part, BlobSource::GetCallback done, int attempt = 1);
  void evict_blocks();

  BlobSource& blobs_;
  Geometry detector_;
  uint64_t budget_bytes_;
  absl::flat_hash_map<BlobId, std::shared_ptr<OpenPack>> packs_;
  std::deque<PackRef> pack_order_;
  uint64_t index_bytes_ = 0;
  std::vector<Wanted> wanted_;  ///< In the order of first use.
  absl::flat_hash_map<const OpenPack*, size_t> wanted_places_;
  absl::flat_hash_map<const OpenPack*, Advance> advances_;
  uint64_t advance_bytes_ = 0;
  std::deque<CachedBlock> blocks_;
  uint64_t cached_bytes_ = 0;
  uint64_t used_bytes_ = 0;
  size_t index_reads_ = 0;
  size_t block_reads_ = 0;
  Lifetime lifetime_;
};

}  // namespace pluck
