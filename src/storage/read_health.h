#pragma once

#include "net/world.h"
#include "storage/inventory.h"

namespace pluck {

/// Tells a disk with some bad blocks from one that does not give back what it is given.
///
/// A write to such a disk succeeds, and the scrub may need hours to give up its copies one by one. So while
/// any segment is unreadable, a few blocks from all over the disk are tried again and again.
class ReadHealth {
 public:
  ReadHealth(World& world, Disk& disk, const Inventory& inventory)
      : world_(world), disk_(disk), inventory_(inventory) {}

  /// Whether every read of the last trial failed. No copy on the disk counts then.
  bool reads_nothing() const { return reads_nothing_; }
  /// How often that has begun.
  uint64_t breakdowns() const { return breakdowns_; }
  /// Whether it is no place for more copies: it reads nothing, or even its new segments are unreadable.
  bool is_unfit() const { return reads_nothing_ || spoils_new_segments_; }

  Instant step();

 private:
  struct Block {
    std::string file;
    uint64_t offset = 0;

    friend auto operator<=>(const Block&, const Block&) = default;
  };

  void review_segments();
  std::vector<Block> choose_blocks() const;
  void try_blocks();

  World& world_;
  Disk& disk_;
  const Inventory& inventory_;
  Instant next_review_{};
  /// While some segments are unreadable: the newest of all when the first of them was found.
  std::optional<SegmentId> newest_before_trouble_;
  size_t reads_under_way_ = 0;
  bool has_read_any_ = false;  ///< In the latest trial.
  bool reads_nothing_ = false;
  bool spoils_new_segments_ = false;
  uint64_t breakdowns_ = 0;
};

}  // namespace pluck
