// What the self-triggers agree on through the log. trigger/control/search_keeper.h has the rules.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "core/range.h"
#include "core/self_trigger_settings.h"
#include "format/version.h"

namespace pluck {

/// The trigger types of the self-trigger's decisions, and of its dumps.
inline constexpr std::string_view cluster_type = "self";
inline constexpr std::string_view burst_type = "burst";

/// Terms begin and end at multiples of this, and long clusters are cut there.
inline constexpr Duration search_period = 20ms;
constexpr DetectorTime period_begin(DetectorTime time) {
  return time - time.time_since_epoch() % search_period;
}
/// So many clusters within this time are a burst.
inline constexpr Duration burst_span = 10s;
/// What is decided about a time depends on no hit that is this much earlier.
inline constexpr Duration search_memory = burst_span + 3s;

/// How the hits of a stretch of time are to be read. Once logged, that never changes.
struct SearchTerms {
  TimeRange during;
  SelfTriggerSettings settings;
  RangeSet<uint32_t> skipped;  ///< These finders' hits do not count.
};

/// A dump that the self-triggers ask for.
struct Burst {
  DetectorTime t;  ///< Of the cluster that completed it.
  TimeRange window;

  friend bool operator==(const Burst&, const Burst&) = default;
};

struct SearchLog {
  /// Each earlier cluster has had its answer, or lies in a gap that is logged.
  DetectorTime decided_until;
  std::vector<SearchTerms> terms;  ///< Ascending. No hit between them counts.
  std::optional<Burst> burst;      ///< The latest.
};

/// In one note.
inline constexpr size_t max_search_gaps = 512;

/// Clusters on these modules may have got no record.
struct SearchGap {
  TimeRange during;
  RangeSet<ModuleId> modules;
};

/// An event of a run, with times by its clock. An empty one says that the self-trigger is on.
struct SearchGaps {
  static constexpr FormatVersion added_in = 6;
  std::vector<SearchGap> gaps;
};

/// A self-trigger's command. It may be repeated freely.
struct NoteSearch {
  static constexpr FormatVersion added_in = 6;
  TimeRange decided;  ///< Each cluster that begins in it has had its answer, or lies in one of the gaps.
  std::vector<SearchGap> gaps;
  DetectorTime wanted_until;   ///< It asks for terms up to this time,
  RangeSet<uint32_t> skipped;  ///< and that new ones do without these finders.
  std::optional<Burst> burst;
};

}  // namespace pluck
