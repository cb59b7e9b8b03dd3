#pragma once

#include <functional>
#include <map>
#include <vector>

#include "blob/storage_view.h"

namespace pluck {

/// Sends each page to a third node once it is on two, so that no commit waits for the third.
///
/// It tries once. The holders of a page watch each other, so repair makes any copy that this does not.
class ThirdCopier {
 public:
  /// May be null. Hears whether the third node has synced the page, and nothing while that node is silent.
  using Done = std::function<void(bool stored)>;

  ThirdCopier(World& world, const StorageView& view)
      : world_(world), view_(view), bytes_in_flight_(view.size()) {}

  /// A node that could take the third copy of a page that goes to these two.
  std::optional<StorageId> choose(StorageId first, StorageId second);
  /// `planned` is the node that the first two were told to watch. With no node to send to, `done` is called
  /// at once.
  void send(uint64_t request, const BlobRef& ref, const BlobLabel& label, const std::vector<Bytes>& parts,
            std::optional<StorageId> planned, Done done);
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
  };

  bool is_ready(StorageId node) const;
  bool can_take(StorageId node, StorageId first, StorageId second) const;
  void land(uint64_t request, bool stored);

  World& world_;
  const StorageView& view_;
  std::map<uint64_t, Flight> flights_;     ///< By request.
  std::vector<uint64_t> bytes_in_flight_;  ///< By node.
};

}  // namespace pluck
