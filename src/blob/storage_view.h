#pragma once

#include <functional>
#include <optional>
#include <ranges>
#include <vector>

#include "blob/answer_times.h"
#include "blob/assured_room.h"
#include "blob/known_history.h"
#include "blob/storage_layout.h"
#include "net/world.h"

namespace pluck {

/// Nodes in one failure domain do not count as two copies. A domain is a host, or a node if all the nodes
/// that are not retired share one host. The result has one number for each storage node.
std::vector<uint32_t> failure_domains(const Config& config, const StorageOrders& orders);

/// What one client knows of the storage nodes, kept fresh by heartbeats. It only steers requests: no promise
/// depends on it.
///
/// A node is silent from the moment that it owes an answer, so a client that has not asked for a while does
/// not mistake its own idleness for a fault.
///
/// A builder dials and watches only the hosts that it needs: the first ones of its PartnerOrder, and one more
/// for each of those that is down, silent, drained or much fuller than the others. So it is stuck only when
/// all hosts, or racks, but one are, as assured_room() assumes. It also takes hosts from further down until
/// those that are well would span two racks without any one of them, and control hosts until they span three.
///
/// A client that only reads stays connected to the nodes that keep the log, and to others while it need()s
/// them.
class StorageView {
 public:
  /// Without `partners` it uses all nodes.
  StorageView(World& world, const Config& config, std::optional<PartnerOrder> partners = std::nullopt,
              bool dials_on_demand = false);

  uint32_t size() const { return nodes_.size(); }
  std::span<const StorageId> all() const { return all_; }
  /// The nodes that may be given copies.
  std::span<const StorageId> in_use() const { return in_use_; }
  bool is_local(StorageId node) const { return partners_ && std::ranges::count(partners_->local, node) > 0; }
  std::span<const LogDuty> duties() const { return duties_; }
  bool is_control(StorageId node) const { return duties_[node.value] == LogDuty::control; }
  bool has_several_hosts() const { return has_several_hosts_; }
  Peer peer(StorageId node) const { return peer_of(nodes_[node.value]); }
  NodeId id(StorageId node) const { return nodes_[node.value].id; }
  const std::string& name(StorageId node) const { return nodes_[node.value].name; }
  /// For any connection to a node.
  std::optional<StorageId> node_of(Peer peer) const;

  bool is_on_demand(StorageId node) const { return duties_[node.value] > always_dialled_; }
  bool is_open(StorageId node) const { return links_[node.value].open; }
  /// A clock that stands still while this client is frozen or does other things, and so could hear no answer.
  Duration listened() const;
  Duration silence(StorageId node) const;
  /// For how long that clock has stood still, in all.
  Duration missed() const { return world_.now() - began_at_ - listened(); }
  /// Whether much of that time came since the node last showed life, so that silence() says little.
  bool is_overlooked(StorageId node, Duration missed) const {
    return missed >= longest_missed && missed - links_[node.value].missed_when_alive >= longest_missed;
  }
  bool is_sluggish(StorageId node) const { return answer_times_.is_sluggish(node); }
  bool is_retired(StorageId node) const { return orders().is_retired(node); }
  bool is_drained(StorageId node) const { return orders().is_drained(node); }
  /// Whether its folder is of another history than the one that this client follows.
  bool is_stranger(StorageId node) const { return !history_.admits(links_[node.value].state.folder); }
  /// Whether it is connected, neither retired nor a stranger, and last said that it takes this kind.
  bool takes(StorageId node, BlobKind kind) const;
  uint64_t room(StorageId node) const { return links_[node.value].state.room.own; }
  /// What it has beyond the room that is kept for a dump.
  uint64_t ordinary_room(StorageId node) const {
    return room(node) - std::min(room(node), links_[node.value].state.for_dump);
  }
  /// Whether it has far less room than the others, and most of its disk is used.
  bool is_much_fuller(StorageId node) const;
  bool is_much_emptier(StorageId node) const;
  /// Whether it has had too little time to answer for the first time, or again after its connection closed.
  bool is_awaited(StorageId node) const;
  std::span<const uint32_t> domains() const { return domains_; }
  const StorageOrders& orders() const { return history_.latest(); }
  bool are_apart(StorageId a, StorageId b) const { return domains_[a.value] != domains_[b.value]; }
  /// Two of the nodes that are apart, if there are any.
  template <std::ranges::range Nodes>
  std::optional<std::pair<StorageId, StorageId>> find_two_apart(Nodes nodes) const {
    return find_two(nodes, std::bind_front(&StorageView::are_apart, this));
  }
  const StorageRacks& racks() const { return racks_; }
  /// Likewise, but they must not share a rack either.
  template <std::ranges::range Nodes>
  std::optional<std::pair<StorageId, StorageId>> find_two_racks(Nodes nodes) const {
    return find_two(nodes,
                    [this](StorageId a, StorageId b) { return are_apart(a, b) && !racks_.share(a, b); });
  }
  /// Whether copies on the two make a blob saved. See saving_domains().
  bool suffice(StorageId a, StorageId b) const {
    return saving_domains_[a.value] != saving_domains_[b.value];
  }
  template <std::ranges::range Nodes>
  std::optional<std::pair<StorageId, StorageId>> find_two_that_suffice(Nodes nodes) const {
    return find_two(nodes, std::bind_front(&StorageView::suffice, this));
  }

  bool can_store(BlobKind kind) const;
  /// Control nodes count only while packs have no two other hosts to go to, full or not.
  uint64_t free_bytes() const { return assured().free; }
  uint64_t free_bytes_beside_dump() const { return assured().beside_dump; }
  uint64_t allocated_bytes() const { return assured().allocated; }
  uint64_t free_bytes_heard_within(Duration patience) const {
    return assured_room(rooms_of(nodes_for_packs(patience)));
  }
  uint64_t free_bytes_if_emptied() const;
  std::vector<PackRoom> pack_rooms() const;
  /// As BlobStore::keep_room. Call it many times a second.
  void keep_room(uint64_t bytes, uint64_t promised);
  /// As in BlobStore.
  void keep_for_dump(DumpReserve reserve);

  /// Sends heartbeats to the nodes in use from now on, as a writer needs.
  void watch_closely() const { closely_ = true; }
  /// Has the node dialled if that is done on demand, and keeps the connection for some seconds.
  void need(StorageId node);
  /// A request has gone to the node, so its silence counts from now.
  void expect_answer(StorageId node);
  // As in BlobStore.
  void follow(const StorageOrders& orders);
  void announce(const StorageOrders& orders);
  bool would_leave_its_history(const StorageOrders& orders) const;

  /// Call it as a leader begins to write each page.
  void note_page(const BlobLabel& label);
  /// As in BlobStore.
  bool awaits_new_page() const;

  /// As in BlobStore.
  bool is_unconfirmed(StorageId node) const {
    return links_[node.value].first_new_page && !links_[node.value].state.confirmed;
  }

  void on_open(StorageId node);
  void on_close(StorageId node);
  void on_any_message(StorageId node);
  void on_state(StorageId node, StorageState state);
  Instant step();

 private:
  /// More of a node's silence than this must not go uncounted.
  static constexpr Duration longest_missed = 500ms;

  struct Link {
    bool open = false;
    Duration needed_until{};  ///< By listened(). A node that is not always dialled is then hung up on.
    bool asked = false;       ///< A heartbeat is unanswered.
    Duration asked_at{};      ///< By listened(), as is the next.
    std::optional<Duration> silent_since;
    Instant first_asked;           ///< Since its last answer.
    Duration missed_when_asked{};  ///< By missed(), as is the next.
    Duration missed_when_alive{};  ///< When the last heartbeat that it has answered was sent.
    size_t queued_bytes = 0;
    StorageState state;
    /// The first page to be begun after the node first answered on this connection.
    std::optional<LogPlace> first_new_page;
  };

  struct Assured {
    uint64_t free = 0;
    uint64_t allocated = 0;
    uint64_t beside_dump = 0;
  };

  /// A host, and StorageRoom::filesystem.
  using FilesystemName = std::pair<std::string_view, uint64_t>;

  template <class Nodes, class Differ>
  static std::optional<std::pair<StorageId, StorageId>> find_two(Nodes& nodes, Differ differ) {
    const auto first = std::ranges::adjacent_find(nodes, differ);
    return first == nodes.end() ? std::nullopt : std::optional(std::pair(*first, *std::next(first)));
  }

  /// With `taken` as pages, also those that have no room for packs.
  std::vector<StorageId> nodes_for_packs(Duration patience, BlobKind taken = BlobKind::pack) const;
  FilesystemName filesystem_of(StorageId node) const;
  std::vector<NodeRoom> rooms_of(std::span<const StorageId> nodes) const;
  const Assured& assured() const;
  uint64_t left_for_dump(StorageId node) const;
  uint64_t room_beside_dump(std::span<const StorageId> nodes, std::vector<NodeRoom> rooms) const;
  RoomToKeep to_keep_on(StorageId node) const;
  void review_keeping();
  void review_domains();
  void review_room();
  bool is_well(StorageId node) const;
  void review_partners();
  bool is_needed(StorageId node) const {
    const Duration until = links_[node.value].needed_until;
    return listened_ < until && listened() < until;  // Most need no look at the clock.
  }
  /// Its silence counts only from when it is first needed.
  void extend_need(StorageId node, Duration length);
  /// Dials a node that is needed, and hangs up on one that is not.
  void follow_need(StorageId node);
  bool is_heartbeat_due(StorageId node) const;
  bool needs_orders(StorageId node) const;
  void ask(StorageId node);
  void tend(StorageId node);
  bool is_usable(StorageId node, BlobKind kind) const;

  World& world_;
  const Config& config_;
  Checksum addresses_;
  std::span<const Node> nodes_;
  std::vector<StorageId> all_;
  std::optional<PartnerOrder> partners_;
  std::vector<StorageId> in_use_;
  StorageRacks racks_;
  std::vector<LogDuty> duties_;
  LogDuty always_dialled_;  ///< The last such duty.
  bool has_several_hosts_ = false;
  uint64_t median_room_ = 0;
  std::vector<Link> links_;
  AnswerTimes answer_times_{nodes_.size()};
  uint64_t bytes_to_keep_ = 0;
  uint64_t promised_bytes_ = 0;
  std::vector<RoomToKeep> to_keep_;  ///< By node.
  DumpReserve for_dump_{std::vector<uint64_t>(nodes_.size())};
  Instant next_keeping_review_{};
  KnownHistory history_;
  std::optional<StorageOrders> announced_;  ///< As they were when they last changed.
  Instant announced_at_{};
  Instant gives_orders_until_{};
  Instant asks_for_more_until_{};
  LogPlace next_page_;
  std::vector<uint32_t> domains_;
  std::vector<uint32_t> saving_domains_;
  std::vector<StorageId> domains_without_;  ///< The retired nodes that those allow for.
  Instant began_at_;
  Instant last_round_ = began_at_;
  uint64_t rounds_ = 0;
  Duration listened_{};  ///< At the last round.
  mutable bool closely_ = false;
  mutable std::optional<Assured> assured_;  ///< Kept until the next round, or until there is news.
};

}  // namespace pluck
