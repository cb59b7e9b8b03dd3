#pragma once

#include "dump/dump_tools.h"

namespace pluck {

/// Finds out DumpReports::speed before any dump is asked for: the measured speed of the first copy's disk,
/// times how much this node's samples shrink, divided among the readout nodes that write there.
///
/// A disk that is fast enough is measured once. One that is not may have been busy, and is tried again.
class SpeedGauge {
 public:
  SpeedGauge(DumpTools tools, std::vector<LinkId> links) : tools_(tools), links_(std::move(links)) {}

  /// 0 while it is unknown, and for links so slow that any disk takes them.
  uint64_t speed() const { return speed_; }
  Instant step();

 private:
  void measure();
  /// Nothing while no link has recent samples.
  std::optional<double> shrinkage() const;

  DumpTools tools_;
  std::vector<LinkId> links_;
  std::optional<StorageId> disk_;
  uint64_t speed_ = 0;
  Instant next_try_{};
};

}  // namespace pluck
