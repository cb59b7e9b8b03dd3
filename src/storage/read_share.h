#pragma once

#include "core/units.h"

namespace pluck {

/// How many clients' reads a node that takes data has under way, on average.
///
/// Reads use the disk, the thread and the processors that writes wait for, and no figure says how much of
/// those is spare. So the share grows while writes take about as long as the quickest of late, and falls
/// when they queue. It never falls to nothing, since readers may be what frees the disks.
class ReadShare {
 public:
  static constexpr double least = 0.25;
  static constexpr double most = 64;

  double reads() const { return reads_; }
  /// `is_wanted`: reads have been held back since the last call. A share that nobody uses proves nothing.
  void on_written(Duration took, bool is_wanted, Instant now);

 private:
  double reads_ = least;
  Instant grown_at_{};
  Instant cut_at_{};
  Duration quickest_ = Duration::max();
  Instant forgets_at_{};
};

}  // namespace pluck
