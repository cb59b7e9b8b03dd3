#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/config.h"
#include "trigger/model/rows.h"
#include "trigger/model/sums.h"

namespace pluck {

/// The disk room that unsaved triggers may take beyond their samples (S4): their decisions, records and
/// padding.
///
/// Packs and pages are written in whole blocks, so each tick of the job interval in which a window ends costs
/// some, however small the trigger is. That holds until it is saved, since a link may lag at any time, and
/// the triggers that wait for it are then stored one by one.
class Overhead {
 public:
  Overhead(const Config& config, Duration job_interval);

  /// With a sign of -1 it takes away rows that were added.
  void add(const Rows& rows, int64_t sign);
  uint64_t bytes() const { return bytes_; }
  int64_t tick_of(const TriggerRow& row) const { return row.window.end.time_since_epoch() / job_interval_; }
  /// What one trigger takes, with the padding of its tick or without.
  uint64_t of_one(const TriggerRow& row, bool has_padding) const;
  /// At least what these would add.
  uint64_t most_growth(const Sums& sums) const;

 private:
  struct Tick {
    uint64_t triggers = 0;
    uint64_t modules = 0;
  };

  void add(int64_t number, Tick more, int64_t sign);
  uint64_t bytes_of(Tick tick) const;

  Duration job_interval_;
  uint64_t links_per_module_;
  uint64_t most_packs_;  ///< In one tick.
  absl::flat_hash_map<int64_t, Tick> ticks_;
  uint64_t bytes_ = 0;
};

}  // namespace pluck
