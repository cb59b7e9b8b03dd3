#pragma once

#include <deque>
#include <map>

#include "storage/copy_reader.h"
#include "storage/orders_keeper.h"

namespace pluck {

/// Gives the cluster what a refused folder has of the present history, and leaves the folder as it is (S5).
///
/// A folder whose end a salvage has given up still holds what came before, and perhaps the only copies. No
/// other node knows of those. So each such blob counts as a single copy until a node in service has shown or
/// taken it. That node's repair does the rest.
class Restitution {
 public:
  Restitution(World& world, const Config& config, Inventory& inventory, CopyReader& reader,
              const OrdersKeeper& folder)
      : world_(world),
        nodes_(config.nodes_of(Role::storage)),
        inventory_(inventory),
        reader_(reader),
        folder_(folder) {}

  /// Call it with all orders, once the OrdersKeeper has heard them.
  void hear(const StorageOrders& orders);
  /// How many blobs may be nowhere else. Nothing until a leader has told what the present history is.
  std::optional<uint64_t> owed() const;

  static bool owns(Peer peer) { return peer == peer_of(dialled_node(peer), line); }
  bool on_message(Peer peer, const Message& message);
  void on_close(Peer peer) { serving_.erase(node_of(peer)); }
  Instant step();

 private:
  /// Apart from repair's.
  static constexpr uint32_t line = 1;

  /// One blob on its way. The node is asked for it, and gets it if it says no.
  struct Offer {
    BlobId id;
    std::optional<CopyReader::Checked> copy;
    std::optional<StorageId> node;
    Instant retry_at = never;
  };

  StorageId node_of(Peer peer) const {
    return StorageId{index_of(peer_of(dialled_node(peer)), nodes_).value()};
  }
  Peer peer_for(StorageId node) const { return peer_of(nodes_[node.value].id, line); }
  bool is_owed(SegmentId id, const Segment& segment) const;
  bool is_needed(const SegmentEntry& entry) const;
  void begin_offers();
  void read(const BlobId& id);
  void offer_again(uint64_t request);
  void on_answer(StorageId node, uint64_t request, StorageOutcome outcome, bool was_put);

  World& world_;
  std::span<const Node> nodes_;
  Inventory& inventory_;
  CopyReader& reader_;
  const OrdersKeeper& folder_;
  std::optional<StorageOrders> present_;  ///< Only while the folder is refused.
  std::set<StorageId> serving_;           ///< The nodes whose copies count.
  std::map<SegmentId, uint32_t> begun_;   ///< How many copies each segment had when its blobs were listed.
  std::deque<BlobId> listed_;
  std::vector<BlobId> unreadable_;    ///< They are listed again in the next round.
  std::map<uint64_t, Offer> offers_;  ///< By request.
  uint64_t next_request_ = 0;
  Instant next_round_{};
  Instant begins_at_ = never;  ///< Once the other nodes have had time to answer.
};

}  // namespace pluck
