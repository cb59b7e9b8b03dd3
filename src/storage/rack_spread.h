#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "blob/storage_layout.h"
#include "blob/storage_racks.h"
#include "storage/inventory.h"

namespace pluck {

/// Finds this node's blobs that have another copy in its own rack, and says where one more copy should go.
/// They were written while no other rack could take them, or before the hosts had these racks.
///
/// Both holders in the rack do so, since either may be the only one that knows of the other. They work out
/// the same node, and wait for it if it is briefly out. So the blob gains one copy and not two, and gains
/// none when they restart.
class RackSpread {
 public:
  struct Move {
    BlobId id;
    StorageId to;
  };
  /// What can be expected of a node that is to take a copy.
  enum class Prospect : uint8_t { now, later, none };
  using Prospects = absl::FunctionRef<Prospect(StorageId)>;

  RackSpread(const StorageRacks& racks, std::span<const LogDuty> duties, Inventory& inventory)
      : racks_(racks), duties_(duties), inventory_(inventory) {}

  /// Call it when a blob gains a partner in this rack, or loses one elsewhere.
  void consider(const BlobId& id);
  /// Looks at the next few of those blobs. Call it several times a second, and make the moves at once.
  std::vector<Move> plan(Prospects prospect_of);

  /// How many blobs have no known copy outside this rack. It may be too high until plan() has come round.
  uint64_t in_one_rack() const { return in_one_rack_.blobs.size(); }

 private:
  /// Blobs that are looked at in turn.
  struct Round {
    BlobSet blobs;
    BlobId next;

    std::vector<BlobId> take(size_t count);
  };

  /// This node and its partners, or those of them that are not known to lack the blob.
  std::vector<StorageId> holders_of(const BlobId& id, bool with_lacking) const;
  std::optional<StorageId> node_for_packs(StorageId mate, Prospects prospect_of) const;

  const StorageRacks& racks_;
  std::span<const LogDuty> duties_;
  Inventory& inventory_;
  Round in_one_rack_;
  Round pages_in_two_racks_;
};

}  // namespace pluck
