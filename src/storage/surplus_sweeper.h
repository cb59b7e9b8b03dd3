#pragma once

#include "blob/storage_calls.h"
#include "storage/orders_keeper.h"
#include "storage/segment_writer.h"

namespace pluck {

/// Deletes the copies that stood in for a node's packs, once that node is back with them (S11).
///
/// Repair writes such substitutes to segments of their own. A segment goes once, for each of its packs, two
/// other nodes have read a good copy that is no substitute, and have taken each other as its partners. Only
/// substitutes are deleted and none is evidence, so nodes that do this at once cannot count on each other.
class SurplusSweeper {
 public:
  SurplusSweeper(World& world, Inventory& inventory, const OrdersKeeper& orders, CopyReader& reader,
                 const SegmentWriter& writer, StorageCalls& calls, uint32_t nodes)
      : world_(world),
        inventory_(inventory),
        orders_(orders),
        reader_(reader),
        writer_(writer),
        calls_(calls),
        nodes_(nodes) {}

  Instant step();

 private:
  struct Inquiry {
    SegmentId segment;
    std::vector<BlobId> packs;
    std::vector<StorageId> retired;
    Instant began;
    size_t asked = 0;
    size_t confirmed = 0;
    size_t refused = 0;
  };

  bool may_go(SegmentId id) const;
  std::vector<BlobId> packs_in(SegmentId id);
  void begin();
  void inquire(const BlobId& pack);
  /// `go_on` gets the partner that the node's copy was written with. Otherwise the pack counts as refused.
  void ask(StorageId node, const SegmentEntry& pack, std::optional<StorageId> partner,
           std::function<void(StorageId)> go_on);
  void conclude();

  World& world_;
  Inventory& inventory_;
  const OrdersKeeper& orders_;
  CopyReader& reader_;
  const SegmentWriter& writer_;
  StorageCalls& calls_;
  uint32_t nodes_;
  std::optional<Inquiry> inquiry_;
  SegmentId last_tried_;
  Instant next_inquiry_{};
};

}  // namespace pluck
