#pragma once

#include <vector>

#include "format/trigger_messages.h"
#include "trigger/commit/log_writer.h"
#include "trigger/sequencer/admission/overhead.h"

namespace pluck {

/// Keeps for each type with a share that part of the disks' ordinary room, less what the type has there (A3).
///
/// Triggers share packs, so no stored byte is one type's. A trigger is therefore charged what it would take
/// by itself, uncompressed, until its volume is freed. The log has the sums, so a new leader goes on from
/// them. A type that has used its share competes for the common room with all others.
///
/// Shares are numbered as in Batch::Traits.
class DiskShares {
 public:
  DiskShares(const Config& config, LogWriter& log, const Overhead& overhead);

  /// What empty disks would have for ordinary triggers.
  void set_capacity(uint64_t bytes);
  /// For triggers that have just been accepted.
  void charge(const Rows& rows);
  /// Notices what has been freed.
  void review();

  /// Sets TypeCounts::kept_bytes.
  void describe(std::span<TypeCounts> types) const;
  bool keeps_any() const { return all_kept_ > 0; }
  /// How much of the free room its triggers may take. That of share 0 is the least.
  uint64_t room_of(uint32_t share, uint64_t free) const;
  /// The same, if all that is stored were freed.
  uint64_t room_if_emptied(uint32_t share) const;

 private:
  bool is_on() const;

  const Config& config_;
  LogWriter& log_;
  const Overhead& overhead_;
  uint64_t capacity_ = 0;
  std::vector<uint64_t> kept_;
  uint64_t all_kept_ = 0;
  std::vector<int64_t> last_ticks_;  ///< Of each type's latest trigger.
};

}  // namespace pluck
