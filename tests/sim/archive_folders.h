// The archive's two folders, in memory. They hold blobs and manifests, and no files' bytes.
#pragma once

#include <array>
#include <map>

#include "archiver/archive_work.h"
#include "blob/blob_store.h"
#include "log/whole_log.h"

namespace pluck::sim {

struct ArchiveFolders {
  struct Blob {
    LabelledBlob name;
    Bytes bytes;
  };
  struct Volume {
    VerifiedVolume manifest;
    std::vector<Blob> blobs;
  };
  struct Folder {
    enum class Health : uint8_t { well, failing, hung };

    Health health = Health::well;
    uint64_t mark = 0;
    std::map<VolumeName, Volume> volumes;  ///< The whole ones, with their supplements.
    std::map<BlobId, Blob> blobs;          ///< Theirs.

    void put(const VolumeName& name, const Volume& volume);
  };

  std::array<Folder, 2> both;
  std::map<std::string, std::vector<Blob>> shares;  ///< By file name. They count for nothing yet.
  /// While it is set, archivers take the volume of another history for the one that they were to write.
  bool has_namesakes = false;
  /// While it is set, any read of an archiver's walk may find its blob lost, and the next find it again.
  bool blobs_flicker = false;
  bool is_hidden_from_leaders = false;
  /// While it is set, the first archiver that is to mark the folders has bare mount points in their place.
  bool first_marker_lacks_them = false;

  bool is_any(Folder::Health health) const { return both[0].health == health || both[1].health == health; }
  bool both_have(const BlobId& id) const { return both[0].blobs.contains(id) && both[1].blobs.contains(id); }
};

/// The storage nodes, and the first folder for what they have lost or freed.
class WithArchive final : public BlobSource {
 public:
  WithArchive(BlobStore& nodes, const ArchiveFolders& folders) : nodes_(nodes), folder_(folders.both[0]) {}

  using BlobSource::get;
  void get(const BlobRef& ref, Read read, GetCallback done) override;
  void find_page(const PageSearch& search, FindCallback done) override;
  void check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) override {
    nodes_.check_copies(ref, patience, std::move(done));
  }

 private:
  BlobStore& nodes_;
  const ArchiveFolders::Folder& folder_;
};

/// The folders as a trigger node reads them.
class FolderPagesModel final : public PageArchive {
 public:
  explicit FolderPagesModel(const ArchiveFolders& folders) : folders_(folders) {}

  void get(const LogState& state, const BlobRef& page, PageNumber number,
           BlobSource::GetCallback done) override;
  void find_newest(const LogState& state, PageNumber end, BlobSource::FindCallback done) override;
  void get_forgotten(const LogState& state, const BlobRef& pack, BlobSource::GetCallback done) override;

 private:
  const ArchiveFolders& folders_;
};

}  // namespace pluck::sim
