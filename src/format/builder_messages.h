// What the leader and builders say to each other.
#pragma once

#include <array>
#include <vector>

#include "format/message.h"
#include "format/pack.h"
#include "format/readout_messages.h"

namespace pluck {

using JobNumber = Ordinal<struct JobTag, uint64_t>;

/// The most samples that a job may ask for, in bytes.
inline constexpr uint64_t max_job_bytes = 8U << 20;

/// Each lane has its own jobs and its own room at a builder. Earlier lanes overtake later ones.
enum class Lane : uint8_t {
  priority,  ///< Small triggers of a type that has a reserved share.
  small,
  heavy,  ///< Small triggers' ranges on the few modules that have most of their bytes.
  large,
  slow  ///< Modules whose readout nodes have lately kept a builder waiting.
};
constexpr Lane last_of(Lane /*type*/) {
  return Lane::slow;
}
inline constexpr std::array all_lanes{Lane::priority, Lane::small, Lane::heavy, Lane::large, Lane::slow};

template <class T>
class ByLane {
 public:
  T& operator[](Lane lane) { return values_[static_cast<size_t>(lane)]; }
  const T& operator[](Lane lane) const { return values_[static_cast<size_t>(lane)]; }

 private:
  std::array<T, all_lanes.size()> values_{};
};

/// Fetch these samples and store them as one pack.
struct Job {
  static constexpr MessageKind kind = 30;
  Epoch epoch;
  JobNumber number;
  RunNumber run;
  TriggerId last_trigger;
  Lane lane = Lane::small;
  std::vector<ModuleRanges> wanted;  ///< By ascending module. The builder sorts and joins the ranges.
  RangeSet<LinkId> unreachable;      ///< Links to list as gaps if the builder cannot reach them either.
  RangeSet<LinkId> excluded;         ///< Links to list as gaps without asking.
  SampleRange overdue;               ///< As in Fetch.
  RunId run_id;
};

/// The pack is synced on two storage nodes.
struct JobDone {
  static constexpr MessageKind kind = 31;
  Epoch epoch;
  JobNumber number;
  PackRef pack;  ///< Of size 0 if there was no sample to store.
  std::vector<Gap> gaps;
  /// Modules that the pack must not be used for, because a readout node was silent or said "not yet".
  std::vector<ModuleId> deferred;  ///< Ascending.
  uint64_t bytes_fetched = 0;      ///< By this builder, since its last report.
  /// In the slow lane, the modules whose own readout nodes held up the job, and not just a backlog.
  std::vector<ModuleId> lagging;  ///< Ascending.
};

struct AskBuilder {
  static constexpr MessageKind kind = 32;
};

/// Readout nodes to which a builder has had no connection for at least this long.
struct Unreached {
  Range<uint32_t> readouts;
  Duration lasted{};
};

struct BuilderState {
  static constexpr MessageKind kind = 33;
  bool can_store = false;  ///< Whether it reaches two storage nodes that take packs.
  std::vector<Unreached> unreached;
};

/// For the builder to pass on, if it can.
struct KeepVia {
  static constexpr MessageKind kind = 34;
  uint32_t readout = 0;
  Keep keep;
};

struct KeptVia {
  static constexpr MessageKind kind = 35;
  uint32_t readout = 0;
  Kept kept;
};

}  // namespace pluck
