// One volume in both folders.
//
// Every way to a whole volume ends in the same step: each file of the manifest is read from each disk, and
// mended from the other folder if need be. Only then is the manifest written. So a first attempt, a resumed
// one and a later check differ only in where the manifest comes from.
//
// Whoever moves volumes on goes by their names. So no folder gets a volume's name until it has all of that.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <set>

#include "archive/volume_manifest.h"
#include "archiver/folder_pair.h"
#include "export/separate_copies.h"
#include "storage/blob_set.h"

namespace pluck {

/// The blobs of the sound files in each folder.
using HeldBlobs = std::array<BlobSet, 2>;

/// Fails unless the file is there at its full size.
Result<FileState> see_file(const std::filesystem::path& folder, const VolumeFile& file);

class VolumePair {
 public:
  VolumePair(const Folders& archives, const VolumeName& name);

  const Folders& folders() const { return folders_; }
  /// Only drafts. A volume that has been moved away meanwhile stays away.
  Result<> make_folders() const;

  /// Says whether either folder has a sound manifest. A folder without one gets the other's. Two that were
  /// written apart are both right, and each folder keeps its own. It fails if a folder has another volume.
  Result<bool> load_manifests();
  /// Or else the manifest is made anew, from the files that earlier attempts have closed and more. This gives
  /// those of which either folder has a sound copy.
  Result<std::vector<VolumeFile>> take_over_files(HeldBlobs& held) const;
  void set_manifest(VolumeManifest manifest);
  const VolumeManifest& manifest(size_t copy = 0) const { return manifests_.at(copy).value(); }

  /// Has a volume that has not begun built in these folders. publish() gives them their real names.
  void build_in(const Folders& drafts);
  /// The same, for each folder that has no part of the volume under its name.
  void build_absent_in(const Folders& drafts);
  size_t drafts() const { return (is_drafted(0) ? 1 : 0) + (is_drafted(1) ? 1 : 0); }
  /// Others have read these files back, so it is enough to see them.
  void rely_on(std::span<const VolumeFile> files);
  /// Reads the files back from both folders, as make_whole() does, for one who writes only a share.
  Result<> check_share(std::vector<VolumeFile> files, HeldBlobs& held, const OnNote& on_mended);
  /// For a volume that the log calls verified: adds the blobs that its files' indexes list.
  Result<> list_blobs(HeldBlobs& held) const;

  struct Observer {
    OnNote on_mended;
    std::function<void(uint64_t bytes)> on_progress = [](uint64_t) {};  ///< Called many times a second.
  };
  /// It mends all that it can before it fails. The error is of the kind `lost` if a file has no good copy.
  Result<> make_whole(HeldBlobs& held, const Observer& observer);

  /// For a volume that is whole: its files are those that were read, and no one fault could take both copies.
  Result<> check_two_copies(const Config& config, bool same_filesystem);
  /// After those two.
  Result<> publish();

 private:
  bool is_drafted(size_t copy) const;
  Result<> check_may_replace_manifest(size_t copy) const;
  std::array<Result<>, 2> check_both(HeldBlobs& held, const Observer& observer);
  Result<> check_files(size_t copy, BlobSet& held, std::atomic<uint64_t>& bytes);
  Result<> check_file(size_t copy, const VolumeFile& file, BlobSet& held);
  Result<> publish_manifest(size_t copy);
  void remove_leftovers(size_t copy) const;

  Folders whole_;  ///< Where the copies are once they have their names.
  VolumeName name_;
  Folders folders_;
  std::array<std::optional<VolumeManifest>, 2> manifests_;
  std::array<std::optional<Error>, 2> manifest_damage_;
  bool was_whole_ = false;
  std::set<std::string> read_by_others_;
  std::array<CopyOnDisk, 2> copies_;
  std::array<std::vector<std::string>, 2> mended_;  ///< What was wrong with each such file.
};

}  // namespace pluck
