#pragma once

#include <absl/container/flat_hash_set.h>

#include "blob/blob_source.h"
#include "recall/open_files.h"

namespace pluck {

class BadBlocks;

/// Reads blobs from some volumes, from whichever has a good copy. Its calls block.
///
/// It trusts no index or manifest for the bytes: they must pass the caller's test, which comes from the log.
class FolderReader {
 public:
  /// All must outlive it.
  FolderReader(const RunVolumes& volumes, OpenArchiveFiles& files, BadBlocks* bad_blocks = nullptr)
      : volumes_(volumes), files_(files), bad_blocks_(bad_blocks) {}

  /// The error is `lost` unless a file could not be read for a reason that may pass, such as its permissions.
  /// What `bad_blocks` passes over counts as damaged.
  Result<Bytes> read(const BlobRef& ref, const BlobSource::Read& part);
  /// It remembers the latest that were.
  Result<> check_whole(const BlobRef& ref);
  Result<Page> read_page(const BlobRef& ref);
  /// The newest of these pages that is sound. Volumes hold only committed pages, so a number is enough.
  Result<std::optional<Page>> newest_page(Range<PageNumber> pages);

  /// Whether the index of some file has it.
  bool lists(const BlobRef& ref);

 private:
  bool is_damage(const RunVolumes::File& file, const Error& error) const;
  Result<Bytes> read_copy(const RunVolumes::File& file, const BlobRef& ref, const BlobSource::Read& part);
  /// As newest_page(), within one file.
  Result<std::optional<Page>> newest_page_in(const RunVolumes::File& file, Range<PageNumber> pages);

  const RunVolumes& volumes_;
  OpenArchiveFiles& files_;
  BadBlocks* bad_blocks_;
  absl::flat_hash_set<BlobId> whole_;  ///< Blobs that have lately been found whole.
};

}  // namespace pluck
