#pragma once

#include <list>
#include <map>

#include "recall/folder_reader.h"
#include "recall/run_place.h"

namespace pluck {

/// Of `count` stretches of the log that begin in ascending order, the last that begins by the page. It passes
/// over those whose beginning is not to be had.
std::optional<size_t> last_begun_by(PageNumber page, size_t count,
                                    absl::FunctionRef<std::optional<PageNumber>(size_t)> beginning_of);

/// One folder's volumes of a run. It finds one by bisection, so it reads a dozen manifests among thousands.
/// Its calls block.
class VolumeShelf {
 public:
  struct Sought {
    BlobRef ref;
    ByteRange range;
    /// A page's own number. For a pack, a page near those that name it. The newest volume stands in for 0.
    PageNumber near;
    bool is_thorough = false;   ///< Whether to look in volumes that are far from there, and not read before.
    bool checks_whole = false;  ///< As in RunPlace. Otherwise a part of a blob is not checked here.
  };

  /// `files` must outlive it.
  VolumeShelf(std::filesystem::path folder, OpenArchiveFiles& files)
      : folder_(std::move(folder)), files_(files) {}
  VolumeShelf(const VolumeShelf&) = delete;
  VolumeShelf& operator=(const VolumeShelf&) = delete;

  /// Lists the folder, unless this is the place of the last call, the folder is as it was, and there has been
  /// no trouble since.
  void turn_to(const std::shared_ptr<const RunPlace>& place);
  const std::shared_ptr<const RunPlace>& place() const { return place_; }

  /// The error is as in FolderReader, and so is the meaning of the next three.
  Result<Bytes> read(const Sought& sought);
  Result<Page> read_page(const BlobRef& ref, PageNumber number);
  bool lists(const Sought& sought);
  Result<std::optional<Page>> newest_page(Range<PageNumber> pages);
  /// As in BlobSource.
  Result<std::vector<Page>> dump_pages(const RangeSet<uint64_t>& numbers);
  /// The best sound one, by rank_as_forerunner().
  Result<std::optional<LabelledBlob>> find_forerunner(const BlobId& head);

  /// Of the first volume that is here.
  std::optional<PageNumber> first_page();
  /// The last page that is here, if the given one surely comes before or after all of the run's.
  std::optional<Sought> last_page_if_beside(PageNumber page);

 private:
  /// What is kept of a manifest.
  struct Outline {
    Range<PageNumber> pages;
    BlobRef head;
    bool is_last = false;
    bool is_ambiguous = false;  ///< Several clusters of version 1 have left a volume of this number.
    absl::flat_hash_map<uint64_t, Range<uint64_t>> serials;  ///< By writer.
    RangeSet<uint64_t> dumps;
  };
  /// All that have one number, supplements too.
  struct Volume {
    std::vector<VolumeName> names;
    bool was_read = false;
    std::optional<Outline> outline;  ///< Nothing if none of them is sound and the run's own.

    uint32_t number() const { return names.front().number; }
  };
  struct OpenVolume {
    OpenVolume(uint32_t its_number, std::vector<FoundVolume> found, OpenArchiveFiles& files,
               BadBlocks* bad_blocks)
        : number(its_number), pooled(std::move(found)), reader(pooled, files, bad_blocks) {}

    uint32_t number;
    RunVolumes pooled;
    FolderReader reader;
  };

  static Outline outline_of(std::span<const FoundVolume> found);
  std::vector<FoundVolume> load(const Volume& volume);
  FolderReader& open(Volume& volume);
  const std::optional<Outline>& outline(Volume& volume);
  std::optional<size_t> volume_with(PageNumber page);
  bool lacks_volume_with(PageNumber page);
  /// Shows the volumes that may have it, the nearest first, until `is_enough`. Says whether one was.
  bool any_holder(const Sought& sought, absl::FunctionRef<bool(FolderReader&)> is_enough);

  std::filesystem::path folder_;
  OpenArchiveFiles& files_;
  std::shared_ptr<const RunPlace> place_;
  std::array<int64_t, 4> listed_as_{};  ///< The run's folder: its disk, its inode and its time of change.
  std::vector<Volume> all_;             ///< Ascending. The next two are its parts.
  std::span<Volume> volumes_;
  std::span<Volume> dumps_;  ///< Their pages are in no order with the others'.
  /// Why a listing or a manifest could not be read, if that may pass. Nothing is then called lost.
  std::optional<Error> trouble_;
  std::list<OpenVolume> open_;  ///< The latest first.
};

/// What one thread has open in one folder.
class Shelves {
 public:
  explicit Shelves(std::filesystem::path folder) : folder_(std::move(folder)) {}

  const std::filesystem::path& folder() const { return folder_; }
  /// Null if none is remembered.
  std::shared_ptr<const RunPlace> last_place_of(RunNumber run) const {
    return shelves_.contains(run) ? shelves_.at(run).place() : nullptr;
  }
  /// It lasts until the next call.
  VolumeShelf& of(const std::shared_ptr<const RunPlace>& place);

 private:
  std::filesystem::path folder_;
  OpenArchiveFiles files_;
  std::map<RunNumber, VolumeShelf> shelves_;
};

}  // namespace pluck
