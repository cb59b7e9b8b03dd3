#pragma once

#include <deque>

#include "recall/folder_reader.h"

namespace pluck {

/// One run's pages and packs, wherever they are: in its volumes, or else on the storage nodes, if there are
/// any. The volumes come first, since it takes all nodes two rounds to say that they lack a blob.
///
/// A run may be archived while it is read. So a read that the nodes fail is held until the owner has asked
/// the log about that, and called resume().
class RunBlobs final : public BlobSource {
 public:
  /// `nodes` is null for an archive that is read by itself. It and `files` must outlive this.
  RunBlobs(BlobSource* nodes, OpenArchiveFiles& files) : nodes_(nodes), files_(files) {}

  /// Null changes nothing.
  void use(std::shared_ptr<const InArchive> archive);
  bool has_archive() const { return archive_ != nullptr; }

  /// How many reads are held, oldest first.
  size_t held() const { return held_.size(); }
  /// Tries the first of those in the archive, or fails them if there is none.
  void resume(size_t count);

  /// Does the reads from folders that are due, and says whether there were any.
  bool step();

  void get(const BlobRef& ref, Read read, GetCallback done) override;
  void find_page(const PageSearch& search, FindCallback done) override;
  void check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) override;
  bool are_apart(std::span<const StorageId> nodes) const override {
    return nodes_ != nullptr && nodes_->are_apart(nodes);
  }
  bool is_archived(const BlobRef& ref) override { return reader_ && reader_->lists(ref); }

 private:
  void get_from_folders(const BlobRef& ref, const Read& read, const GetCallback& done);
  void find_in_folders(const PageSearch& search, const FindCallback& done);

  BlobSource* nodes_;
  OpenArchiveFiles& files_;
  std::shared_ptr<const InArchive> archive_;
  std::optional<FolderReader> reader_;
  std::deque<std::function<void()>> due_;
  std::deque<std::function<void()>> held_;
};

}  // namespace pluck
