// Turns the counts that a link's source leaves beside its ring into a readout node's metrics and alarms.
//
// An alarm stands while its count rises, and for some seconds more. Clock offsets are not judged here.
#pragma once

#include <functional>

#include "ring/layout.h"

namespace pluck {

class LinkLosses {
 public:
  /// What was counted before now raises no alarm. attach_block() has accepted `memory`.
  LinkLosses(const RingLayout& layout, Memory memory);

  /// Call it often. It looks only a few times a second unless `at_once`.
  void observe(Instant now, bool at_once);

  /// The sums over the node's links.
  void add_metrics(std::vector<Metric>& metrics) const;
  void add_alarms(std::vector<std::string>& alarms) const;
  LinkReports reports() const;

 private:
  /// Follows one count.
  class Rise {
   public:
    void start(uint64_t count) { count_ = before_ = count; }
    void observe(uint64_t count, Instant now, Duration memory);
    /// How much it has risen since it last stood still for `memory`.
    uint64_t recent() const { return count_ - before_; }

   private:
    uint64_t count_ = 0;
    uint64_t before_ = 0;
    Instant at_;
  };

  struct Link {
    LinkId id;
    const LinkHealth* health = nullptr;
    std::array<Rise, link_count_names.size()> counts{};
    Rise fragmented{};
    PacketSource sender{};
    PacketSource sender_before{};
    uint64_t sender_changes = 0;
    Rise sender_changed{};

    uint64_t recent(LinkCount count) const { return counts[static_cast<size_t>(count)].recent(); }
  };

  void for_each_count(const std::function<void(Rise&, uint64_t, Duration)>& visit);
  void add_sender_alarms(std::vector<std::string>& alarms) const;
  void add_port_alarms(std::vector<std::string>& alarms) const;

  std::vector<Link> links_;
  const PortHealth& port_;
  std::array<Rise, std::tuple_size_v<decltype(PortHealth::strays)>> strays_;
  Rise unreadable_;
  Rise queue_overflow_;
  Rise fragment_failures_;
  Instant next_look_;
};

}  // namespace pluck
