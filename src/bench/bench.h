// One trial from start to end, leaving nothing running and no run open.
//
// `Traffic` generates decisions as a `TrafficSpec` says, play() sends them and keeps a `Tally`, and
// run_trial() adds what the log and the `UsageMeter` say to make the `Figures`.
#pragma once

#include <filesystem>

#include "bench/trial.h"
#include "config/profiles.h"

namespace pluck {

struct ScratchCluster {
  Profile profile;
  /// It gets a new folder in this one. Not /tmp, which is often no disk.
  std::filesystem::path parent = "/var/tmp";
  bool keep_data = false;
  std::filesystem::path waveform;  ///< For its links to replay, unless it is empty.
};

/// Starts a cluster for this trial alone, and deletes it afterwards. After a failure its logs are kept.
Result<Figures> bench_on_scratch_cluster(const ScratchCluster& cluster, const TrialOptions& options);

/// Adds a run to a cluster that is up and has none open.
Result<Figures> bench_on_running_cluster(const std::filesystem::path& config_file,
                                         const TrialOptions& options);

}  // namespace pluck
