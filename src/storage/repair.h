#pragma once

#include <map>
#include <vector>

#include "blob/storage_layout.h"
#include "storage/copy_reader.h"
#include "storage/dump_drain.h"
#include "storage/orders_keeper.h"
#include "storage/pace.h"
#include "storage/partner_watch.h"
#include "storage/passed_on.h"
#include "storage/rack_spread.h"

namespace pluck {

/// Sees to it that each blob on this node has a second copy, and each log page a third (S3).
///
/// Every holder of a blob watches one partner for it, or two for a page. So if only one good copy is left,
/// its holder finds its partner lacking, silent or retired, and sends the blob to that node or to another. It
/// needs no agreement, and never deletes anything: at worst a blob gets a copy too many (surplus_sweeper.h).
///
/// The partner in a segment entry is only where to start. A node that shows that it holds the blob becomes
/// the partner, which is how the copies of a hedged or repaired write find each other, again after each
/// restart.
///
/// A partner in the node's own failure domain is none, whenever it came to be there: hosts change, and so do
/// the domains when nodes are retired or reinstated. It may hold only the third copy of a page, and only if
/// there is no third domain.
///
/// A partner in the node's own rack does count, but is the last choice, and RackSpread finds a better one.
///
/// A node talks to all others when it starts or loses something, a few at a time, and after that only to
/// those that it shares blobs with. New partners are taken from among those, so their number does not grow
/// with the cluster.
class Repair {
 public:
  /// For a node whose folder has been confirmed.
  Repair(World& world, const Config& config, Inventory& inventory, Locator& locator, CopyReader& reader,
         const OrdersKeeper& orders);

  /// How many of this node's blobs a partner cannot show, which leaves a pack with one copy. Nothing
  /// while there may be some that have not been noticed.
  std::optional<uint64_t> single_copy_blobs();
  /// How many have copies in this node's rack only. Nothing while some have yet to be looked for elsewhere.
  std::optional<uint64_t> single_rack_blobs();
  /// The silent partners that single_copy_blobs() fully accounts for, because this node had all that they
  /// expected of it and has lost nothing since.
  uint64_t covered_partners();
  /// Those, the nodes that share no blob with this one and have said so, and the retired ones.
  RangeSet<StorageId> covered();
  /// Whether it has, or may have, copies to make that the nodes which answer could take.
  bool has_work();
  uint64_t restored_blobs() const { return restored_blobs_; }
  /// Seconds until the copies that are known to be missing are made. Nothing while none is being made.
  std::optional<double> time_left();

  /// Copies on these nodes, and on no others, are no second copies, since they would be lost with this one.
  void discount(const std::vector<StorageId>& nodes) { discounted_ = nodes; }

  DumpDrain& drain() { return drain_; }
  /// How many blobs of open dumps await their second copy. They are among the single copies.
  uint64_t draining_blobs();

  /// Makes the node the partner of a pack that is here, if it answers and no other would be better.
  bool take_back(const BlobId& pack, StorageId node);

  /// Call it whenever a leader is heard.
  void note_leader() { led_at_ = world_.now(); }

  /// Nothing if the question makes no sense.
  std::optional<Compared> answer(const Compare& question, bool takes_blobs, bool takes_last_copies);
  /// For the connections that this node dialled.
  bool on_message(Peer peer, const Message& message);
  void on_close(Peer peer);
  Instant step(DiskLoad load);

 private:
  struct Transfer {
    StorageId to;
    BlobId id;
    uint64_t bytes = 0;
    Instant began;
  };

  StoragePeer self();
  bool is_lost(StorageId node) const;
  bool is_out(StorageId node) const;
  bool can_be_partner(StorageId node) const;
  /// Whether it has been silent, or has not stored what it was offered, for so long that another must.
  bool is_given_up(StorageId node) const;
  /// Whether a node that has shown the blob becomes a partner for it.
  bool is_welcome(const BlobId& id, StorageId node) const;
  /// Whether every blob has a partner that counts, if it answers.
  bool is_settled();
  /// Whether it had all that the node expected of it, and has lost nothing since.
  bool has_vouched(StorageId node);
  void review_passed_on();
  void review_domains();
  bool has_unjudged_blobs();
  void judge_neighbours();
  /// Hands some of their blobs to `spread_`, and says whether those were the last.
  bool judge_rack_mates();
  void part_from_unfit_neighbours(const BlobId& id);
  void wake_all();
  void deal_turns();
  void tend_partners();
  void find_new_partners();
  bool has_room_for_more(StorageId node) const;
  std::vector<StorageId> find_candidates();
  void move_some(StorageId from, const BlobSet& blobs);
  void drain_elsewhere(StorageId from);
  bool is_last_copy_of_a_page(const BlobId& id);
  void move_last_copies(StorageId from, const BlobSet& blobs);
  bool could_make_third_copies() const;
  void find_third_nodes();
  void spread_over_racks();
  void expect_copy(const BlobId& id, StorageId node);
  uint64_t copies_to_make();
  void review_forecast();
  /// How many bytes may be under way for a transfer to start ahead of the pace.
  uint64_t spare_window(const PartnerWatch& partner) const;
  bool has_window_for(const PartnerWatch& partner) const;
  Instant restore();
  void drain_dumps();
  void locate_and_transfer(StorageId node, const BlobId& id);
  void start_transfer(StorageId node, const BlobId& id, uint64_t bytes);
  void on_put_done(StorageId node, const PutDone& done);
  void end_overdue_transfers();
  void end_transfer(uint64_t request, StorageOutcome outcome);

  World& world_;
  const Config& config_;
  std::span<const Node> nodes_;
  Inventory& inventory_;
  Locator& locator_;
  CopyReader& reader_;
  const OrdersKeeper& orders_;
  Instant started_;
  Instant led_at_ = started_;
  uint64_t first_incarnation_;
  std::map<StorageId, PartnerWatch> partners_;
  PassedOn passed_on_{inventory_.size() > 0};
  std::vector<PartnerWatch*> awake_;  ///< As of the last tend_partners().
  StorageId last_turn_;
  uint64_t announced_losses_ = 0;
  std::vector<uint32_t> domains_;
  std::optional<std::vector<StorageId>> domains_without_;  ///< The retired nodes that `domains_` allows for.
  std::vector<StorageId> neighbours_;                      ///< The other nodes of this one's domain.
  std::vector<StorageId> rack_mates_;                      ///< Those of its rack, but not of its domain.
  std::vector<LogDuty> duties_;
  StorageRacks racks_;
  RackSpread spread_;
  DumpDrain drain_{inventory_};
  std::vector<StorageId> discounted_;
  Instant next_move_{};
  BlobId next_for_third_;                       ///< Where find_third_nodes() goes on.
  std::map<StorageId, BlobId> next_last_copy_;  ///< Likewise for move_last_copies().

  std::map<uint64_t, Transfer> transfers_;  ///< By request.
  bool locating_ = false;
  uint64_t transfer_bytes_ = 0;
  uint64_t next_request_ = 0;
  Pace pace_;
  Forecast forecast_;
  DiskLoad load_ = DiskLoad::none;
  uint64_t restored_blobs_ = 0;
};

}  // namespace pluck
