#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "format/blob.h"

namespace pluck {

/// Lasts only as long as the process.
using SegmentId = Ordinal<struct SegmentTag, uint32_t>;

/// Says which segment each blob is in, in little memory, since writers count their blobs.
///
/// Names are kept in chunks of consecutive serials. A chunk lists its blobs while they are few. Then it
/// changes to a table with a byte for each serial, which chooses among the few segments that were open at the
/// time.
class BlobMap {
 public:
  std::optional<SegmentId> find(const BlobId& id) const;
  /// The blob must not be here.
  void insert(const BlobId& id, SegmentId segment);
  /// The blob must be here.
  void erase(const BlobId& id);
  size_t size() const { return size_; }

  /// Calls `visit` with the blobs of the wanted segments, which it may erase. It looks at about `limit`
  /// blobs, starting with `from`, and returns where to go on, if there are more.
  std::optional<BlobId> for_each_in(absl::FunctionRef<bool(SegmentId)> is_wanted,
                                    absl::FunctionRef<void(const BlobId&)> visit, BlobId from = {},
                                    size_t limit = SIZE_MAX);

 private:
  static constexpr uint64_t chunk_serials = 4096;

  struct Listed {
    uint32_t place = 0;
    SegmentId segment;
  };
  struct Chunk {
    std::vector<Listed> list;    ///< Ascending. Those that are not in the table.
    std::vector<uint8_t> table;  ///< By place: 0, or a place in `choices` plus 1.
    std::vector<SegmentId> choices;
    size_t size = 0;

    /// False if there is no table, or no room for another choice.
    bool put_in_table(Listed blob);
  };

  static BlobId chunk_of(const BlobId& id) { return {id.writer, id.serial - place_of(id)}; }
  static uint32_t place_of(const BlobId& id) { return id.serial % chunk_serials; }

  absl::btree_map<BlobId, Chunk> chunks_;  ///< None is empty.
  size_t size_ = 0;
};

}  // namespace pluck
