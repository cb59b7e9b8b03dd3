#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "blob/blob_store.h"
#include "blob/read_window.h"
#include "blob/recent_blobs.h"
#include "blob/storage_view.h"
#include "blob/typical_delay.h"

namespace pluck {

/// Searches the storage nodes for good copies: first the two that a blob's name gives, then all.
/// A named node that is merely late is waited for a little longer, since the others seldom have the blob.
///
/// A large page's first copy shares the leader's port, so the second is asked for first, unless the first is
/// on the reader's own host.
///
/// One node's "I don't have it" proves nothing, so a search ends empty only when every node has said so or
/// has been silent for long, and only the former makes the blob lost. Bytes are returned only if they pass
/// the caller's test.
///
/// Repair moves copies while a search goes on, so the answers may never have held at one time. Before a blob
/// is called lost, all nodes are therefore asked a second time. A node that had a copy when that round began
/// can lack it later only by restarting, which closes its connection and so voids the round.
class BlobReader {
 public:
  /// `own_host` has the storage nodes beside a trigger node.
  BlobReader(World& world, StorageView& view, ReadSettings settings, std::vector<StorageId> own_host = {});

  void get(const BlobRef& ref, BlobStore::Read read, BlobStore::GetCallback done);
  /// `at_hand` is as in BlobStore::find_copies_at_hand.
  void find_copies(const BlobRef& ref, bool at_hand, std::function<void(std::vector<StorageId>)> done);
  void check_copies(const BlobRef& ref, Duration patience, std::function<void(BlobStore::Copies)> done);

  void on_found(StorageId node, const BlobFound& found, const Bytes& payload);
  void on_open();
  void on_close(StorageId node);
  Instant step();

 private:
  struct Attempt {
    enum class State : uint8_t {
      unasked,
      asked,
      put_off,
      lacking,
      checking,  ///< What it sent was bad, and it has been asked to check its copy.
      damaged,   ///< What it sent was bad, but it has not given up its copy.
      good
    };
    State state = State::unasked;
    Instant at{};  ///< Of the latest request or answer.
  };
  struct Search {
    BlobRef ref;
    /// Nothing: the nodes check their copies, and two good ones are wanted that are apart.
    std::optional<BlobStore::Read> read;
    std::function<void(const Search&)> done;
    bool at_hand = false;
    Duration patience{};           ///< With a named node that is silent, if longer than with any other.
    bool wants_two_racks = false;  ///< It goes on looking while the good copies share a rack.
    Duration started{};            ///< By StorageView::listened.
    std::array<Attempt, 2> named;  ///< At its first and second copy.
    std::vector<Attempt> others;   ///< By node, or empty until all are asked.
    absl::InlinedVector<StorageId, 2> good;
    Bytes bytes;
    bool is_confirming = false;   ///< The second round is under way.
    Duration confirming_since{};  ///< By StorageView::listened.

    bool is_named(StorageId node) const { return node == ref.first_copy || node == ref.second_copy; }
    /// The node must be named, unless all are asked.
    Attempt& attempt(StorageId node);
    Attempt::State state(StorageId node) const;
    size_t wanted() const { return read ? 1 : 2; }
    uint64_t cost() const { return read ? read->range.size() : ref.size; }
  };

  void start_queued();
  /// Whether good copies on these nodes would end the search.
  bool are_enough(const Search& search, std::span<const StorageId> nodes) const;
  bool is_slow(StorageId node) const;
  bool has_waited_in_vain(const Search& search, StorageId node) const;
  bool passes_over(const Search& search, StorageId node) const;
  bool prefers_second_copy(const Search& search) const;
  /// The named nodes, the more promising one first.
  absl::InlinedVector<StorageId, 2> named_nodes(const Search& search) const;
  /// Asks the node if it is time to, and says whether a good copy can be expected from it soon.
  bool try_node(uint64_t request, Search& search, StorageId node);
  /// Whether a named node has shown that it will not give a good copy, or has had ample time to.
  bool has_failed(const Search& search, StorageId node) const;
  void advance(uint64_t request, Search& search);
  bool is_hopeless(const Search& search, StorageId node) const;
  bool is_over(const Search& search) const;
  bool do_all_lack(const Search& search) const;
  /// Starts the second round if it is due. Says whether the search is over.
  bool conclude(uint64_t request, Search& search);
  void finish(uint64_t request);
  Error explain(const Search& search) const;

  World& world_;
  StorageView& view_;
  std::vector<StorageId> own_host_;
  Duration patience_;
  bool yields_;
  RecentBlobs recent_;
  std::vector<std::pair<BlobStore::GetCallback, Bytes>> answered_;  ///< From recent_, for the next step().
  std::deque<Search> queued_;
  std::map<uint64_t, Search> active_;  ///< By request.
  ReadWindow window_;
  uint64_t active_bytes_ = 0;
  uint64_t next_request_ = 1;
  std::vector<Instant> slow_until_;  ///< By node.
  /// By node: until then a search at hand does not wait for it, since it has kept one waiting in vain.
  std::vector<Instant> not_at_hand_until_;
  TypicalDelay delay_;
  Instant next_check_{};
};

}  // namespace pluck
