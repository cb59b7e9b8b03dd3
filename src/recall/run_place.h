#pragma once

#include <atomic>
#include <set>

#include "format/dump_manifest.h"
#include "format/trigger_messages.h"
#include "recall/run_volumes.h"

namespace pluck {

class BadBlocks;

/// Where to look for a run's volumes, and which of those that are there belong to it. It takes no folder to
/// make one, and threads and forked processes may share it.
struct RunPlace {
  RunNumber run;
  std::vector<std::filesystem::path> folders;
  std::vector<FoundVolume> loose;  ///< Empty unless the only folder is not laid out as an archive.
  std::function<bool(const FoundVolume&)> is_own;
  size_t known_eras = 0;  ///< With more of its history's eras, more volumes may be its own.
  /// Reads every manifest in each folder.
  std::function<RunVolumes()> take_stock;
  Duration patience = Duration::max();    ///< With a folder that hangs, if no other will do.
  std::shared_ptr<BadBlocks> bad_blocks;  ///< Null unless the folder is read without a cluster.

  LogPosition as_of;           ///< The head of the cluster's log that has told the next three.
  RangeSet<PageNumber> pages;  ///< Those of any run that are archived.
  RangeSet<PageNumber> freed;
  RangeSet<PageNumber> given_up;      ///< No volume has them, but a disk that has come back may.
  std::set<DumpSeries> stored_dumps;  ///< The run's volumes of dumps that were not archived then.

  /// A reader lists a lost pack's samples as missing before it begins a record, by whether it can read the
  /// pack's index. So once there is damage, each pack is checked whole before any part of it is returned.
  mutable std::atomic<bool> checks_whole_blobs = false;
  void check_whole_blobs() const { checks_whole_blobs = true; }

  /// Whether some folder has a volume. `look` is as for search_folders().
  bool has_any(const std::function<void()>& look) const;
};

InArchive in_archive(std::shared_ptr<const RunPlace> place);

/// The run's volumes in that history of its cluster. It has no folders if the log has none for the run.
std::shared_ptr<RunPlace> place_in_history(const LogState& state, RunNumber run);

/// Null if nothing of the run is archived.
std::shared_ptr<InArchive> locate_archived(const Head& head, RunNumber run, Duration patience);

}  // namespace pluck
