#pragma once

#include <functional>
#include <map>

#include "client/client.h"
#include "records/livetime.h"

namespace pluck {

/// Whoever takes a volume's blobs from the storage nodes.
class BlobTaker {
 public:
  virtual ~BlobTaker() = default;

  virtual bool has(const BlobId& id) const = 0;
  /// Whether it sees to this pack in another way, so that the walk need not fetch it.
  virtual Result<bool> passes_on(const BlobRef& pack) = 0;
  /// The volume's packs are known to have at least this many bytes in all.
  virtual void expect(uint64_t bytes) = 0;
  /// The bytes have the blob's checksum. The page is 0 for a pack. From then on it has() the blob.
  virtual Result<> take(const BlobRef& blob, PageNumber page, ByteView bytes) = 0;
  /// Called for each page.
  virtual void on_progress(uint64_t records) = 0;
};

/// What the pages say of the run, and what no storage node has of them.
struct WalkedVolume {
  RangeSet<uint64_t> accepted;
  RangeSet<uint64_t> saved;
  RangeSet<uint64_t> dumps;        ///< As in VolumeManifest.
  RangeSet<uint64_t> saved_dumps;  ///< Those of them that these pages save.
  uint64_t incomplete = 0;
  TimeRange windows;
  RangeSet<PageNumber> lost_pages;
  std::optional<PageNumber> next_run_from;  ///< The first page that a later run needs.
  std::vector<BlobRef> lost_packs;          ///< A manifest among them stands for all that it may name.
  Livetime livetime;  ///< Of a volume that was cut from its run: from its own opening to that of the next.
};

struct VolumeExtent {
  VolumeId id;
  Range<PageNumber> pages;
  Range<uint64_t> triggers;
  bool with_packs = true;
  /// Those with its records, if it is a volume of dumps and is archived. They may lie beyond the run's other
  /// volumes, where a scan of the run finds no page that has been freed.
  std::map<PageNumber, Page> archived_pages;
};

/// Reads the pages, and gives the taker those that it lacks, and likewise the packs of the triggers' records,
/// in the order of the log. A dump's manifests count as packs.
///
/// Blobs may vanish and return meanwhile. Whatever the records need, the taker has in the end, or else it is
/// among the lost, or is named by a page or a manifest that is.
class VolumeWalk {
 public:
  /// It reads manifests from `pages` too. All that it refers to must outlive it.
  static std::unique_ptr<VolumeWalk> create(BlobSource& pages, BlobSource& packs, const RunInfo& run,
                                            const VolumeExtent& extent, BlobTaker& taker);
  virtual ~VolumeWalk() = default;

  /// Call it after each event. It says whether it has finished.
  virtual Result<bool> advance() = 0;
  virtual WalkedVolume walked() && = 0;
};

/// The same, as a blocking call.
Result<WalkedVolume> walk_volume(Client& client, const RunInfo& run, const VolumeExtent& extent,
                                 BlobTaker& taker);

struct VolumeManifest;
/// Gives the manifest the counts of these pages. Its triggers begin with `triggers`, and may only grow.
void count_records(VolumeManifest& manifest, Range<uint64_t> triggers, const WalkedVolume& walked);
/// After that, if a salvage has ended the run in this volume. No index lists those triggers.
void list_lost_end(VolumeManifest& manifest);

/// For VolumeExtent::archived_pages.
Result<std::map<PageNumber, Page>> find_archived_pages(Client& client, const RunInfo& run,
                                                       const VolumeExtent& extent);

/// Has all that the storage nodes must keep, should they get it, of a volume that lacks these.
RangeSet<BlobId> packs_to_spare(std::span<const BlobRef> lost_packs);

}  // namespace pluck
