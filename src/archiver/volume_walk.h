#pragma once

#include <functional>

#include "client/client.h"

namespace pluck {

/// Whoever takes a volume's blobs from the storage nodes.
class BlobTaker {
 public:
  virtual ~BlobTaker() = default;

  virtual bool has(const BlobId& id) const = 0;
  /// The bytes have the blob's checksum. The page is 0 for a pack. From then on it has() the blob.
  virtual Result<> take(const BlobRef& blob, PageNumber page, ByteView bytes) = 0;
  /// Called for each page.
  virtual void on_progress(uint64_t records) = 0;
};

/// What the pages say of the run, and what no storage node has of them.
struct WalkedVolume {
  RangeSet<uint64_t> accepted;
  RangeSet<uint64_t> saved;
  uint64_t incomplete = 0;
  TimeRange windows;
  RangeSet<PageNumber> lost_pages;
  uint64_t lost_packs = 0;
};

/// Reads these pages, and gives the taker those that it lacks, and likewise the packs of the run's records,
/// in the order of the log. It holds a bounded number of bytes. A blob that is only out of reach is an error.
Result<WalkedVolume> walk_volume(Client& client, const RunInfo& run, Range<PageNumber> pages, bool with_packs,
                                 BlobTaker& taker);

}  // namespace pluck
