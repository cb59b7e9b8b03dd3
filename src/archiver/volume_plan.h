#pragma once

#include "archive/volume_manifest.h"
#include "client/run_watch.h"

namespace pluck {

struct VolumePlan {
  VolumeManifest manifest;  ///< Without its files, its counts, and any loss but that of its settings.
  PageNumber closed_in;     ///< The page in which the run stopped, or the first after that one that is left.
};

/// The one volume of a stopped run. It has the idle pages before the run too, so that no page of the log is
/// in no volume.
Result<VolumePlan> plan_volume(Client& client, const RunWatch& watch);

}  // namespace pluck
