// `pluck archive`: a stopped run leaves the storage nodes for two folders.
//
// Nothing that a volume says about itself is enough. Each of its files is read back from each disk, and then
// the run's pages are read from the cluster: every one of them, and every pack that they name, must be among
// the blobs that were found sound in both folders. Only then does the log order the packs deleted. A pack
// that is lost may come back, so then that takes an operator's word too.
#pragma once

#include "archive/volume_writer.h"
#include "archiver/folder_pair.h"
#include "records/losses.h"

namespace pluck {

struct ArchiveProgress {
  std::string_view doing;
  uint64_t records = 0;
  uint64_t bytes = 0;
};

struct ArchiveOptions {
  std::optional<RunNumber> run;  ///< Or else the latest.
  Folders folders;
  bool same_filesystem = false;  ///< As in ReleaseOptions, as is the next.
  bool accept_losses = false;
  /// An operator's word that these are not bare mount points, although runs were archived at their paths.
  std::vector<std::filesystem::path> new_folders;
  uint64_t file_bytes = default_archive_file_bytes;
  std::function<void(const ArchiveProgress&)> on_progress = [](const ArchiveProgress&) {};
  OnNote on_note = [](const std::string&) {};
};

struct ArchiveReport {
  RunNumber run;
  uint64_t records = 0;
  uint64_t files = 0;  ///< In one folder, as is the next.
  uint64_t bytes = 0;
  uint64_t mended = 0;  ///< Files, in both.
  bool has_samples = true;
  bool was_freed = false;  ///< Already.
  Losses losses;
};

Result<ArchiveReport> archive_run(const Config& config, const ArchiveOptions& options);

}  // namespace pluck
