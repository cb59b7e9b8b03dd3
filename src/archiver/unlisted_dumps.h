// The log lists no volume for a dump that is saved while its run is not cut. Whoever sees to the run's first
// volume must therefore find such dumps in the pages, and account for each: at the first attempt, for a
// supplement, and by hand.
#pragma once

#include "archiver/volume_archiver.h"

namespace pluck {

class UnlistedDumps {
 public:
  /// As for a VolumeArchiver. `is_wanted` is false for a volume that is archived in some other way.
  UnlistedDumps(const Config& config, const ArchiveOptions& options, Client& client, const LogState& state,
                std::function<bool(VolumeId)> is_wanted, const OtherHosts* hosts = nullptr)
      : config_(config),
        options_(options),
        client_(client),
        state_(state),
        is_wanted_(std::move(is_wanted)),
        hosts_(hosts) {}

  /// Makes the volumes whole of those whose records the log has now. It may be repeated, and mends all that
  /// it can before it fails.
  Result<> complete(const RunInfo& run);
  Result<> check_two_copies();

  const std::map<VolumeId, VolumeArchiver>& volumes() const { return volumes_; }
  /// The triggers of the dumps that are in those volumes, or whose records name one that is not wanted.
  const RangeSet<uint64_t>& accounted_for() const { return accounted_for_; }

 private:
  Result<> plan(const RunInfo& run);

  const Config& config_;
  const ArchiveOptions& options_;
  Client& client_;
  const LogState& state_;
  std::function<bool(VolumeId)> is_wanted_;
  const OtherHosts* hosts_;
  std::map<VolumeId, VolumeArchiver> volumes_;
  RangeSet<uint64_t> accounted_for_;
};

}  // namespace pluck
