#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "builder/credit.h"
#include "builder/local_rings.h"
#include "builder/pack_draft.h"
#include "builder/request_list.h"
#include "core/silence.h"
#include "net/world.h"

namespace pluck {

/// A builder's connections to the readout nodes.
///
/// Requests go out by credit, earlier lanes first and sources in shuffled order, and no source gets more than
/// half of the credit. A node on the builder's own host has no switch in front of it, and needs no credit.
///
/// Each piece is asked for once. A reply counts only if it answers an open request and its checksums, which
/// cover the request, hold. A node that is silent, slow or wrong is disconnected, and its pieces are handed
/// back, so it delays a job once, briefly, and later jobs not at all. The time that replies spend in the
/// builder's own port does not count against their sources: asking for more then would overflow that very
/// queue.
class Fetcher {
 public:
  using Draft = std::shared_ptr<PackDraft>;

  /// `on_complete` is called for each draft that has all of its pieces.
  Fetcher(World& world, const Config& config, const Node& self, std::function<void(PackDraft&)> on_complete,
          FindRings find_rings = {});

  void fetch(const Draft& draft);

  bool owns(Peer peer) const { return index_of(peer, nodes_).has_value(); }
  bool on_message(Peer peer, const Message& message);
  void on_close(Peer peer);
  Instant step();

  size_t unreachable_sources() const;
  uint64_t bytes_fetched() const { return bytes_fetched_; }
  uint64_t credit_bytes() const { return credit_.limit(); }

 private:
  struct Pending {
    Draft draft;
    Request request;
    Instant turn_came = never;  ///< Since then it has been waiting for its source alone.
    uint64_t credit = 0;
    Instant sent;
    Ahead ahead = Ahead::some;
    bool in_place = false;
  };
  struct Probe {
    uint64_t request = 0;
    Instant sent;
  };
  struct Path {
    Instant last_reply_at;
    Instant newest_answered;  ///< When the newest request that has its reply was sent.
  };
  struct Source {
    absl::btree_map<uint64_t, Pending> asked;
    uint64_t asked_bytes = 0;
    Silence silence;
    Instant crowding_since = never;  ///< While the slow lane's queue moves at this source's pace.
    std::optional<Probe> probe;
    uint32_t packets_out_of_order = 0;
  };

  Instant ask_what_credit_allows();
  void ask(Pending pending);
  bool receive(Source& source, Fetched reply, const Bytes& payload);
  void read_in_place(Pending pending, Fetched reply);
  void deliver(Pending& pending, Fetched reply, const Bytes& payload);
  bool is_intact(const Pending& pending, const Fetched& reply, const Bytes& payload) const;
  void look_for_loss(uint32_t readout);
  void release_credit(Pending& pending);
  void hand_back(const Pending& pending);
  void probe(uint32_t readout);
  Instant replies_due_until(uint32_t readout, Instant now) const;
  void check_sources(Instant now);
  void name_laggards(Instant now);

  World& world_;
  Geometry detector_;
  std::span<const Node> nodes_;
  std::function<void(PackDraft&)> on_complete_;
  FindRings find_rings_;
  std::vector<bool> needs_credit_;
  RequestList request_list_;
  Credit credit_;
  ByLane<std::list<Pending>> waiting_;
  std::vector<Source> sources_;
  uint64_t next_request_ = 0;
  size_t open_requests_ = 0;
  std::optional<uint32_t> next_to_probe_;
  Instant next_probe_at_;
  uint64_t bytes_fetched_ = 0;
  std::array<Path, 2> paths_;  ///< Within the host, and through the port.
  Instant next_check_ = never;
};

}  // namespace pluck
