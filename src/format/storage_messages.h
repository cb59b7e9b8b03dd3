// What is said to storage nodes, by those who write and read blobs and by each other.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "core/range.h"
#include "format/bookmark.h"
#include "format/lineage.h"
#include "format/message.h"
#include "format/return_signs.h"
#include "format/volume.h"

namespace pluck {

/// What a committed page says to the storage nodes: whose they are, which runs' packs to delete, and which
/// nodes are gone for good. Only a leader gives them, and nobody passes them on.
struct StorageOrders {
  Lineage lineage;
  LogPlace as_of;
  RangeSet<RunNumber> released;
  std::vector<StorageId> retired;
  RunNumber latest_run;
  bool run_is_open = false;
  bool is_ending = false;  ///< By `pluck down`.

  Since<3> version_3;
  std::optional<uint64_t> commands;  ///< As in CommandHistory::count.

  Since<4> version_4;
  FreedPacks freed;
  PageNumber first_page;  ///< As in LogState, as are the rest.

  Since<5> version_5;
  std::optional<LogPlace> deletions_need;
  RangeSet<RunNumber> skipped;
  std::vector<StorageId> draining;  ///< Those of `retired` that may still have the only copies.
  RangeSet<PageNumber> freed_stretches;

  /// Whether folders that have `other` need not hear of these at once. Their stamps follow the log closely,
  /// or a history that went on after a backup could pass for the one that was restored from it.
  /// While the log is ending, the bookmarks must hear of every page.
  bool say_the_same_as(const StorageOrders& other) const {
    return std::tie(as_of.epoch, latest_run, run_is_open, is_ending, lineage, released, retired, freed,
                    first_page) == std::tie(other.as_of.epoch, other.latest_run, other.run_is_open,
                                            other.is_ending, other.lineage, other.released, other.retired,
                                            other.freed, other.first_page) &&
           deletions_need == other.deletions_need && skipped == other.skipped && draining == other.draining &&
           freed_stretches == other.freed_stretches && (!is_ending || as_of == other.as_of);
  }
  LogPosition position() const { return lineage.position(as_of); }
  bool is_retired(StorageId node) const { return std::ranges::find(retired, node) != retired.end(); }
  /// As in log/retirement.h.
  bool is_drained(StorageId node) const {
    return is_retired(node) && std::ranges::count(draining, node) == 0;
  }
  /// A run that is older than the lineage's eras goes by its number alone.
  bool means(RunNumber run, RunId id) const {
    return lineage.id_of(run) == id || lineage.id_of(run) == RunId{};
  }
  bool has_accepted_loss(VolumeId volume, RunId id) const {
    const RunNumber run = run_of(volume);
    return freed.accepted.contains(volume) &&
           (means(run, id) || (skipped.contains(run) && lineage.has_given_up(run, id)));
  }
  /// All packs of the volume, whenever they turn up.
  bool frees(VolumeId volume, RunId id) const {
    return (released.contains(run_of(volume)) || freed.has_all_of(volume)) && means(run_of(volume), id) &&
           !has_accepted_loss(volume, id);
  }
  bool frees(VolumeId volume, RunId id, const BlobId& pack) const {
    return (released.contains(run_of(volume)) || freed.has(volume, pack)) && means(run_of(volume), id) &&
           !has_accepted_loss(volume, id);
  }

  friend bool operator==(const StorageOrders&, const StorageOrders&) = default;
};

/// Whose a storage node's folder is.
struct FolderIdentity {
  std::optional<LogPosition> reached;  ///< Nothing: it was blank, and no leader has confirmed it yet.
  /// Why this node cannot use it in any cluster, as the end of a sentence about the folder.
  std::optional<std::string> fault;
};

/// How many bytes a node is to allocate for the packs of unsaved triggers, so that nothing else can take
/// them.
struct RoomToKeep {
  uint64_t wanted = 0;
  uint64_t most = 0;  ///< Its share of a filesystem that other nodes use too. It limits only the growth.
  Since<3> version_3;
  uint64_t promised = 0;  ///< Repair leaves this much free, or `wanted` if that is more.
  Since<6> version_6;
  uint64_t for_dump = 0;  ///< The node only passes it on, in its StorageState.
};

/// A heartbeat. It is answered at once, or within 50 ms if it asks for more room to be allocated.
struct AskStorage {
  static constexpr MessageKind kind = 40;
  std::optional<StorageOrders> orders;  ///< From a leader, to a node that does not have them yet.
  std::optional<RoomToKeep> keep;       ///< From a leader.
  Since<3> version_3;
  std::optional<Checksum> addresses;  ///< The asker's, as addresses_of() gives them.
};

/// How many more bytes of packs a node would take.
struct StorageRoom {
  uint64_t own = 0;
  uint64_t shared = 0;  ///< For all the nodes of its host that have the same `filesystem`, together.
  uint64_t filesystem = 0;
  uint64_t kept = 0;  ///< Allocated to this node alone, beside `shared`.
};

/// Also sent unasked, to all who have ever asked, when the room shrinks quickly.
struct StorageState {
  static constexpr MessageKind kind = 41;
  bool takes_pages = false;
  bool takes_packs = false;
  StorageRoom room;
  FolderIdentity folder;
  bool confirmed = false;  ///< By a leader, since the node started. Until then it puts off all packs.
  std::vector<StorageId> retired;
  Since<3> version_3;
  /// It grows whenever copies that the node has acknowledged may be gone. The state is then sent unasked.
  uint64_t mishaps = 0;
  uint64_t capacity = 0;  ///< Of its filesystem, or its quota if that is less.
  /// The RoomToKeep::wanted that the node had acted on when it measured `room`. It is sent unasked to the
  /// leader, if it was too late for the answer.
  uint64_t allocated_for = 0;
  Since<5> version_5;
  std::vector<StorageId> draining;  ///< As in StorageOrders.
  uint64_t room_if_emptied = 0;     ///< What `room.own` would be if all that the node holds were freed.
  Since<6> version_6;
  uint64_t dump_bytes = 0;  ///< What it holds of dumps.
  uint64_t for_dump = 0;    ///< Writers of other packs leave this much of `room.own`, if they have a choice.
};

/// The payload is the blob.
struct PutBlob {
  static constexpr MessageKind kind = 42;
  uint64_t request = 0;
  BlobId id;
  Checksum checksum{};
  BlobLabel label;
  StorageId partner;                        ///< Who should hold the other copy.
  uint32_t packets_lost = 0;                ///< On this connection so far, as the sender has seen it.
  std::optional<StorageId> second_partner;  ///< For a page: who should hold the third copy.
  bool restores = false;                    ///< It comes from repair, and not from the blob's writer.
};

enum class StorageOutcome : uint8_t {
  yes,
  no,
  later,    ///< The node is overloaded, or does not know yet what it holds.
  released  ///< It has been freed, so no node wants it.
};
constexpr StorageOutcome last_of(StorageOutcome /*type*/) {
  return StorageOutcome::released;
}

/// What a disk has to do for new packs, to which repair and the scrub give way.
enum class DiskLoad : uint8_t {
  none,  ///< No new pack has come for some seconds.
  some,
  queued  ///< Packs wait for the disk.
};
constexpr DiskLoad last_of(DiskLoad /*type*/) {
  return DiskLoad::queued;
}

/// `yes` once the blob is synced.
struct PutDone {
  static constexpr MessageKind kind = 43;
  uint64_t request = 0;
  StorageOutcome stored = StorageOutcome::no;
  DiskLoad load = DiskLoad::some;
};

struct GetBlob {
  static constexpr MessageKind kind = 44;
  uint64_t request = 0;
  BlobId id;
  ByteRange range;
  bool yields = false;  ///< Whether the node's writes go first (storage/read_queue.h).
};

/// Has the node read its copy from the disk and compare checksums. It gives up a damaged copy, for repair.
struct CheckBlob {
  static constexpr MessageKind kind = 45;
  uint64_t request = 0;
  BlobId id;
  Checksum checksum{};
  bool yields = false;  ///< As in GetBlob.
};

/// Answers GetBlob, with the bytes as its payload, and CheckBlob.
struct BlobFound {
  static constexpr MessageKind kind = 46;
  uint64_t request = 0;
  StorageOutcome found = StorageOutcome::no;
};

/// A node that cannot tell yet does not answer.
struct AskSurvey {
  static constexpr MessageKind kind = 47;
  uint64_t request = 0;
};

struct LabelledBlob {
  BlobRef ref;
  BlobLabel label;
};

/// What tells whether a node still has every page that it has acknowledged.
struct PageCustody {
  PageNumber highest_page;  ///< Opening pages count.
  /// It has lost its newest page since it started, or cannot read a part of a file that may hold a newer one.
  bool may_hide_pages = false;
  /// The newest page with a good header and bad bytes. A power cut leaves such pages too.
  std::optional<LogPlace> newest_damaged;
};

struct Surveyed {
  static constexpr MessageKind kind = 48;
  uint64_t request = 0;
  std::optional<LabelledBlob> newest;
  Epoch highest_epoch;
  PageCustody custody;
  FolderIdentity folder;
  Lineage lineage;  ///< As far as the folder knows it.
  std::optional<Bookmark> bookmark;
  bool follows_down = false;  ///< Its host was started after `pluck down`, and has seen no leader since.
  Since<3> version_3;
  std::optional<ReturnSigns> signs;  ///< Nothing while its disk reads nothing.

  Since<4> version_4;
  RunNumber latest_run;                 ///< As far as the folder knows it.
  std::vector<std::string> unreadable;  ///< Some of its files that the node cannot read.
};

/// What is known of the log's newest surviving page before a lost one. A deposed leader may have left other
/// pages with the same numbers, so of those that fit, the highest by epoch and then number is the one.
struct PageSearch {
  Range<PageNumber> pages;
  Epoch earliest_epoch;
  Epoch latest_epoch;

  Since<5> version_5;
  /// The search is instead for the best forerunner of this lost manifest of a dump (dump_manifest.h).
  std::optional<BlobId> lost_head;
};

/// A node that cannot tell yet does not answer.
struct FindPage {
  static constexpr MessageKind kind = 60;
  uint64_t request = 0;
  PageSearch search;
};

struct PageFound {
  static constexpr MessageKind kind = 61;
  uint64_t request = 0;
  std::optional<LabelledBlob> page;
};

/// Stands for the blobs from `first` to `last` whose other copy the sender expects the receiver to hold.
struct InventoryDigest {
  BlobId first;
  BlobId last;
  uint32_t count = 0;
  Checksum checksum{};

  friend bool operator==(const InventoryDigest&, const InventoryDigest&) = default;
};

inline constexpr uint32_t max_digest_blobs = 1024;
inline constexpr size_t max_compared_digests = 64;
inline constexpr size_t max_compared_blobs = 8192;

/// A storage node as its peers know it.
struct StoragePeer {
  StorageId id;
  /// Drawn anew whenever the node may have lost a blob, as at each start. What it has shown counts only for
  /// as long as this stays the same.
  uint64_t incarnation = 0;
  EraId era;  ///< Nodes compare and restore blobs only with those of their own era.
};

/// "I hold these. Can you show them too?"
struct Compare {
  static constexpr MessageKind kind = 49;
  StoragePeer from;
  std::vector<InventoryDigest> digests;
  std::vector<BlobId> blobs;
  /// The receiver's incarnation, if that has shown all the blobs that the sender expects of it.
  std::optional<uint64_t> has_shown_all;
  Since<3> version_3;
  /// The nodes that the sender knows to be retired, if each of its blobs has a partner that counts.
  std::optional<std::vector<StorageId>> is_settled_without;
  Since<6> version_6;
  /// The nodes that have no blob which the sender must answer for. Nothing while it cannot tell.
  std::optional<RangeSet<StorageId>> has_passed_on;
};

struct Compared {
  static constexpr MessageKind kind = 50;
  std::optional<StoragePeer> from;  ///< Nothing: it is not ready for this peer, and the rest means nothing.
  bool takes_blobs = false;
  std::vector<uint32_t> differing;  ///< Places in Compare::digests, ascending.
  std::vector<uint32_t> lacking;    ///< Places in Compare::blobs, ascending.

  Since<3> version_3;
  bool takes_last_copies =
      false;  ///< Of pages that have no other, although it may have no room for the rest.
  Since<6> version_6;
  /// What the asker, or its forerunner, last said of that. See storage/passed_on.h.
  std::optional<RangeSet<StorageId>> had_passed_on;
};

}  // namespace pluck
