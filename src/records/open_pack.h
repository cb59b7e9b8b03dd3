#pragma once

#include <bitset>
#include <memory>
#include <optional>
#include <vector>

#include "format/pack.h"

namespace pluck {

/// A pack's index, arranged for finding samples by module and time, and the parts of the pack that are in
/// memory.
class OpenPack {
 public:
  /// The least that is read and cached: one piece, or tiny neighbours that together fit a page of the disk.
  struct Block {
    ByteRange range;    ///< In the pack.
    uint64_t size = 0;  ///< Of its samples.
    Range<size_t> pieces;
    bool requested = false;
    bool foreseen = false;  ///< It will be needed, and is not requested yet.
    std::optional<Result<Bytes>> bytes;
    size_t users = 0;  ///< It stays in memory while there are any.
  };

  /// The same samples on consecutive links of one module, with no gap.
  struct Extent {
    ModuleId module;
    SampleRange range;
    SampleIndex reach;  ///< The highest end of this and the module's earlier extents.
    LinkRange links;
    uint32_t block = 0;
    uint32_t offset = 0;  ///< Of the first link's samples, in the block.
    uint32_t link_stride = 0;
  };

  explicit OpenPack(const PackRef& ref) : ref_(ref) {}

  const PackRef& ref() const { return ref_; }
  /// Nothing until load() or fail().
  const std::optional<Result<>>& outcome() const { return outcome_; }
  /// Takes the bytes of the index, whose checksum is right. The contents are checked here.
  void load(ByteView index, const Geometry& detector);
  void fail(Error error) { outcome_ = tl::unexpected(std::move(error)); }

  /// False for most modules that it lacks, and quicker than a search.
  bool may_have(ModuleId module) const { return modules_[module.value % modules_.size()]; }
  /// By their beginning, then by link. They include all that overlap the window, and may include others.
  std::span<const Extent> extents_near(ModuleId module, SampleRange window) const;
  uint32_t blocks() const { return blocks_.size(); }
  Block& block(uint32_t number) { return blocks_[number]; }
  ByteRange range_of(Range<uint32_t> blocks) const {
    return {blocks_[blocks.begin].range.begin, blocks_[blocks.end - 1].range.end};
  }
  /// Each block's samples, or none at all if what was read from their range_of() is damaged.
  std::vector<Bytes> unpack(Range<uint32_t> blocks, ByteView stored) const;

  size_t foreseen_blocks = 0;

 private:
  bool add_piece(size_t number, const Geometry& detector);
  void sort_extents();

  PackRef ref_;
  std::optional<Result<>> outcome_;
  std::bitset<256> modules_;
  Geometry detector_;
  PackIndex index_;
  std::vector<Block> blocks_;
  std::vector<Extent> extents_;
};

}  // namespace pluck
