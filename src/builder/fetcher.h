#pragma once

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "builder/local_rings.h"
#include "builder/network_gauge.h"
#include "builder/source_watch.h"
#include "net/world.h"

namespace pluck {

/// Fills drafts from the readout nodes.
///
/// Requests go out by credit, earlier lanes first and sources in shuffled order, and no source gets more than
/// half of the credit. A node on the builder's own host has no switch in front of it, and needs no credit.
///
/// Each piece is asked for once. A reply counts only if it answers an open request and its checksums hold. A
/// node that is silent, slow or wrong is disconnected, and its pieces are handed back, so it delays a job
/// once, briefly, and later jobs not at all.
class Fetcher {
 public:
  /// `on_complete` is called for each draft that has all of its pieces.
  Fetcher(World& world, const Config& config, const Node& self, std::function<void(PackDraft&)> on_complete,
          FindRings find_rings = {});

  void fetch(const std::shared_ptr<PackDraft>& draft);

  bool owns(Peer peer) const { return index_of(peer, readouts_).has_value(); }
  bool on_message(Peer peer, const Message& message);
  void on_close(Peer peer);
  Instant step();

  size_t unreachable_sources() const;
  uint64_t bytes_fetched() const { return bytes_fetched_; }
  uint64_t credit_bytes() const { return credit_.limit(); }

 private:
  /// Whether some of the lane's requests have to go on waiting.
  bool ask_what_credit_allows(Lane lane, Instant now);
  void ask(Pending pending);
  bool receive(uint32_t readout, Fetched reply, const Bytes& payload);
  void read_in_place(Pending pending, Fetched reply);
  void hand_back(const Pending& pending);
  void pass_on_if_complete(PackDraft& draft);

  World& world_;
  std::span<const Node> readouts_;
  std::function<void(PackDraft&)> on_complete_;
  FindRings find_rings_;
  std::vector<Path> paths_;  ///< By readout node.
  RequestList request_list_;
  Credit credit_;  ///< It outlives the requests below, which hold loans of it.
  ByLane<std::list<Pending>> waiting_;
  OpenRequests open_;
  SourceWatch watch_;
  NetworkGauge gauge_;
  uint64_t bytes_fetched_ = 0;
};

}  // namespace pluck
