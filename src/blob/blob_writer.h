#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "blob/control_delays.h"
#include "blob/storage_view.h"
#include "blob/third_copier.h"
#include "blob/typical_delay.h"

namespace pluck {

// A writer's further connections to a storage node.
constexpr Peer large_peer_of(NodeId node) {
  return peer_of(node, 1);
}
constexpr Peer bulk_peer_of(NodeId node) {
  return peer_of(node, 2);
}

/// Gets each blob onto two storage nodes, and hands a page on for its third copy.
///
/// A put is done only when two nodes in different saving_domains() have acknowledged it. Everything else
/// here, the choice of nodes, the pacing and the hedging, decides only how soon that happens.
///
/// A pack's first copy stays on the writer's own host, and the second goes to the partner that owes the
/// least. Pages go to the control nodes. storage_layout.h says which those are.
///
/// A copy that takes too long is not withdrawn: another is sent beside it, and the first two to be
/// acknowledged count. For a *late* copy, which is slow by this writer's recent standard, that is paid from a
/// budget of a tenth of all bytes, so overload does not multiply itself. An *overdue* copy shows a node in
/// trouble. It is replaced whatever the budget, and its node gets no more, so when all are in trouble the
/// puts queue here.
///
/// Large packs and bulk packs have a connection each to a node, so that small ones and heartbeats overtake
/// them. All still share the host's port, so while there are other packs, few bulk bytes may be on their way,
/// and they leave evenly.
class BlobWriter {
 public:
  /// Nothing: it is a pack, and its run has been released.
  using Done = std::function<void(std::optional<BlobRef>)>;
  struct Options {
    bool is_bulk = false;
    bool prefer_named = false;  ///< The copies go to the nodes that the BlobRef names, if those are well.
    std::span<const StorageId> holders;  ///< These have just shown good copies.
  };

  /// `beside_leader` is as in ThirdCopier.
  BlobWriter(World& world, StorageView& view, std::vector<StorageId> beside_leader);

  BlobId next_id() { return {writer_, next_serial_++}; }
  void put(const BlobRef& ref, const BlobLabel& label, std::vector<Bytes> parts, Options options, Done done,
           ThirdCopier::Done on_third = nullptr);
  /// As in BlobStore.
  void share_page(const BlobRef& ref, const BlobLabel& label, std::span<const Bytes> parts) {
    for (const StorageId node : third_copier_.neighbours_of(ref)) {
      third_copier_.send_to(node, next_request_++, ref, label, parts, nullptr);
    }
  }
  /// Their callbacks never come.
  void give_up_pages();
  /// As in BlobStore.
  void spare(const std::vector<StorageId>& slow, const std::vector<StorageId>& unheard) {
    spared_ = slow;
    unheard_by_leader_ = unheard;
  }

  /// Whether a connection has broken under an overdue copy of a pack that still waits, and no other host has
  /// answered for a pack since. On a host that drops large packets, each new connection carries heartbeats.
  bool is_blocked() const { return !blocked_.empty(); }

  void on_done(StorageId node, const PutDone& done);
  void on_close(StorageId node, Peer peer);
  /// What the node has acknowledged of unfinished puts no longer counts (holder_watch.h).
  void on_doubt(StorageId node);
  Instant step();

 private:
  enum Urgency : uint8_t { pages, small_packs, large_packs, bulk_packs, urgencies };
  /// The order in which puts are served.
  struct Key {
    Urgency urgency = pages;
    uint64_t number = 0;

    friend auto operator<=>(const Key&, const Key&) = default;
  };

  /// In order of promise.
  enum class Progress : uint8_t {
    stored,
    sent,
    replaced  ///< It is late or overdue, and another is to be sent beside it.
  };
  struct Copy {
    StorageId node;
    Progress progress = Progress::sent;
  };
  struct Put {
    BlobRef ref;
    BlobLabel label;
    std::vector<Bytes> parts;
    bool prefer_named = false;
    Done done;
    ThirdCopier::Done on_third;
    absl::InlinedVector<Copy, 3> copies;
    std::optional<StorageId> third;  ///< For a page: where its third copy is meant to go.
    std::shared_ptr<ThirdCopier::Early> early_third;
    Urgency urgency = pages;
  };
  using Puts = std::map<Key, Put>;
  /// A copy that a node has not answered. It can outlast its put.
  struct Flight {
    Key put;
    Peer peer;
    uint64_t bytes = 0;
    Instant sent_at;
    bool late = false;
    bool overdue = false;
  };
  struct Window {
    uint64_t bytes = 0;
    uint32_t flights = 0;
    uint32_t late = 0;
    uint32_t overdue = 0;
    Instant refused_until{};
    Instant refuses_since = never;  ///< With nothing stored since.
  };
  struct Target {
    std::map<uint64_t, Flight> flights;     ///< By request.
    std::array<Window, urgencies> windows;  ///< By urgency.
    /// A node that has answered late is the last choice until then. Owing nothing does not make it quick.
    Instant rests_until{};
  };

  /// The two copies, of those that are at least as promising as `worst`, that would complete the put.
  std::optional<std::pair<StorageId, StorageId>> find_pair(const Put& put, Progress worst) const;
  /// Whether the node would store the put in good time, once its turn has come.
  bool is_sound(StorageId node, const Put& put) const;
  Peer route(StorageId node, Urgency urgency);
  bool has_room(StorageId node, Urgency urgency, const Put& put) const;
  bool may_use_control_nodes(const Put& put) const;
  uint64_t owed_by(StorageId node, Urgency urgency) const;
  bool should_hold_bulk() const;
  Duration time_past_port() const;
  uint64_t held_bulk_bytes() const;
  void pace_bulk(uint64_t bytes);
  bool is_slow(StorageId node, Urgency urgency) const;
  std::optional<StorageId> choose(Urgency urgency, const Put& put, std::optional<StorageId> partner);
  void send(Key key, Put& put, StorageId node, StorageId partner);
  /// Whether the put now has all the copies under way that it needs.
  bool place(Key key, Put& put);
  void place_waiting();

  bool is_pack_for_other_host(StorageId node, const Flight& flight) const;
  void land(StorageId node, const Flight& flight, bool stored);
  bool finish_if_stored(Puts::iterator entry);
  void note_delay(StorageId node, const Flight& flight);
  Duration late_after(Urgency urgency) const;
  void review(StorageId node, Flight& flight);

  World& world_;
  StorageView& view_;
  ThirdCopier third_copier_;
  uint64_t writer_;
  uint64_t next_serial_ = 0;
  uint64_t next_request_ = 0;
  Puts puts_;
  std::set<Key> waiting_;  ///< Puts that need a copy sent.
  std::set<Key> blocked_;  ///< For is_blocked().
  std::vector<Target> targets_;
  std::vector<StorageId> spared_;
  std::vector<StorageId> unheard_by_leader_;
  /// By urgency: the time to a put's first acknowledgement from a node that is not local, which one slow node
  /// hardly affects.
  std::vector<TypicalDelay> delays_;
  TypicalDelay local_delay_;
  ControlDelays control_delays_;
  Duration round_trip_{};  ///< To the other host that was last sent a copy.
  /// When the latest bulk copies on other hosts were acknowledged, and their sizes.
  std::vector<std::pair<Instant, uint64_t>> recent_bulk_;
  int64_t hedge_bytes_ = 0;  ///< The budget for late copies. One more may be sent while it is positive.
  Instant hold_bulk_until_{};
  Instant next_bulk_{};
  Instant next_check_{};
};

}  // namespace pluck
