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
///
/// A node that starts knows only the partners that its blobs were written with, and not where they were
/// spread to since. So it asks that node first. A blob counts, and is moved, once the node lacks it or is
/// silent.
class RackSpread {
 public:
  struct Move {
    BlobId id;
    StorageId to;
  };
  struct Plan {
    std::vector<Move> questions;  ///< Their answers go to on_answer(). One that gets none is asked again.
    std::vector<Move> copies;
  };
  /// What can be expected of a node that is to take a copy.
  enum class Prospect : uint8_t { now, later, silent, none };
  using Prospects = absl::FunctionRef<Prospect(StorageId)>;

  RackSpread(const StorageRacks& racks, std::span<const LogDuty> duties, Inventory& inventory)
      : racks_(racks), duties_(duties), inventory_(inventory) {}

  /// Call it when a blob gains a partner in this rack, or loses one elsewhere.
  void consider(const BlobId& id);
  /// Looks at the next few of those blobs. Call it several times a second, and follow it at once.
  Plan plan(Prospects prospect_of);
  void on_answer(StorageId node, const BlobId& id, bool has_it);

  /// How many blobs were not found outside this rack. It may be too high until plan() has come round.
  uint64_t in_one_rack() const { return in_one_rack_.missed.size(); }
  /// Whether there can be no more than those.
  bool has_sought_all() const { return in_one_rack_.blobs.size() == in_one_rack(); }

 private:
  /// Blobs that are looked at in turn.
  struct Round {
    BlobSet blobs;
    BlobSet missed;  ///< Those of them that were sought in vain.
    BlobId next;

    void set(const BlobId& id, bool belongs);
    std::vector<BlobId> take(size_t count);
  };

  /// This node and its partners, or those of them that are not known to lack the blob.
  std::vector<StorageId> holders_of(const BlobId& id, bool with_lacking) const;
  void miss(const BlobId& id);
  std::optional<StorageId> node_for_packs(StorageId mate, Prospects prospect_of) const;

  const StorageRacks& racks_;
  std::span<const LogDuty> duties_;
  Inventory& inventory_;
  Round in_one_rack_;
  Round pages_in_two_racks_;
  std::vector<BlobId> answered_;  ///< They need not wait for their turn.
};

}  // namespace pluck
