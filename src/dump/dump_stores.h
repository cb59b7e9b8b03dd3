#pragma once

#include <deque>
#include <set>

#include "blob/dump_places.h"
#include "blob/storage_calls.h"
#include "format/share_messages.h"

namespace pluck {

/// The storage nodes, as one readout node's dumps use them.
///
/// A blob is put on one node, and that node makes the second copy (storage/dump_drain.h). It is the first
/// of the node's DumpPlace. While that fails or lags, the second and then any other stand in: a ring does not
/// wait.
class DumpStores {
 public:
  DumpStores(World& world, const Config& config, uint32_t readout);

  void set_retired(const std::vector<StorageId>& retired);
  const std::vector<StorageId>& retired() const { return orders_.retired; }
  bool is_retired(StorageId node) const { return orders_.is_retired(node); }
  void set_drained(std::vector<StorageId> drained) { drained_ = std::move(drained); }
  /// Whether nothing is expected of it any more.
  bool is_gone(StorageId node) const { return is_retired(node) && std::ranges::count(drained_, node) > 0; }
  uint32_t size() const { return config_.nodes_of(Role::storage).size(); }
  /// As saving_domains() gives it.
  uint32_t domain_of(StorageId node) const { return domains_[node.value]; }
  /// By readout node.
  const std::vector<DumpPlace>& places();
  DumpPlace place() { return places()[readout_]; }

  struct Blob {
    BlobId id;
    BlobLabel label;
    std::vector<Bytes> parts;
    Checksum checksum{};
    std::optional<BlobRef> twin_of;  ///< It goes to a third node, if one takes it.
  };
  /// It tries until the blob is synced on one node, or `owner` is gone.
  void put(Blob blob, std::weak_ptr<void> owner, std::function<void(const BlobRef&)> done);
  /// Whether no node has taken any blob for a while, although some wait.
  bool is_stuck() const;

  /// For all but puts, behind which they would wait.
  StorageCalls& questions() { return questions_; }
  /// For questions that are passed on to a node which may be frozen.
  StorageCalls& detours() { return detours_; }

  bool owns(Peer peer) const { return questions_.owns(peer) || writes_.owns(peer) || detours_.owns(peer); }
  bool on_message(Peer peer, const Message& message) { return line_of(peer).on_message(peer, message); }
  void on_close(Peer peer) { line_of(peer).on_close(peer); }
  Instant step();

 private:
  struct Put {
    Blob blob;
    std::weak_ptr<void> owner;
    std::function<void(const BlobRef&)> done;
  };
  struct Failure {
    Instant shunned_until;
    bool is_on_trial = false;  ///< It has one blob. No other is to wait for it, since it may fail again.
  };

  StorageCalls& line_of(Peer peer);
  bool is_fit(StorageId node) const;
  bool lags(StorageId node) const;
  std::optional<StorageId> choose(const Blob& blob);
  std::optional<StorageId> third_node(const BlobRef& blob) const;
  void send(StorageId node, Put put);

  World& world_;
  const Config& config_;
  uint32_t readout_;
  StorageOrders orders_;  ///< Only `retired`.
  std::vector<StorageId> drained_;
  std::vector<uint32_t> domains_;
  std::vector<uint32_t> hosts_;    ///< As failure_domains() gives them.
  std::vector<DumpPlace> places_;  ///< Empty until they are needed.
  StorageCalls questions_;
  StorageCalls writes_;
  StorageCalls detours_;
  std::deque<Put> waiting_;
  std::map<StorageId, Failure> failures_;
  std::vector<std::multiset<Instant>> unanswered_{size()};  ///< By node: when each put was sent.
  Instant failing_since_ = never;
};

}  // namespace pluck
