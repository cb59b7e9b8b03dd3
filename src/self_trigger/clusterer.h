// Groups pulses into clusters, so that the result depends on the pulses alone.
//
// Each search_period is cut into rows of `gap`, of which the last takes the remainder. A cell is one module's
// part of a row. Cells with pulses that touch, at a side or a corner, are of one cluster.
//
// Activity that never ends must still be decided, and the same by a program that starts in its middle. So a
// cluster is cut at a period's end if it also touches a cell before that period's beginning. Whether it does
// is seen within one period and a row, and no cluster that is shorter than a period is ever cut.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "format/search_log.h"
#include "self_trigger/pulse.h"

namespace pluck {

struct HitCluster {
  Pulse first;       ///< Of those at one time, the one on the lowest wire.
  DetectorTime end;  ///< Of its last sample.
  uint64_t hits = 0;
  ModuleId first_module;
  absl::InlinedVector<Pulse, 2> strongest;  ///< One for each of its modules, which are consecutive.

  Range<ModuleId> modules() const { return {first_module, first_module + strongest.size()}; }
  friend bool operator==(const HitCluster&, const HitCluster&) = default;
};

class Clusterer {
 public:
  /// `begin` is a multiple of search_period.
  Clusterer(const Geometry& detector, DetectorTime begin);

  /// Takes all pulses from the last call's `until` up to this one, in order of time. They lie in one period,
  /// which has one `gap`. Adds the clusters that are complete to `closed`.
  void add(std::span<const Pulse> pulses, DetectorTime until, Duration gap, std::vector<HitCluster>& closed);

  /// Every cluster that begins earlier has been given.
  DetectorTime closed_until() const;

 private:
  using Slot = uint32_t;
  static constexpr Slot empty = UINT32_MAX;
  static constexpr Slot cut = UINT32_MAX - 1;  ///< The cell's cluster was closed at the period's end.

  struct Growing {
    HitCluster cluster;
    Slot joined_to = empty;
    DetectorTime last_row;
    bool reaches_back = false;  ///< To before this period.
    bool is_closed = false;
  };
  struct Row {
    std::vector<Slot> cells;  ///< By module, with one to spare at each end.
    std::vector<uint32_t> struck;
  };

  TimeRange row_around(DetectorTime time) const;
  void pass(DetectorTime time, std::vector<HitCluster>& closed);
  void finish_row(std::vector<HitCluster>& closed);
  void close(Slot slot, std::vector<HitCluster>& closed);
  void strike(const Pulse& pulse);
  Slot begin_cell(uint32_t cell, const Pulse& pulse);
  Slot root_of(Slot slot) const;
  Slot join(Slot one, Slot other);

  Duration sample_period_;
  uint32_t module_wires_;
  TimeRange period_;
  Duration gap_ = search_period;
  TimeRange row_;
  Row current_;
  Row previous_;
  std::vector<Growing> slots_;
  std::vector<Slot> free_;
  std::vector<Slot> spent_;  ///< Cells may name them until the row is finished.
};

}  // namespace pluck
