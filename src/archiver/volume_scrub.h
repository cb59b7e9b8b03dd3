// Reading an archived volume again, so that damage is mended while the other folder still has a good copy.
//
// An operator may be moving the volume away. So nothing that is missing is made again, and a folder that has
// none of the volume has no fault. A file is replaced only by the bytes that its manifest lists.
#pragma once

#include "archive/volume_manifest.h"
#include "archiver/folder_pair.h"

namespace pluck {

struct ScrubFindings {
  std::vector<std::string> mended;
  std::vector<std::string> damaged;  ///< And not mended.
  std::vector<std::string> missing;  ///< Files, from a volume that has others.
};

ScrubFindings scrub_volume(const Folders& archives, const VolumeName& name);

/// The cluster's volumes in either folder, and those of version 1, which name no cluster.
Result<std::vector<VolumeName>> volumes_to_scrub(const Folders& archives, ClusterId cluster);

}  // namespace pluck
