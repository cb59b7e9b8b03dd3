// What traffic to generate: the mix, and how its rate changes with time.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "core/geometry.h"
#include "core/range.h"
#include "core/units.h"

namespace pluck {

enum class Mix : uint8_t {
  mixed,       ///< 1 to 10 modules by all four selectors; a few read all modules, and a few are late.
  hot,         ///< Nine in ten fall on the same five modules. The rest are bystanders.
  bystanders,  ///< Exactly the bystanders that `hot` has with the same seed and rate.
  overlap,     ///< Chains of nested, staggered and identical windows on neighbouring modules.
  incast,      ///< `mixed`, with many more full-detector triggers.
  bulk,        ///< `single`, with windows twice as long.
  overload,    ///< `mixed` at half the rate, then five times the rate, then half again.
  single,      ///< One module each, evenly.
  clustered,   ///< `mixed`, with more full-detector triggers, which come in clusters.
  roaming,     ///< `hot`, on five modules that change every second.
  giants,      ///< `incast`, with a giant every 2.5 s.
  tails,       ///< `mixed`, with a few long windows, and a giant of varying size every 2.5 s.
  flood,       ///< `mixed`, and for 5 s ten times the rate and the whole detector in slices.
  parts,       ///< Three parts of unequal size, rate and window, and beam triggers across all of them.
  gathered,    ///< All in one group of modules, which changes every 3 s.
  spanning,    ///< Each in two to ten groups that lie far apart.
  drifts       ///< `mixed` with tiny windows, and 49 times their bytes in drifts of the whole detector.
};
/// In the order of Mix.
inline constexpr std::array<std::string_view, 17> mix_names{
    "mixed",   "hot",    "bystanders", "overlap", "incast", "bulk",     "overload", "single", "clustered",
    "roaming", "giants", "tails",      "flood",   "parts",  "gathered", "spanning", "drifts"};
constexpr std::string_view name_of(Mix mix) {
  return mix_names.at(static_cast<size_t>(mix));
}

/// All arrivals fall in the first `duty` of each period. The mean rate stays the same.
struct Spills {
  Duration period = 1s;
  double duty = 1;
};

/// Decisions that another client sends again.
struct Replays {
  double share = 0;
  Range<Duration> delays;  ///< They are spread evenly.
};

inline constexpr Duration usual_max_late = 2s;

struct TrafficSpec {
  Mix mix = Mix::mixed;
  uint64_t seed = 0;
  double rate_hz = 20'000;
  Duration length = 30s;
  double skew = 1;                 ///< The exponent of Zipf's law. 0 is even.
  std::optional<Duration> window;  ///< Replaces the mix's median window.
  Spills spills;
  std::optional<double> peak;  ///< Replaces the factor by which the mix's rate rises at its peak.
  double modest_hz = 0;        ///< The steady rate of `mixed` from one more client.
  double full_detector_share = 0.001;
  std::optional<double> late_share;  ///< Replaces the mix's share of late decisions.
  std::optional<Duration> max_late;  ///< Replaces `usual_max_late`. Their delays are evenly spread up to it.
  int64_t min_charge = 0;            ///< No hit has less.
  /// The modules of each of the cluster's groups. Without any, each module counts as one.
  std::vector<std::vector<ModuleId>> groups;
  ModuleSet uninstalled;                      ///< The traffic is that of a detector without these.
  std::optional<Range<Duration>> peak_times;  ///< Gives any mix a peak, or moves the one that it has.
  uint32_t hits = 0;       ///< Unless it is 0, `mixed` selects by activity alone, with so many hits.
  Duration early{};        ///< Decisions leave this long before their time.
  double early_share = 1;  ///< So many do, of those that are not replayed.
  Duration burst{};        ///< Unless it is 0, decisions are held back until the next multiple of it.
  Duration tick{};         ///< Unless it is 0, their timestamps are rounded down to a multiple of it.
  Replays replays;
  std::optional<double> first_client_share;  ///< The other clients share the rest evenly.

  /// Whether it is `mixed` or built on that, and so has late and full-detector triggers.
  bool is_mixed() const;
  /// Whether it offers more than a cluster can take for a while.
  bool has_peak() const { return mix == Mix::overload || mix == Mix::flood || peak_times; }
  Duration median_window() const;
  double share_of_late() const;
  Duration longest_delay() const;
  /// How long before the origin a window can end.
  Duration history() const { return longest_delay() + tick; }
  /// The rate of the Poisson arrivals, this long after the origin.
  double rate_at(Duration elapsed) const;
  double peak_factor() const;
  double peak_rate() const;
  /// The traffic of the modest client.
  TrafficSpec modest() const;
  /// When the peak is. By default that is half of the length, so 15 s of 30, and for `flood` at most 5 s.
  Range<Duration> overload_peak() const;
};

}  // namespace pluck
