#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>

#include "trigger/model/held_rows.h"
#include "trigger/shard/claims/own_modules.h"

namespace pluck {

/// Short late windows that are not claimed yet.
///
/// Decisions that are late by differing times have windows all over the buffer. Those neither merge nor fit a
/// cover, so each would be a range in the Keeps of all its nodes. Yet nearly all are saved before a node
/// could acknowledge them. So while the rings will have them for a good while yet, they wait here, and only
/// those that are still unsaved after a moment are claimed. No Keep speaks for a trigger that is here.
///
/// A window that cannot afford the longest delay gets a half, a quarter or an eighth of it.
class PutOffClaims {
 public:
  /// While thousands wait. It is what a full ScatteredBacklog takes at well under the rate that can be saved.
  static constexpr Duration longest_delay = 750ms;

  /// `own` must outlive it.
  PutOffClaims(const OwnModules& own, Duration sample_period)
      : own_(own), longest_delay_samples_(longest_delay / sample_period + 1) {}

  /// Windows within these frames may be put off from now on, each for at most the time that lies before it in
  /// them.
  void allow(SampleRange frames) { allowed_ = frames; }
  /// Returns those that it has put off. The others must be claimed now. The numbers ascend.
  RowSet add(const Rows& rows, Instant now);
  /// Returns those that were here.
  RowSet remove(const Rows& rows);
  /// Gives up those that have waited long enough.
  void review(Instant now, absl::FunctionRef<void(const Rows&)> claim);

  std::optional<TriggerId> first() const;
  // A row counts in these until the last of its batch has left.
  int64_t windows() const { return sum_.windows; }
  int64_t samples() const { return sum_.samples; }

 private:
  struct Note {
    Instant since;
    WindowSum sum;
  };

  static constexpr size_t tiers = 4;

  const OwnModules& own_;
  int64_t longest_delay_samples_;
  SampleRange allowed_;
  std::array<HeldRows<Note>, tiers> held_;  ///< By how often the longest delay is halved.
  WindowSum sum_;
};

}  // namespace pluck
