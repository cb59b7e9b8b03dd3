#pragma once

#include <optional>
#include <vector>

#include "core/geometry.h"
#include "format/builder_messages.h"

namespace pluck {

/// Knows the modules whose work is kept apart, so that only their own triggers wait for it. Any choice is
/// safe, since a lane decides only how soon samples are fetched.
///
/// A module is slow when its readout nodes have lately kept a builder waiting. It is heavy when it is one of
/// a few that have most of the small triggers' bytes. Traffic that is merely uneven has no heavy modules:
/// most of its triggers would need both lanes, which would double the jobs and speed up nobody.
class ModuleLanes {
 public:
  ModuleLanes(const Geometry& detector, Instant now);

  /// Lane::small, Lane::heavy or Lane::slow.
  Lane of(ModuleId module) const { return lanes_[module.value]; }
  const std::vector<Lane>& all() const { return lanes_; }
  /// Where the module's new ranges go, for a trigger of the lane `usual`.
  Lane of(ModuleId module, Lane usual) const {
    return usual == Lane::small || of(module) == Lane::slow ? of(module) : usual;
  }

  /// Counts samples that are being fetched for small triggers.
  void count(const ModuleRanges& wanted);
  void note_slow(ModuleId module, Instant now);
  /// `heavy_delay` is the age of the heavy lane's oldest job.
  void review(Instant now, Duration heavy_delay);

 private:
  struct Module {
    int64_t samples = 0;  ///< Since the last review.
    Instant heavy_until;
    Instant slow_until;
  };

  /// The least samples of a heavy module, if there is any.
  std::optional<int64_t> heavy_threshold(Duration measured) const;

  Duration sample_period_;
  Instant last_review_;
  std::vector<Module> modules_;
  std::vector<Lane> lanes_;  ///< By module, and apart from the rest because every trigger reads it.
};

}  // namespace pluck
