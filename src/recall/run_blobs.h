#pragma once

#include <deque>

#include "recall/folder_threads.h"

namespace pluck {

/// One run's pages and packs, wherever they are: in its volumes, or on the storage nodes, if there are any.
/// The volumes come first for what is likely to be archived, since it takes all nodes two rounds to say that
/// they lack a blob.
///
/// More of a run may be archived and freed while it is read. So a read that the nodes fail, or keep waiting,
/// is held until the owner has asked the log about that, and called resume().
class RunBlobs final : public BlobSource {
 public:
  /// `nodes` is null for an archive that is read by itself. It and `folders` must outlive this.
  RunBlobs(BlobSource* nodes, FolderThreads& folders) : nodes_(nodes), folders_(folders) {}

  /// Null changes nothing, and nor does what an earlier head has told.
  void use(std::shared_ptr<const InArchive> archive);
  /// It follows use().
  std::shared_ptr<const LatestArchive> latest_archive() const { return latest_; }
  /// Scans may begin at this page, even after it has been freed.
  void note_head(const BlobId& head, PageNumber number);
  /// These pages are freed, and none of them has anything of the run. The head that says so is given for
  /// them.
  void pass_over(RangeSet<PageNumber> pages, const BlobRef& head, PageNumber number);

  /// Call it after each event.
  void hold_slow_reads(Instant now);
  /// How many reads are held, oldest first.
  size_t held() const { return held_.size(); }
  /// Tries the first of those in the archive. Those that the nodes have failed end there.
  void resume(size_t count);
  /// The same for all, if the log cannot be asked. They may have been freed, so none counts as lost.
  void resume_unasked(const Error& why);

  void get(const BlobRef& ref, Read read, GetCallback done) override;
  void get_page(const BlobRef& ref, PageNumber number, PageCallback done) override;
  void find_page(const PageSearch& search, FindCallback done) override;
  void find_dump_pages(const RangeSet<uint64_t>& numbers, const std::function<void(const Page&)>& take,
                       const std::function<void(const Result<>&)>& done) override;
  void check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) override;
  bool are_apart(std::span<const StorageId> nodes) const override {
    return nodes_ != nullptr && nodes_->are_apart(nodes);
  }
  void check_archived(const BlobRef& ref, const std::function<void(bool)>& done) override;

 private:
  struct Search {
    BlobRef ref;
    Read read;
    PageNumber number;  ///< 0 unless it is a page whose number is known.
    PageNumber near;
    PageCallback done;  ///< Until it has been called.

    void finish(const BlobRef& given, Result<Bytes> bytes);
  };
  using Held = std::shared_ptr<Search>;

  const RunPlace& place() const { return *archive_->volumes; }
  bool is_freed(PageNumber page) const {
    return archive_ && page != PageNumber{} && place().freed.contains(page);
  }
  bool may_be_on_nodes(PageNumber page) const {
    return nodes_ != nullptr && (!is_freed(page) || place().given_up.contains(page));
  }
  /// Of a dump's blob, or one that the latest pages name.
  bool is_likely_archived(const BlobRef& ref) const;
  VolumeShelf::Sought whole(const BlobRef& ref) const {
    return {ref, {0, ref.size}, near_, archive_->is_whole};
  }

  /// Says whether it is a page to pass over, for which the search then goes on.
  bool turn_to_later_head(const Held& search);
  void begin_with_folders(const Held& search);
  void begin_with_nodes(const Held& search);
  /// Finishes the search if a folder has the blob.
  void ask_folders(const Held& search, bool is_thorough, const std::function<void(const Error&)>& otherwise);
  void find_forerunner(const BlobId& head, const FindCallback& done);
  void find_folders_with(const VolumeShelf::Sought& sought, const std::function<void(Copies)>& done);

  BlobSource* nodes_;
  FolderThreads& folders_;
  std::shared_ptr<const InArchive> archive_;
  std::shared_ptr<LatestArchive> latest_ = std::make_shared<LatestArchive>();
  RangeSet<PageNumber> passed_over_;
  std::pair<BlobRef, PageNumber> later_head_;
  bool checks_whole_blobs_ = false;
  std::deque<std::pair<BlobId, PageNumber>> heads_;  ///< The latest first.
  PageNumber near_;                                  ///< The last page that was asked for by its number.
  std::vector<std::weak_ptr<Search>> at_nodes_;      ///< Begun since the last review of slow reads.
  std::vector<std::weak_ptr<Search>> at_nodes_before_;
  Instant next_review_{};
  std::optional<Error> unasked_;
  std::deque<std::function<void()>> held_;
};

/// The newest of the pages that `find` gives in these folders.
void find_newest_page(FolderThreads& threads, std::span<const std::filesystem::path> folders,
                      Duration patience, std::function<Result<std::optional<Page>>(Shelves&)> find,
                      BlobSource::FindCallback done);

}  // namespace pluck
