#pragma once

#include <map>
#include <span>
#include <vector>

#include "format/readout_messages.h"

namespace pluck {

SampleSet union_of(std::vector<SampleRange> ranges);
void add_whole_frames(std::span<const SampleRange> ranges, std::vector<SampleRange>& frames);

/// Puts the leader's claims together from Keeps that have only changes. The claims in force stay as they are
/// until the last part has come, so they are always all that the leader needed at one moment: no less (R3),
/// and no more than fits the hold areas (A1). Parts die with the process, and the leader then sends them
/// again.
class KeepAssembler {
 public:
  /// Whether a part of a later Keep has come.
  bool is_outdated(const Keep& keep) const {
    return !parts_.empty() && std::pair(keep.epoch, keep.serial) < std::pair(epoch_, parts_.back());
  }
  /// Whether this node has what the Keep's changes build on.
  bool has_base(const Keep& keep, const Keep& in_force) const;
  /// For a Keep that is not outdated and has its base. Returns all of the claims, if it completes them.
  std::optional<Keep> add(Keep keep, const Keep& in_force);

 private:
  Epoch epoch_;
  std::vector<uint64_t> parts_;  ///< The serials of those taken since the claims in force, ascending.
  std::map<ModuleId, SampleSet> claims_;  ///< With those parts applied.
};

}  // namespace pluck
