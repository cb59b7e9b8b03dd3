#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "archive/blob_file.h"
#include "archive/plain_file.h"
#include "recall/run_volumes.h"

namespace pluck {

/// One thread's open files of blobs, and the parts of their indexes that it has read lately.
///
/// An index is searched where it lies, a block at a time. So one record costs a few small reads, and a scan
/// that takes from hundreds of files in turn needs little memory.
class OpenArchiveFiles {
 public:
  /// Nothing if the file has neither a sound entry nor a sound head for it.
  Result<std::optional<BlobEntry>> find(const RunVolumes::File& file, const BlobId& id);
  Result<Bytes> read(const RunVolumes::File& file, ByteRange range);
  /// All that can be read. A part of the index that cannot is an error, unless the caller passes over it.
  Result<std::vector<BlobEntry>> entries(const RunVolumes::File& file,
                                         absl::FunctionRef<bool(const Error&)> passes_over);

 private:
  using Blocks = absl::node_hash_map<uint64_t, BlobIndex>;

  template <class Use>
  auto with_open(const RunVolumes::File& file, Use use) -> std::invoke_result_t<Use, PlainFile>;
  Result<std::optional<BlobEntry>> search_index(const RunVolumes::File& file, const BlobId& id,
                                                bool& has_met_damage);
  Result<const BlobIndex*> heads_of(const RunVolumes::File& file);
  Result<const BlobIndex*> block_of(const RunVolumes::File& file, Blocks& blocks, uint64_t number);

  absl::flat_hash_map<std::string, PlainFile> open_;  ///< By path, as is the next.
  absl::flat_hash_map<std::string, Blocks> blocks_;
  size_t cached_blocks_ = 0;
  absl::flat_hash_map<std::string, BlobIndex> heads_;  ///< Of files whose index is damaged.
  size_t cached_heads_ = 0;
};

}  // namespace pluck
