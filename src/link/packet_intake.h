// Takes a link node's datagrams to its rings, and counts whatever is dropped on the way by cause and link. It
// has no socket and no clock of its own.
//
// Any thread may call it. Each link has a lock, which is free as long as one thread gets all of its packets.
#pragma once

#include <deque>
#include <mutex>

#include "format/link_packet.h"
#include "link/datagrams.h"
#include "link/packet_sorter.h"
#include "link/sender_gate.h"

namespace pluck {

class PacketIntake {
 public:
  /// attach_block() has accepted `memory`.
  PacketIntake(const RingLayout& layout, Memory memory, Duration patience, Instant now,
               const CurrentHolds* holds = nullptr);

  /// Returns whether they had sound packets of more than one of the node's links.
  bool take(const Datagrams& datagrams, HostTime now);
  /// Says that all packets of the link at this place that had come by `now` have been taken.
  void caught_up(size_t index, HostTime now);

  /// `index` is the place of the queue's link, if it has only one.
  void count_queue_overflow(std::optional<size_t> index, uint64_t packets);
  void count_fragment_failures(uint64_t packets);
  /// `time` is as in FragmentLimits. Until this is called, packets that came in fragments are refused.
  void allow_fragments(bool allowed, std::chrono::seconds time);

 private:
  struct alignas(64) Link {
    Link(const RingLayout& layout, Memory memory, size_t index, Duration patience, Instant now,
         const CurrentHolds* holds)
        : sorter(layout, memory, index, patience, holds), gate(sorter.health(), now) {}

    std::mutex mutex;
    PacketSorter sorter;
    SenderGate gate;
    Instant caught_up_at;
  };

  std::optional<size_t> place_of(std::optional<LinkId> link) const;
  void take(Link& link, const LinkPacket& packet, PacketSource source, HostTime now, Duration queued);
  void count_unparsed(ByteView datagram, PacketSource source);
  void count_stray(LinkId link, PacketSource source);

  Geometry geometry_;
  std::vector<LinkId> ids_;
  std::deque<Link> links_;
  std::atomic<bool> allows_fragments_ = false;
  std::mutex port_mutex_;
  PortHealth& port_;
  size_t next_stray_ = 0;
};

}  // namespace pluck
