#pragma once

#include <functional>

#include "net/world.h"
#include "storage/footer_cache.h"
#include "storage/segment_check.h"

namespace pluck {

/// Says where in its segment a blob lies, and reads a slice of the footer if that is not in memory.
///
/// A footer that turns out damaged costs a scan of its segment, and no blob.
class Locator {
 public:
  /// An error means that the disk could not be read, and nothing that there is no copy. It may come from
  /// inside the call.
  using Done = std::function<void(Result<std::optional<StoredCopy>>)>;

  Locator(World& world, Disk& disk, Inventory& inventory)
      : world_(world), disk_(disk), inventory_(inventory) {}

  void locate(const BlobId& id, Done done);
  /// How many calls have not been answered.
  size_t waiting() const { return waiting_; }
  void step();

 private:
  using Askers = std::vector<std::pair<BlobId, Done>>;
  struct Scan {
    SegmentCheck check;
    Askers askers;
  };

  // These two start the work unless it is under way, and return those who wait for it.
  Askers& read_slice(const FooterCache::Key& key, const SegmentName& name, ByteRange slice);
  Askers& scan(SegmentId segment);

  void ask_again(Askers askers, const std::optional<Error>& error);

  World& world_;
  Disk& disk_;
  Inventory& inventory_;
  FooterCache cache_;
  std::map<FooterCache::Key, Askers> readings_;
  std::map<SegmentId, Scan> scans_;
  size_t waiting_ = 0;
};

}  // namespace pluck
