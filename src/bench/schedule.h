#pragma once

#include <map>
#include <vector>

#include "bench/traffic.h"

namespace pluck {

struct Sending {
  Arrival arrival;
  DetectorTime leaves;  ///< That is Arrival::send, unless the decision is early.
  bool is_sent_twice = false;
};

/// What one client sends: its part of the traffic, and its replays of the next client's decisions.
///
/// The decisions that are sent twice are a slice of their own. Both clients generate it from the seed, so
/// they need not talk to each other.
class Schedule {
 public:
  Schedule(const TrafficSpec& spec, const Geometry& detector, DetectorTime origin, Slice client);

  /// In the order of leaving, and nothing after the last.
  std::optional<Sending> next();

 private:
  struct Stream {
    Traffic traffic;
    Duration early{};
    bool is_sent_twice = false;
    std::optional<Arrival> first = traffic.next();

    DetectorTime due() const { return first ? first->send - early : DetectorTime::max(); }
    std::optional<Sending> take();
  };

  DetectorTime next_replay();

  Range<Duration> delays_;
  DetectorTime end_;
  Dice dice_;
  std::vector<Stream> own_;
  std::optional<Stream> overheard_;  ///< What the next client sends twice.
  std::multimap<DetectorTime, Decision> replays_;
};

}  // namespace pluck
