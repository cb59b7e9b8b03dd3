#pragma once

#include <map>
#include <set>

#include "format/share_messages.h"
#include "storage/inventory.h"

namespace pluck {

/// Says which of a dump's blobs gets its second copy next, and when.
///
/// A dump's writer stores one copy, and names the partner. Repair then finds that the partner lacks it. While
/// the dump is open that is no fault and may last for hours, so the blob moves from Pairing::lacking to
/// Pairing::draining. There it raises no alarm, waits for all other repair, and gets only the time that new
/// packs leave. Manifests have the lowest names, and so go first.
class DumpDrain {
 public:
  explicit DumpDrain(Inventory& inventory) : inventory_(inventory) {}

  /// Call it whenever a writer speaks of the series.
  void note_open(DumpSeries series, Instant now) { open_until_[series] = now + open_series_memory; }
  bool is_open(const BlobId& id) const;
  /// Takes over what the node has come to lack of open dumps.
  void take_over(StorageId node);
  /// Hands back the blobs of dumps that are no longer open, and all blobs if this node is retired.
  void review(uint32_t nodes, bool is_retired, Instant now);

  /// A blob to send now, for which ended() must follow. `load` is that of the busier disk.
  std::optional<BlobId> next(StorageId node, DiskLoad load, Instant now);
  /// It ignores other blobs.
  void ended(StorageId node, const BlobId& id, bool is_copied, Instant now);
  /// Whether the node has for some time taken nothing that it was sent, whatever it has answered.
  bool is_stuck(StorageId node, Instant now) const;
  /// When the next rest ends.
  Instant next_due(Instant now) const;

 private:
  struct Lane {
    std::set<BlobId> under_way;
    Instant sent_at;
    DiskLoad load = DiskLoad::none;  ///< At that time.
    Instant rests_until{};
    Instant stuck_at = never;
  };

  Inventory& inventory_;
  std::map<DumpSeries, Instant> open_until_;
  std::map<StorageId, Lane> lanes_;
  bool is_retired_ = false;
};

/// Those that the node holds.
RangeSet<BlobId> blobs_of_share(Inventory& inventory, uint32_t nodes, DumpSeries series, uint32_t readout);
/// The best that it holds, by rank_as_forerunner().
std::optional<BlobId> find_forerunner(Inventory& inventory, uint32_t nodes, const BlobId& head);

}  // namespace pluck
