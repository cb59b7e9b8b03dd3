#pragma once

#include "archive/volume_manifest.h"
#include "archiver/folder_pair.h"
#include "client/run_watch.h"

namespace pluck {

struct VolumePlan {
  VolumeManifest manifest;  ///< Without its files, its counts, and any loss but that of its settings.
  PageNumber closed_in;     ///< The page in which the run stopped, or the first after that one that is left.
  Range<uint64_t> triggers{1, max_trigger_number + 1};
  /// Of a whole run. Without it, the volume's pages give the live time.
  const RunWatch* watch = nullptr;
};

/// The one volume of a stopped run. It has the idle pages before the run too, so that no page of the log is
/// in no volume.
Result<VolumePlan> plan_volume(Client& client, const RunWatch& watch);
/// One that the log has closed.
Result<VolumePlan> plan_volume(Client& client, const RunInfo& run, const LoggedVolume& volume);

/// The volumes of this history's run of which either folder has a sound manifest, by number. With `only`, it
/// looks for no other. It fails if a manifest cannot be read, unless the other folder has that volume's.
Result<std::map<uint32_t, VolumePlan>> plan_archived_volumes(const Folders& folders, RunNumber run,
                                                             const Lineage& lineage,
                                                             std::optional<uint32_t> only = {});

}  // namespace pluck
