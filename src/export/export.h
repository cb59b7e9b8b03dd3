#pragma once

#include "client/source.h"
#include "export/file_cutter.h"
#include "export/manifest.h"
#include "export/progress.h"

namespace pluck {

struct ExportOptions {
  RunNumber run;
  std::filesystem::path folder;
  RecordQuery selection;
  ExportLayout layout = ExportLayout::groups;
  FileLimits limits;
  bool follow = false;  ///< Whether to go on until the run has stopped.
  /// While following, a file that is not full is written once its first record has waited this long.
  Duration follow_delay = 10s;
  unsigned workers = 0;  ///< Or 0 to fit the machine.
  OnProgress on_progress = [](Progress) {};
};

struct Exported {
  Manifest manifest;
  Result<> whole;  ///< Names what the manifest lists as lost.
};

/// Writes a run as HDF5 files, or resumes doing so. Listed files that are damaged or gone are written again.
/// Of an open run it writes the records before the first trigger that is not saved yet.
Result<Exported> export_run(const Source& source, const ExportOptions& options);

}  // namespace pluck
