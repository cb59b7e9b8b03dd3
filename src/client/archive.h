#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>

#include "client/reader.h"

namespace pluck {

struct ArchiveAddress {
  std::filesystem::path folder;
  /// Chooses among runs of one number: the beginning of a RunSummary::origin. Empty for any.
  std::string origin;
};

/// One folder of an archive, read with no cluster and no configuration. It changes nothing in it.
///
/// The records of a missing or damaged volume are lost, as far as this reader is concerned, and the error
/// names the volume. A run of which the folder has several, from two clusters or histories, is refused.
class Archive final : public Reader {
 public:
  /// The folder may also be a volume, or have only volumes in it. It fails if it is none of these.
  static Result<std::unique_ptr<Archive>> open(ArchiveAddress address);
  ~Archive() override { leave_folders(); }

  /// Each of the runs that share a number has its own entry.
  Result<std::vector<RunSummary>> runs() override;
  Result<RunNumber> latest_run() override;
  Result<RunInfo> find_run(RunNumber run) override;
  Result<Head> head_for(const RunInfo& run) override;
  /// The `clock_offset_s` with which that run was taken, or else the latest run whose volumes tell.
  Result<Duration> clock_offset(std::optional<RunNumber> run = {});

  void work_until(const std::function<bool()>& done) override;
  void work_again() override;

 private:
  Archive(ArchiveAddress address, std::vector<FoundVolume> loose)
      : address_(std::move(address)), loose_(std::move(loose)) {}
  BlobSource* storage_nodes() override { return nullptr; }
  Result<std::vector<RunNumber>> run_numbers() const;
  FolderSearch search_for(RunNumber run, SearchDepth depth) const;
  /// Those of the chosen origin.
  std::vector<RunCandidate> candidates_in(const FolderSearch& search) const;
  /// Moves the head back to a page that can be read, and notes what lies beyond it.
  static Result<> find_head(const VolumeManifest& newest, RunInfo& run, InArchive& archive);

  ArchiveAddress address_;
  std::vector<FoundVolume> loose_;  ///< Empty if the folder is laid out as an archive.
  std::mutex mutex_;
  std::condition_variable has_work_;
  bool works_again_ = false;
};

}  // namespace pluck
