// Makes one volume whole in both folders, for `pluck archive` and for the archivers alike.
//
// Nothing that a volume says about itself is enough. Each of its files is read back from each disk, and its
// pages are read from the cluster: every one of them, and every pack that they name, must be among the blobs
// that were found sound in both folders. What is not goes into the next supplement.
#pragma once

#include <deque>

#include "archive/volume_writer.h"
#include "archiver/archive_work.h"
#include "archiver/volume_pair.h"
#include "archiver/volume_plan.h"
#include "archiver/volume_walk.h"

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
  std::vector<ArchiveFolder> marks;  ///< What the folders showed at first, and must show whenever they count.

  /// Whether packs that have come back since an accepted loss are to be archived and freed.
  bool accepts_again(const LogState& state, RunNumber number) const;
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
  std::optional<RunNumber> log_waits_for;  ///< The first earlier run that is not archived.
  bool is_under_way = false;               ///< Whether the archivers have more of it to do.
  RangeSet<uint64_t> absent;               ///< The numbers of archived volumes that neither folder has.
  RangeSet<uint64_t> absent_dumps;         ///< Likewise, by their triggers.
};

/// How an archiver has other hosts take part.
struct OtherHosts {
  uint64_t attempt = 0;
  std::function<Result<TaskResult>(const TaskNews& question)> ask;
  bool must_see = false;     ///< Whether another storage host is in service.
  bool is_verified = false;  ///< By the log, so that only the supplements need to be read back.
};

class VolumeArchiver {
 public:
  /// All that it refers to must outlive it. Without `hosts` it does all the work, and goes on from the files
  /// that earlier attempts have closed.
  VolumeArchiver(const Config& config, const ArchiveOptions& options, Client& client, const LogState& state,
                 RunInfo run, VolumePlan plan, const OtherHosts* hosts = nullptr);

  /// After this both folders have all of the volume that the cluster has. It may be repeated.
  Result<> complete();
  /// Nothing has changed since, and no one fault could take both copies.
  Result<> check_two_copies();

  const ArchiveReport& report() const { return report_; }
  /// Without its files and counts.
  const VolumeManifest& planned() const { return plan_.manifest; }
  const std::vector<BlobRef>& lost_packs() const { return lost_packs_; }
  /// As in WalkedVolume.
  const RangeSet<uint64_t>& saved_dumps() const { return saved_dumps_; }
  /// As in ArchivedLog::pages, as far as the log has not been told so.
  const RangeSet<PageNumber>& verified_pages() const { return verified_pages_; }

 private:
  /// Sees to the volume, or to its next supplement. Says whether another may follow.
  Result<bool> complete_next(const VolumeAttempt& attempt);
  void follow(const VolumePair& volume);
  Result<> make_whole(VolumePair& volume);
  Result<> check_two_copies(VolumePair& volume) const;
  void add_whole(const VolumePair& volume);
  Result<> take_whole(VolumePair volume);
  Result<> fill_in_place(VolumePair volume);
  Result<> fill_with_hosts(VolumePair& volume, const VolumeAttempt& attempt);
  /// Adds to `files`. Says whether there is anything for a manifest, which it has then set.
  Result<bool> fill(VolumePair& volume, std::vector<VolumeFile> files, const VolumeAttempt* attempt);
  Result<WalkedVolume> walk(BlobTaker& taker);
  Result<> have_written(VolumePair& volume, const WriteShare& share, std::vector<VolumeFile>& files);
  Result<> report_as_it_is();
  Result<> note(const WalkedVolume& walked, VolumeManifest& manifest);
  Result<> index(const Folders& folders, const WalkedVolume& walked, VolumeManifest& manifest);
  Result<> check_still_lost();
  bool is_of_dumps() const { return is_dump_volume(plan_.manifest.name.number); }
  VolumeId id() const { return volume_id(run_.number, plan_.manifest.name.number); }

  const Config& config_;
  const ArchiveOptions& options_;
  Client& client_;
  const LogState& state_;
  RunInfo run_;
  VolumePlan plan_;
  const OtherHosts* hosts_;
  ArchiveReport report_;
  bool is_only_archived_;  ///< Whether the storage nodes have given up its packs for the archive's.
  uint32_t whole_ = 0;     ///< How many of the volume and its supplements are.
  std::optional<VolumeManifest> last_;  ///< Of the last of those.
  std::deque<VolumePair> unchecked_;    ///< Those that check_two_copies() is for.
  HeldBlobs held_;
  std::vector<BlobRef> lost_packs_;
  RangeSet<uint64_t> saved_dumps_;
  RangeSet<PageNumber> verified_pages_;
};

/// Why folders that lack a run which was archived are no use.
tl::unexpected<Error> archived_elsewhere(const LogState& state, RunNumber run);

}  // namespace pluck
