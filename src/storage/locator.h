#pragma once

#include <functional>
#include <list>

#include "net/world.h"
#include "storage/segment_check.h"

namespace pluck {

/// Says where in its segment a blob lies, and reads the segment's footer if that is not in memory.
///
/// The few footers that were used last stay in memory, and more of them while they are in steady use. One
/// that turns out damaged costs a scan of its segment, and no blob.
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
  struct Opening {
    SegmentCheck check;
    std::vector<std::pair<BlobId, Done>> askers;
  };

  struct Remembered {
    SegmentId segment;
    size_t places = 0;
    Instant used_at;
  };

  void remember(SegmentId id);
  void note_use(SegmentId id);
  void forget_unused();

  World& world_;
  Disk& disk_;
  Inventory& inventory_;
  std::map<SegmentId, Opening> openings_;
  size_t waiting_ = 0;
  std::list<Remembered> remembered_;  ///< The longest unused first.
  std::map<SegmentId, std::list<Remembered>::iterator> remembered_by_segment_;
  size_t remembered_places_ = 0;
};

}  // namespace pluck
