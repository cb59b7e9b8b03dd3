#pragma once

#include <deque>
#include <vector>

#include "core/config.h"
#include "net/world.h"

namespace pluck {

/// Tells from the kernel's counters whether this node's own way into the network loses packets.
///
/// TCP hides such loss, but each lost packet holds its connection up for 0.2 s or more, and every trigger
/// needs several exchanges of the leader. Loss towards most other hosts is put down to this one.
class PacketLoss {
 public:
  PacketLoss(const World& world, const Config& config, const Node& self);

  Instant step();

  /// Whether it has just lost so many that it makes a slow leader.
  bool is_heavy() const { return is_heavy_; }
  /// Whether it has lost none to speak of for a while, unless towards a few hosts.
  bool is_slight() const;

 private:
  struct Reading {
    Instant at;
    Peer peer;
    size_t host = 0;
    uint32_t delivered = 0;
    uint32_t lost = 0;
  };
  struct Line {
    Peer peer;
    size_t host = 0;
    TcpCounters last;
  };
  struct Tally {
    bool is_widespread = false;  ///< Whether most hosts, and at least two, have had losses, not all at once.
    uint64_t delivered = 0;
    uint64_t lost = 0;
  };

  void read(Line& line, Instant now);
  Tally tally(Duration span) const;
  bool has_heavy_loss() const;

  const World& world_;
  std::vector<Line> lines_;
  std::deque<Reading> readings_;
  Instant next_look_;
  bool is_heavy_ = false;
};

}  // namespace pluck
