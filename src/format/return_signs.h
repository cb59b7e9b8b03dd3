#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace pluck {

/// Figures of a storage node, of which one changes whenever lost data comes back there. They are its metrics
/// `start_time_seconds` and `found_blobs_total`.
struct ReturnSigns {
  double started_at = 0;
  uint64_t finds = 0;

  friend bool operator==(const ReturnSigns&, const ReturnSigns&) = default;
};

/// By storage node. Nothing for a retired node that is off, or whose disk is out.
using ClusterSigns = std::vector<std::optional<ReturnSigns>>;

}  // namespace pluck
