// One run's export in a folder, as it grows.
//
// A file is written as a draft and synced, then renamed, and then listed in the manifest, which is replaced
// in one step. So whenever the export is killed, every *.hdf5 is whole and every listed file is on the disk.
// What is not listed is deleted, and made again, when the export resumes.
#pragma once

#include <map>

#include "export/files.h"
#include "export/manifest.h"
#include "launch/process_lock.h"

namespace pluck {

class ExportFolder {
 public:
  /// Takes over the folder's export of this run, selection and layout, or else starts one. It stays locked
  /// for as long as this lives.
  static Result<ExportFolder> open(const std::filesystem::path& folder, const RunInfo& run,
                                   const RecordQuery& selection, ExportLayout layout, std::string livetime);

  const Manifest& manifest() const { return manifest_; }
  std::filesystem::path path_of(const ExportFile& file) const {
    return folder_ / file_name(manifest_.run, file.index);
  }

  /// The file's draft is synced. It replaces a listed file, or comes next after the last. The file that it
  /// replaces is kept under another name if it may have what the draft lacks.
  void add(ExportFile file, bool may_be_of_other_history);
  /// Forgets the losses that the files have made up for, and those outside the files, which a scan finds
  /// again. No draft may be waiting.
  void review_losses(bool keeps_livetime);
  void note(const Losses& losses) { manifest_.losses.add(losses); }
  /// That head has every record of the files so far, and of those to come.
  void note(const LogPosition& read_at) { manifest_.read_at = read_at; }
  /// Each stays among the manifest's until its file is listed, or await_only() leaves it out.
  void await(const RangeSet<uint64_t>& dumps) { manifest_.awaited_dumps.add(dumps); }
  void await_only(RangeSet<uint64_t> dumps) { manifest_.awaited_dumps = std::move(dumps); }
  bool has_drafts() const { return !drafts_.empty(); }
  /// Names the drafts that were added, and lists them.
  Result<> commit(std::string livetime, bool finished);
  /// The listed files that are not as this process has last seen or written them, and so need a check. At
  /// first that is all of them. They count as seen from now on.
  std::vector<ExportFile> take_unchecked();
  /// Deletes files that are neither listed nor added.
  void remove_strays() const;
  /// Deletes the drafts for listed files, and nothing else.
  void discard_drafts();

 private:
  struct Added {
    ExportFile file;
    bool keeps_old = false;
  };

  ExportFolder(std::filesystem::path folder, Manifest manifest, ProcessLock lock)
      : lock_(std::move(lock)), folder_(std::move(folder)), manifest_(std::move(manifest)) {}

  ProcessLock lock_;
  std::filesystem::path folder_;
  Manifest manifest_;
  std::vector<Added> drafts_;
  std::map<uint64_t, FileState> seen_;  ///< By index.
};

}  // namespace pluck
