#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "blob/assured_room.h"
#include "blob/blob_source.h"
#include "net/world.h"

namespace pluck {

/// The newest log pages on one storage node's disk.
struct PageSurvey {
  /// The highest by epoch, then number, leaving out opening pages.
  std::optional<LabelledBlob> newest;
  /// The highest epoch of any page, opening pages included.
  Epoch highest_epoch;
  PageCustody custody;
  FolderIdentity folder;
  Lineage lineage;  ///< As far as the folder knows it.
  std::optional<Bookmark> bookmark;
  bool follows_down = false;  ///< As in Surveyed, as are the rest.
  std::optional<ReturnSigns> signs;
  RunNumber latest_run;
  std::vector<std::string> unreadable;
};

struct ReadSettings {
  /// A get() waits at least this long for a silent node that the blob's name gives.
  Duration patience{};
  /// Room for blobs that were read whole, which a get() then returns without asking any node.
  uint64_t remembered_bytes = 0;
  /// For a client that never writes. It stays connected only to the nodes that keep the log.
  bool dials_on_demand = false;
  /// For a client that data taking does not wait for. The nodes serve its reads after their writes.
  bool yields_to_writes = false;
};

/// The storage nodes, as builders, trigger nodes and readers use them.
///
/// It is part of its owner's Machine, which passes on to it step() and the events of the peers that it
/// owns().
///
/// A get() tries the two named nodes and then all others. It fails when each has said that it has no good
/// copy or been silent for some seconds. The error is `lost` only if all but the drained ones have said so
/// (S2). Likewise find_page() fails unless all but the drained nodes answer.
class BlobStore : public Machine, public BlobSource {
 public:
  /// Dials the storage nodes. `world` and `config` must outlive the store.
  static std::unique_ptr<BlobStore> create(World& world, const Config& config, ReadSettings reading = {});
  /// For a builder, which only writes. It dials only its own host's nodes and a few partners.
  static std::unique_ptr<BlobStore> create_for_builder(World& world, const Config& config, const Node& self);

  virtual bool owns(Peer peer) const = 0;

  /// Calls `done` once the blob is synced on two nodes, on different hosts where there are several. It never
  /// gives up: a slow or failing node is written around. Pages overtake packs, and a third copy follows them.
  virtual void put(const BlobLabel& label, std::vector<Bytes> parts, std::function<void(BlobRef)> done) = 0;
  /// The same for a pack. `done` gets nothing if its run has been released meanwhile. Other packs overtake
  /// bulk ones.
  virtual void put_pack(const BlobLabel& label, std::vector<Bytes> parts, bool /*is_bulk*/,
                        std::function<void(std::optional<BlobRef>)> done) {
    put(label, std::move(parts), std::move(done));
  }
  /// From now on these nodes are the last choice for copies, since their hosts are slow or the leader does
  /// not hear them.
  virtual void spare(const std::vector<StorageId>& /*slow*/, const std::vector<StorageId>& /*unheard*/) {}
  /// The same as put() for a page, whose parts have the checksum `sum`. After `done`, `on_third` hears
  /// whether a third node has synced it. It hears nothing while that node is silent.
  virtual void put_page(const BlobLabel& label, std::vector<Bytes> parts, Checksum sum,
                        std::function<void(BlobRef)> done, std::function<void(bool)> on_third) = 0;
  /// Offers a stored page to the other nodes of its two hosts, to which no third copy goes.
  virtual void share_page(const BlobRef& /*ref*/, const BlobLabel& /*label*/,
                          std::span<const Bytes> /*parts*/) {}
  /// The same as put() for a blob that already has a name, and may be down to one copy.
  virtual void put_again(const BlobRef& ref, const BlobLabel& label, Bytes bytes,
                         std::function<void(BlobRef)> done) = 0;
  /// Brings a pack back to two copies. Those of `holders` count, and are not written again. `done` is as for
  /// put_pack().
  virtual void add_copies(const BlobRef& ref, const BlobLabel& label, Bytes bytes,
                          std::span<const StorageId> /*holders*/,
                          std::function<void(std::optional<BlobRef>)> done) {
    put_again(ref, label, std::move(bytes), std::move(done));
  }

  /// Has the nodes read the blob from their disks, and lists those with a good copy, stopping at two that
  /// are apart.
  virtual void find_copies(const BlobRef& ref, std::function<void(std::vector<StorageId>)> done) = 0;
  /// The same, but it waits for no node that is down or silent, and leaves out the retired ones.
  virtual void find_copies_at_hand(const BlobRef& ref, std::function<void(std::vector<StorageId>)> done) {
    find_copies(ref, std::move(done));
  }
  /// Whether copies on the two nodes make a blob saved, as saving_domains() says.
  virtual bool suffice(StorageId a, StorageId b) const { return a != b; }
  /// As find_copies, for a report. It bears with the silence of a node that the blob's name gives for
  /// `patience`, if that is longer than usual.
  void check_copies(const BlobRef& ref, Duration /*patience*/, std::function<void(Copies)> done) override {
    find_copies(ref, [done = std::move(done)](std::vector<StorageId> good) { done({std::move(good), {}}); });
  }
  /// When there was last reason to doubt that the node has all that it had acknowledged, as when it died.
  virtual Instant doubted_at(StorageId /*node*/) const { return Instant::min(); }
  /// The latest of those.
  virtual Instant last_doubt() const { return Instant::min(); }
  /// Whether this process has been held up, and some node has since neither answered nor come into doubt.
  virtual bool may_have_missed_doubts() const { return false; }
  /// The nodes that are closed or silent. Others may still reach them.
  virtual std::vector<StorageId> unheard() const { return {}; }
  /// When the node last told its state, unless it is one of those.
  virtual Instant heard_at(StorageId /*node*/) const { return Instant::min(); }
  /// Call it on learning that another process has stored something on the node. One that is not heard was
  /// doubted before that, and may die unnoticed, so it is doubted anew.
  virtual void doubt_if_unheard(StorageId /*node*/) {}

  /// Asks one node, again and again until it answers. The answer reflects its disk at some time after the
  /// call.
  virtual void survey(StorageId node, std::function<void(PageSurvey)> done) = 0;

  /// Takes the log's word on the retired nodes, and from now on writes only to blank folders and those of
  /// its lineage. Pages of another history that are still being written are given up. Orders without a
  /// lineage say that the history is not known.
  virtual void follow(const StorageOrders& /*orders*/) {}
  /// The same, and for a moment gives the nodes these orders. Only for committed state, from a leader that
  /// etcd has just confirmed.
  virtual void announce(StorageOrders orders) = 0;
  /// Whether the node has last said that it obeys no leader.
  virtual bool is_unconfirmed(StorageId /*node*/) const { return false; }

  /// Whether a blank folder gets no orders until one more page has been written and committed.
  virtual bool awaits_new_page() const { return false; }

  /// Whether two suitable nodes have answered lately and can write blobs of this kind.
  virtual bool can_store(BlobKind kind) const = 0;
  /// How many more bytes of packs fit, twice, on the nodes that answer. Room for the log is set aside.
  virtual uint64_t free_bytes() const = 0;
  /// Has the writers of other packs leave this room to dumps. It is not allocated.
  virtual void keep_for_dump(DumpReserve /*reserve*/) {}
  /// What free_bytes() would be without the part of that room which no dump has taken.
  virtual uint64_t free_bytes_beside_dump() const { return free_bytes(); }
  /// By node.
  virtual std::vector<PackRoom> rooms() const { return {}; }
  /// The room of the fullest control node that has any, for pages.
  virtual uint64_t log_room() const { return UINT64_MAX; }
  /// Has the nodes allocate room for so many bytes, for as long as they are given orders.
  /// Repair is to leave room for `promised` bytes too, though that is not allocated.
  virtual void keep_room(uint64_t /*bytes*/, uint64_t /*promised*/) {}
  /// The part of free_bytes() that the nodes have allocated, as far as their filesystems can.
  virtual uint64_t allocated_bytes() const { return free_bytes(); }
  /// What free_bytes() would be without the nodes that have owed an answer for this long.
  virtual uint64_t free_bytes_heard_within(Duration /*silence*/) const { return free_bytes(); }
  /// What it would be at most if the nodes that answer held nothing.
  virtual uint64_t free_bytes_if_emptied() const { return UINT64_MAX; }
};

}  // namespace pluck
