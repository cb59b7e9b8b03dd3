// How a storage node finds out that a copy of its own is no longer needed (storage/surplus_sweeper.h).
#pragma once

#include "format/blob.h"
#include "format/lineage.h"
#include "format/message.h"

namespace pluck {

/// Has the node read a pack from its disk. Only a copy that is no substitute counts.
struct AskOriginal {
  static constexpr MessageKind kind = 210;
  uint64_t request = 0;
  EraId era;
  BlobId id;
  Checksum checksum{};
  std::optional<StorageId> partner;  ///< It must also take this node as the pack's partner.
};

struct OriginalHeld {
  static constexpr MessageKind kind = 211;
  uint64_t request = 0;
  /// The partner that the copy was written with. Nothing: the node does not vouch for it.
  std::optional<StorageId> written_with;
};

}  // namespace pluck
