#pragma once

#include <deque>
#include <functional>

#include "blob/storage_calls.h"
#include "format/page_relay_messages.h"

namespace pluck {

/// Passes the bytes of new pages from one storage node to another.
///
/// It only carries them. The third node checks them against the leader's checksum, and answers the leader
/// itself, so nothing rests on the node that they came from.
class PageRelay {
 public:
  using Put = std::function<void(Peer leader, const PutBlob&, const Bytes&)>;

  PageRelay(World& world, const Config& config, Put put);

  StorageCalls& calls() { return calls_; }

  /// Call it with all that writers send.
  void on_blob(const PutBlob& put, const Bytes& blob);
  void answer(Peer peer, const GetFreshPage& get);
  void fetch(Peer leader, const PutPageFrom& order);

 private:
  World& world_;
  std::span<const Node> nodes_;
  Put put_;
  StorageCalls calls_;
  std::deque<std::pair<BlobId, Bytes>> fresh_;
};

}  // namespace pluck
