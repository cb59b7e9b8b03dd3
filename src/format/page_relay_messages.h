// How a page gets its third copy without passing the leader's port again. Both are new in version 6.
#pragma once

#include "format/storage_messages.h"

namespace pluck {

/// Stands for a PutBlob, whose payload the node gets from one that has just stored it. The answer is the
/// PutDone, which says `later` if that has failed.
struct PutPageFrom {
  static constexpr MessageKind kind = 236;
  static constexpr FormatVersion added_in = 6;
  PutBlob put;
  StorageId holder;
};

/// Asks for one of the last few pages that the node was sent. BlobFound answers, from memory, and so says
/// nothing about what the node has stored.
struct GetFreshPage {
  static constexpr MessageKind kind = 237;
  static constexpr FormatVersion added_in = 6;
  uint64_t request = 0;
  BlobId id;
};

}  // namespace pluck
