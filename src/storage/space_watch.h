#pragma once

#include <deque>

#include "format/storage_messages.h"
#include "storage/inventory.h"
#include "storage/segment_writer.h"

namespace pluck {

/// Says how much room there is for packs, on the filesystem, in its inodes and within the quota.
///
/// The filesystem and the quota each keep a reserve that is not offered. Packs that the leader has already
/// counted on may use half of it, so that accepted triggers are saved even if its estimate was off. The rest
/// is for the log, without which a run could be neither stopped nor released; for the same reason pages are
/// never refused for the quota's sake.
///
/// If something else takes the reserve, packs and the log share what is left in the same way. It cannot take
/// the room of unsaved triggers, which the node allocates when the leader asks.
class SpaceWatch {
 public:
  SpaceWatch(World& world, Disk& disk, const Inventory& inventory, const SegmentWriter& writer,
             const Config& config)
      : world_(world),
        disk_(disk),
        inventory_(inventory),
        writer_(writer),
        quota_(config.storage_quota_bytes),
        has_archive_(config.archive.is_on()) {}

  bool is_known() const { return is_known_; }
  StorageRoom room() const;
  uint64_t room_if_emptied() const;
  uint64_t kept_bytes() const { return space_.kept_bytes; }
  bool has_room_for_pack(uint64_t size) const;
  /// Repair gets only what the leader has not asked for, and none of the reserve.
  bool has_room_to_restore(uint64_t size) const;
  /// The second copies of an open dump get what the leader has asked for too.
  bool has_room_to_drain(uint64_t size) const;
  /// Pages that are down to one copy get a small part of the log's reserve as well.
  bool has_room_for_last_copy(uint64_t size) const;
  void note_restored_page(uint64_t size);
  /// What is short, once less than one more reserve is left.
  std::optional<std::string> shortage() const;
  bool is_short_of_inodes() const;
  std::span<const Disk::Neighbour> neighbours() const { return space_.neighbours; }

  uint64_t capacity() const {
    return quota_ == 0 ? space_.total_bytes : std::min(quota_, space_.total_bytes);
  }

  /// Returns whether more is wanted than before.
  bool keep(RoomToKeep room);
  /// As in StorageState. The node has allocated what it could of that.
  uint64_t allocated_for() const { return measured_for_; }
  uint64_t for_dump() const { return to_keep_.value_or(RoomToKeep{}).for_dump; }
  bool is_allocating() const { return to_keep_ && allocated_for() < to_keep_->wanted; }
  Instant step();

 private:
  struct Budget {
    uint64_t left = 0;
    uint64_t reserve = 0;

    uint64_t beyond(uint64_t kept) const { return left - std::min(left, kept); }
  };
  /// Written or queued since the space was measured.
  uint64_t unmeasured_bytes() const;
  Budget filesystem_budget() const;
  Budget quota_budget() const;
  /// How many bytes of packs so many free inodes are sure to do for.
  static uint64_t inode_room(uint64_t free_inodes);
  std::string way_to_make_room(Budget budget, bool is_quota) const;
  /// How much to keep from the next measurement on.
  uint64_t choose_kept_bytes() const;
  void on_measured(Disk::Space space);

  World& world_;
  Disk& disk_;
  const Inventory& inventory_;
  const SegmentWriter& writer_;
  uint64_t quota_;
  bool has_archive_;
  Disk::Space space_;
  bool is_known_ = false;
  std::optional<RoomToKeep> to_keep_;
  /// What the latest requests have needed. A new leader asks for nothing until it has read the log.
  std::deque<uint64_t> recent_needs_ = std::deque<uint64_t>(32, UINT64_MAX / 2);
  uint64_t measured_for_ = 0;         ///< What was wanted when the last measurement began.
  uint64_t kept_for_log_ = 0;         ///< On the filesystem.
  uint64_t restored_in_reserve_ = 0;  ///< Since repair last had room.
  uint64_t written_before_ = 0;       ///< SegmentWriter::written_bytes when the space was measured.
  bool measuring_ = false;
  Instant next_measure_{};
};

}  // namespace pluck
