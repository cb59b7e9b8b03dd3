#pragma once

#include "archiver/volume_archiver.h"

namespace pluck {

struct RemadeManifests {
  bool are_any = false;
  Result<> are_all;
};

/// Makes the manifests that both folders lack again from their volumes' own files, and changes no other file.
///
/// It makes one only if the volume's pages give exactly the records that its index lists, and its files have
/// all that those need. Hold the RunLock.
RemadeManifests remake_lost_manifests(const Config& config, const ArchiveOptions& options,
                                      const LogState& state, RunNumber run);

}  // namespace pluck
