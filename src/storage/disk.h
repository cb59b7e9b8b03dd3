#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/bytes.h"
#include "core/range.h"
#include "core/result.h"
#include "core/units.h"

namespace pluck {

/// Files grow by whole blocks.
inline constexpr uint64_t block_bytes = 4096;

constexpr uint64_t round_up(uint64_t size, uint64_t unit) {
  return (size + unit - 1) / unit * unit;
}

/// One storage node's folder of append-only files.
///
/// Each callback comes exactly once, later, on the machine's thread, and is followed by Machine::step.
/// Requests may finish in any order. The files may change behind the node's back at any time. While
/// the disk is not mounted, every request fails.
class Disk {
 public:
  using Done = std::function<void(Result<>)>;

  /// Appends for the log never queue behind other requests, and may use space that is kept for them.
  /// `freeing` is the log's lane for what a node must write before it may delete. It alone may use the last
  /// room, which is taken back from the first bytes that come free.
  enum class Lane : uint8_t { log, bulk, freeing };
  static constexpr uint64_t whole_last_room_bytes = 512U << 10;

  struct File {
    std::string name;
    uint64_t size = 0;
  };

  /// Another storage node of this host, which is meant to have a disk of its own.
  struct Neighbour {
    StorageId node;
    bool shares_disk = false;
  };

  struct Space {
    uint64_t total_bytes = 0;
    uint64_t free_bytes = 0;
    /// Equal for two nodes of one host if they draw on the same free bytes.
    uint64_t filesystem = 0;
    uint64_t free_inodes = UINT64_MAX;
    std::vector<Neighbour> neighbours;
    uint64_t spare_bytes = 0;  ///< What packs can still get once there are no free bytes.
    uint64_t kept_bytes = 0;   ///< Allocated by keep(). They are neither free nor spare.
  };

  virtual ~Disk() = default;

  /// Writes the parts, and zeros up to the end of the block, then syncs them and the file's name. Fails
  /// unless the file's size is `offset`, a multiple of block_bytes. Offset 0 creates the file, and the folder
  /// if it is gone. After a failure or a crash, any part of the bytes may be there.
  virtual void append(const std::string& file, uint64_t offset, std::vector<Bytes> parts, Lane lane,
                      Done done) = 0;
  /// Syncs whatever an earlier process left in the file, and its name.
  virtual void sync(const std::string& file, Done done) = 0;
  /// Gives fewer bytes if the file ends early, and none if it is not there.
  virtual void read(const std::string& file, ByteRange range, std::function<void(Result<Bytes>)> done) = 0;
  /// Whether the last read of the file failed for lack of permission, which says nothing of its bytes.
  virtual bool is_forbidden(const std::string& /*file*/) const { return false; }
  /// Whether the disk is so full that a file which has failed to grow should give way to one new segment,
  /// which may then get blocks that were kept for it.
  virtual bool is_cramped() const { return false; }
  /// How much of the last room is left.
  virtual uint64_t last_room_bytes() const { return 0; }
  /// The file has only zeros from `size` on, as one does that an earlier process wrote while cramped. If this
  /// returns true, the file now counts as that long, and the rest is room for other appends.
  virtual bool reclaim_tail(const std::string& /*file*/, uint64_t /*size*/) { return false; }
  /// Succeeds if the file is not there. A crash may bring it back.
  virtual void remove(const std::string& file, Done done) = 0;
  /// In any order. A folder that is gone is empty.
  virtual void list(std::function<void(Result<std::vector<File>>)> done) = 0;
  virtual void measure(std::function<void(Result<Space>)> done) = 0;
  /// The next measure() first allocates or frees space, so that this much is kept, if that is possible.
  /// Appends that find no free bytes draw on it.
  virtual void keep(uint64_t bytes) = 0;
};

}  // namespace pluck
