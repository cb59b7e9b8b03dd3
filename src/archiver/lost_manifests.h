#pragma once

#include "archiver/volume_archiver.h"

namespace pluck {

/// Makes the manifests that both folders lack from the volumes' own pages, if the cluster has freed their
/// packs. It makes none for a volume that lacks anything else, or for one of dumps, and notes why. Hold the
/// RunLock.
void remake_lost_manifests(const Config& config, const ArchiveOptions& options, const LogState& state,
                           RunNumber run);

}  // namespace pluck
