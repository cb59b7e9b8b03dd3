// What a worker process does with one file of an export.
#pragma once

#include "client/run_watch.h"
#include "client/source.h"
#include "export/manifest.h"
#include "export/progress.h"
#include "export/record_layout.h"

namespace pluck {

struct FileTask {
  Source source;
  const RunInfo& run;
  const RecordQuery& selection;
  const ExportFile& file;
  std::filesystem::path path;
  ExportLayout layout = ExportLayout::groups;
  Losses lost_tail;  ///< What a salvage has given up of the run, and a file from before that may have.
  const RunWatch* watch = nullptr;  ///< For writing tables.

  FileTask with(const ExportFile& entry) const {
    return {source, run, selection, entry, path, layout, lost_tail, watch};
  }
};

struct FileDraft {
  std::string sha256;
  Losses losses;
  uint64_t first_trigger = 0;
  uint64_t records = 0;

  /// For the way from a worker to its parent.
  std::string text() const;
  static FileDraft parse(const std::string& text);
};

/// Leaves a synced draft with the records that the run has now for the file's range. They may differ from the
/// listed number by those that are lost now, or that the entry has as lost.
Result<FileDraft> write_draft(const FileTask& task, const std::string& livetime, SharedProgress& progress);

struct Mending {
  /// The file's first trigger, or an earlier one if records before it were lost, and may be back.
  uint64_t from = 0;
  bool must_compare = false;  ///< Nothing has shown yet that the file is of this history.
  bool has_wrong_livetime = false;
};

/// For a listed file. Leaves a draft if the file is damaged or gone, or if the cluster has more for it and
/// has lost nothing of its whole records. It fails if only such a loss keeps a wrong live time in the file.
Result<std::optional<FileDraft>> mend(const FileTask& task, Mending mending, const std::string& livetime,
                                      SharedProgress& progress);

/// Fails unless the file on its disk has the listed size and checksum.
Result<> check_intact(const FileTask& task);
/// Fails unless the file has exactly the stored records of its range, with every sample. Tables must list
/// just the losses that the cluster has now, whatever `lost` is.
Result<> compare_with_storage(const FileTask& task, SharedProgress& progress,
                              LostData lost = LostData::told_as_missing);
/// What the cluster has lost of the file's range since the file was written. Empty if anything that the file
/// lacks is back.
Result<Losses> losses_since_export(const FileTask& task);

}  // namespace pluck
