// Whether a host can take link packets that come in IP fragments.
//
// The kernel keeps a packet that lacks a fragment for `ipfrag_time`, and drops all fragments of every program
// while such packets fill `ipfrag_high_thresh`. With Linux's own settings a little loss so silences all links
// for 30 s, and no unprivileged process can prevent it. So such a host refuses fragments from the first one:
// that shows when a board is first connected, and not in the middle of a run.
#pragma once

#include "core/config.h"

namespace pluck {

struct FragmentLimits {
  std::chrono::seconds time{30};
  int64_t bytes = 4 << 20;

  /// This host's, or Linux's defaults if they cannot be read.
  static FragmentLimits read();
  /// Whether lost fragments of that link node's host would cost only their own packets.
  bool are_safe(const Config& config, uint32_t readout) const;

  friend bool operator==(FragmentLimits, FragmentLimits) = default;
};

}  // namespace pluck
