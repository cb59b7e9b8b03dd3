// The one way for records to leave the storage nodes.
//
// Nothing that an export says about itself is enough. Its files must cover the run's triggers from the first
// to the last, and each is read from its disk and compared with the stored records, sample by sample, or
// has the SHA-256 of one that is.
#pragma once

#include <array>
#include <filesystem>

#include "core/config.h"
#include "core/result.h"
#include "export/progress.h"

namespace pluck {

struct ReleaseOptions {
  RunNumber run;
  std::array<std::filesystem::path, 2> copies;
  bool dry_run = false;  ///< Whether to stop after checking the copies.
  /// An operator's word that the copies are safe, although they seem to share a filesystem or a disk.
  bool same_filesystem = false;
  /// Frees a run of which the cluster has lost a part. It is off since a disk that comes back may still have
  /// that part; turn it on once none will. See journal/lost-packs-are-gaps.md.
  bool accept_losses = false;
  unsigned workers = 0;  ///< Or 0 to fit the machine.
  OnProgress on_progress = [](Progress) {};
};

struct ReleaseReport {
  bool was_released = false;  ///< Already, so that nothing was checked.
  bool was_skipped = false;   ///< By a salvage, so that it has no records and no copies.
  Progress checked;           ///< In each copy.
};

/// Deletes a stopped run's samples, if both copies are whole and share no file and no disk.
Result<ReleaseReport> release_run(const Config& config, const ReleaseOptions& options);

}  // namespace pluck
