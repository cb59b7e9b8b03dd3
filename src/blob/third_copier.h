#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "blob/storage_view.h"

namespace pluck {

/// Sends each page to a third node. No commit waits for that, but the news of one does (T13). So a small page
/// goes there together with its first two copies. A large one would hold those up at the port, and follows
/// them. While large pages follow each other, the third node gets their bytes from a holder on another host,
/// which halves what the log takes of this host's port. If that fails they go from here, for a while.
///
/// It tries once. The holders of a page watch each other, so repair makes any copy that this does not.
class ThirdCopier {
 public:
  /// May be null. Hears whether the third node has synced the page, and nothing while that node is silent.
  using Done = std::function<void(bool stored)>;

  /// A copy that was sent before the page was on two nodes.
  struct Early {
    StorageId node;
    std::optional<bool> stored;
    Done done;
  };

  /// `beside_leader` are the nodes on this host.
  ThirdCopier(World& world, const StorageView& view, std::vector<StorageId> beside_leader)
      : world_(world), view_(view), beside_leader_(std::move(beside_leader)), bytes_in_flight_(view.size()) {}

  /// Whether the next page passes this host's port less often if the node is one of its first two.
  bool should_hold(StorageId node) const { return wants_detours() && is_beside_leader(node); }

  /// A node that could take the third copy of a page that goes to these two.
  std::optional<StorageId> choose(StorageId first, StorageId second);
  /// `ref` names the nodes that have just been sent the page. Null if the page is too large.
  std::shared_ptr<Early> send_early(StorageId node, uint64_t request, const BlobRef& ref,
                                    const BlobLabel& label, std::span<const Bytes> parts);
  /// For a page that is on two nodes. `planned` is the node that the first two were told to watch. `early`
  /// may be null, and takes the place of a new copy if it still can. With no node to send to, `done` is
  /// called at once.
  void send(uint64_t request, const BlobRef& ref, const BlobLabel& label, const std::vector<Bytes>& parts,
            std::optional<StorageId> planned, Early* early, Done done);
  /// The other nodes in the failure domains of its two copies, as far as they could take one.
  std::vector<StorageId> neighbours_of(const BlobRef& ref) const;
  void send_to(StorageId node, uint64_t request, const BlobRef& ref, const BlobLabel& label,
               std::span<const Bytes> parts, Done done);

  /// A page that a commit waits for would queue behind these.
  uint64_t bytes_in_flight(StorageId node) const { return bytes_in_flight_[node.value]; }

  void on_done(StorageId node, const PutDone& done);
  void on_close(StorageId node);

 private:
  struct Flight {
    StorageId node;
    uint64_t bytes = 0;
    Done done;
    /// While the node is to get the page from a holder.
    std::optional<std::pair<PutBlob, std::vector<Bytes>>> in_reserve;
  };

  bool wants_detours() const;
  bool is_beside_leader(StorageId node) const { return std::ranges::count(beside_leader_, node) > 0; }
  /// The node from which this one should get the page.
  std::optional<StorageId> holder_for(StorageId node, const BlobRef& ref) const;
  PutBlob begin_flight(StorageId node, uint64_t request, const BlobRef& ref, const BlobLabel& label,
                       Done done);
  bool is_ready(StorageId node) const;
  bool can_take(StorageId node, StorageId first, StorageId second) const;
  void land(uint64_t request, bool stored);

  World& world_;
  const StorageView& view_;
  std::vector<StorageId> beside_leader_;
  std::map<uint64_t, Flight> flights_;     ///< By request.
  std::vector<uint64_t> bytes_in_flight_;  ///< By node.
  size_t large_in_a_row_ = 0;
  Instant direct_until_;
};

}  // namespace pluck
