#pragma once

#include "net/world.h"
#include "storage/disk.h"

namespace pluck {

/// Measures how fast the disk takes synced appends like those of packs, so that a dump is admitted only if
/// the disk can keep up with it.
///
/// A trial writes a moment's worth of the needed rate, and removes it. If that is too slow, the cause may be
/// the time of one sync or other work on the disk. So the next trial is larger, and later.
class SpeedProbe {
 public:
  SpeedProbe(World& world, Disk& disk) : world_(world), disk_(disk) {}

  /// Returns DiskSpeed::bytes_per_second, and starts a trial if one is due. That takes little of the `room`.
  uint64_t speed(uint64_t needed, uint64_t room, bool gets_packs);

 private:
  void append(const std::string& file, uint64_t offset);
  void end_file(const std::string& file, bool is_written);

  World& world_;
  Disk& disk_;
  uint64_t best_ = 0;
  bool is_conclusive_ = false;  ///< Whether a larger trial would show no more.
  uint64_t file_bytes_ = 0;
  Bytes group_;
  uint32_t open_files_ = 0;
  bool has_failed_ = false;
  Instant began_at_;
  Instant written_at_;
  Duration pause_{};
};

}  // namespace pluck
