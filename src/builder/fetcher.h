#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "builder/check_timer.h"
#include "builder/dialler.h"
#include "builder/open_requests.h"
#include "builder/ring_reading.h"
#include "net/offloads.h"

namespace pluck {

/// Fills drafts from the readout nodes.
///
/// Samples on the builder's own host are copied from the rings if they are there or moments away, and
/// otherwise asked for at once. Other hosts send theirs compressed. Requests to them go out as the Cap
/// allows, earlier classes first and sources in shuffled order, and no source gets more than half of the cap.
/// Of what then still waits, one source at a time is asked for as much as the WideWindow allows.
///
/// Each piece is asked for once. A reply counts only if it answers an open request and its checksums hold. A
/// node that is silent, slow or wrong is disconnected, and its pieces are handed back, so it delays a part
/// once, briefly, and later parts not at all.
///
/// A host whose parts are taken over is asked on several connections, which stand and fall together. TCP
/// paces each of them by what it has lately carried, so one alone is slow to make up for a stall. Bulk work
/// has one of its own, and other work overtakes it.
class Fetcher {
 public:
  Fetcher(World& world, const Config& config, const Node& self, Dialler& readouts, FindRings find_rings = {});

  /// The draft may be complete before this returns. `worker` copies from the rings and compresses.
  void fetch(const std::shared_ptr<PackDraft>& draft, Worker worker = Worker::none);
  Offloads& offloads() { return offloads_; }

  bool on_message(uint32_t readout, const Message& message);
  void on_close(uint32_t readout);
  /// The readout node at the end of a further connection. The closing of one is for on_line_close().
  std::optional<uint32_t> source_on_line(Peer peer) const;
  void on_line_close(uint32_t readout) { world_.close(readouts_.peer(readout)); }
  Instant step();

  uint64_t bytes_fetched() const { return bytes_fetched_; }
  uint64_t cap_bytes() const { return cap_.bytes(); }
  uint64_t wide_bytes() const { return cap_.is_fixed() ? 0 : wide_.bytes(); }

 private:
  struct NearReads {
    std::shared_ptr<PackDraft> draft;
    std::vector<RingReading::Read> reads;
    Worker worker = Worker::none;
    Instant since;
  };

  void read_when_written(NearReads near);
  /// What is not in the rings is then asked for with the delivery `otherwise`.
  void read_rings(const std::shared_ptr<PackDraft>& draft, std::vector<RingReading::Read> reads,
                  Worker worker, Delivery otherwise);
  bool has_waiting() const;
  void ask_what_cap_allows(JobClass job_class, Instant now);
  void ask_through_wide_window(Instant now);
  Peer route(const Pending& pending);
  void ask(Pending pending);
  bool receive(uint32_t readout, Fetched reply, const Bytes& payload);
  void tell_cap_of_reply(const Pending& pending);
  void deliver(Pending& pending, Fetched reply, const Bytes& payload);
  void hand_back_unreached();

  World& world_;
  Dialler& readouts_;
  FindRings find_rings_;
  std::vector<bool> is_on_own_host_;  ///< By readout node.
  Offloads offloads_;
  std::vector<std::unique_ptr<PieceWriter>> idle_writers_;
  std::multimap<Instant, NearReads> unwritten_;  ///< By when to look again.
  RequestList request_list_;
  /// These two outlive the requests below, which hold loans of them.
  Cap cap_;
  WideWindow wide_;
  ByClass<std::list<Pending>> waiting_;
  OpenRequests open_;
  CheckTimer timer_;
  uint64_t bytes_fetched_ = 0;
};

}  // namespace pluck
