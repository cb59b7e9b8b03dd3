// The timers by which the lead is kept and lost. All follow from how often a leader writes to etcd.
#pragma once

#include "core/units.h"

namespace pluck {

/// A leader swaps at least this often.
inline constexpr Duration idle_swap_interval = 100ms;
/// A leader that is silent for this long may be replaced. It is also long enough for a builder to be asked to
/// try a readout node, to fail, and to say so.
inline constexpr Duration takeover_delay = 6 * idle_swap_interval;
/// A leader that etcd has not confirmed for this long must reckon with that before its next swap.
inline constexpr Duration out_of_touch_after = takeover_delay - idle_swap_interval;
/// For this long a deposed node ignores the signs that a broken path gives too, so that two nodes never
/// depose each other without a pause.
inline constexpr Duration rest_after_deposal = 100 * idle_swap_interval;

}  // namespace pluck
