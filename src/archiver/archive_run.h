// `pluck archive`: a stopped run leaves the storage nodes for two folders.
//
// The log orders the packs deleted only once both folders are known to have them. A pack that is lost may
// come back, so then that takes an operator's word too. Of a run that is archived, even in part, it checks
// and mends the volumes.
#pragma once

#include "archiver/volume_archiver.h"

namespace pluck {

Result<ArchiveReport> archive_run(const Config& config, const ArchiveOptions& options);

}  // namespace pluck
