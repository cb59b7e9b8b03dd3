// With an archive, the log cuts each run into volumes, which are archived and freed one by one.
//
// A trigger belongs to the volume that is open when it is accepted. Volumes share no pack, and each pack's
// label names its volume. A run that is never cut is its volume 1.
#pragma once

#include <optional>
#include <vector>

#include "format/archive_place.h"
#include "format/damaged_records.h"
#include "format/lineage.h"

namespace pluck {

/// A run and a volume's number in one integer, so that the volumes of all runs form one ascending series.
using VolumeId = Ordinal<struct VolumeTag, uint64_t>;

constexpr VolumeId volume_id(RunNumber run, uint32_t number) {
  return VolumeId{(uint64_t{run.value} << 32) | number};
}
constexpr RunNumber run_of(VolumeId volume) {
  return RunNumber{static_cast<uint32_t>(volume.value >> 32)};
}
/// From 1.
constexpr uint32_t number_of(VolumeId volume) {
  return static_cast<uint32_t>(volume.value);
}
/// Dumps have volumes of their own, with or without an archive. Their numbers go on from run to run.
inline constexpr uint32_t first_dump_volume = 1U << 31;
constexpr bool is_dump_volume(uint32_t number) {
  return number >= first_dump_volume;
}
/// In a set, a run's first and last volumes also stand for the unused numbers beside them.
constexpr Range<VolumeId> volumes_of(RunNumber run) {
  return {volume_id(run, 0), volume_id(run + 1, 0)};
}

constexpr Range<VolumeId> dump_volumes_of(RunNumber run) {
  return {volume_id(run, first_dump_volume), volumes_of(run).end};
}

/// A committed page by which all of a volume's records had been called `saved`.
struct VolumeEnd {
  BlobRef page;
  LogPosition position;  ///< Of that page. Its cluster and era are in the volume's name.
};

struct LoggedVolume {
  VolumeId id;
  PageNumber first_page;     ///< The one in which it was opened. Volumes overlap.
  Range<uint64_t> triggers;  ///< Their numbers. The end is beyond all until the volume is cut.
  DetectorTime opened_at;
  uint64_t bytes = 0;            ///< Roughly, of one copy of its packs and pages so far.
  bool is_last = false;          ///< Of its run.
  std::optional<VolumeEnd> end;  ///< Once it is closed. It then never changes.
  uint64_t dumps = 0;            ///< In a volume of dumps: how many of `triggers` are its own.

  bool is_cut() const { return triggers.end <= max_trigger_number; }
};

/// An operator has had the run freed although its copies lack something.
struct AcceptedLoss {
  RunNumber run;
  uint64_t commands_before = 0;  ///< As in CommandHistory::count.

  friend bool operator==(const AcceptedLoss&, const AcceptedLoss&) = default;
};

/// The packs that the storage nodes need not keep.
struct FreedPacks {
  RangeSet<VolumeId> volumes;
  RangeSet<VolumeId> lossy;  ///< Those of them that were archived without some lost packs, which must stay.
  RangeSet<BlobId> lost;     ///< Has all those packs, and perhaps others.

  Since<5> version_5;
  /// Volumes that were freed with an accepted loss. What turns up of them later may be what was lost. So a
  /// node deletes only files of `last_accepted`'s run, and only those that it had before that command (S9).
  RangeSet<VolumeId> accepted;
  AcceptedLoss last_accepted;
  /// The log pages among those losses, and perhaps others between them. No order frees them (S10).
  RangeSet<PageNumber> given_up_pages;

  bool has_all_of(VolumeId volume) const { return volumes.contains(volume) && !lossy.contains(volume); }
  bool has(VolumeId volume, const BlobId& pack) const {
    return volumes.contains(volume) && !(lossy.contains(volume) && lost.contains(pack));
  }
  friend bool operator==(const FreedPacks&, const FreedPacks&) = default;
};

/// The records that had lost samples when this volume was archived. See log/damaged_volumes.h.
struct DamagedVolume {
  VolumeId volume;
  DamagedRecords records;
};

/// Every page repeats it, so the list has a limit. While it is full no volume is cut, and a run that begins
/// and ends meanwhile is archived whole, like one from before the archive was switched on.
inline constexpr size_t max_logged_volumes = 32;

struct VolumeLog {
  std::vector<ArchiveFolder> folders;  ///< Those of `[archive]`, once they are marked. Ascending by id.
  std::vector<LoggedVolume> waiting;   ///< Not archived yet. Ascending, and only the last may be uncut.
  RangeSet<VolumeId> archived;         ///< Verified in both folders, but for what was lost or released.
  uint64_t records = 0;                ///< Of the latest run, in those volumes.
  /// What that allows. It leaves out a volume with lost pages, since nobody knows which packs they name.
  FreedPacks freeable;
  FreedPacks freed;  ///< What was `freeable` in a committed page that is on three nodes. This is the order.
  /// As `waiting`, for the dumps of runs that are cut. Each begins with the page of its first record.
  std::vector<LoggedVolume> dumps;

  Since<5> version_5;
  /// The first archived volumes that lack pages, up to max_logged_volumes. The cluster keeps all the rest of
  /// them, so each can be written again if it has left both folders before its loss is accepted.
  std::vector<LoggedVolume> unsettled;

  Since<6> version_6;
  std::vector<DamagedVolume> damaged;  ///< Oldest first. Released runs are here too.

  /// The archived volumes that lack something which may yet come back. Where version 4 has called all of a
  /// run's dumps archived unseen, its first volume stands for them.
  RangeSet<VolumeId> lacking() const {
    RangeSet<VolumeId> volumes = archived - (freeable.volumes - freeable.lossy);
    std::erase_if(volumes.ranges,
                  [](Range<VolumeId> range) { return range == dump_volumes_of(run_of(range.begin)); });
    return volumes;
  }
};

}  // namespace pluck
