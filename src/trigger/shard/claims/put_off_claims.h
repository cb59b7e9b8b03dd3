#pragma once

#include <absl/functional/function_ref.h>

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
class PutOffClaims {
 public:
  /// While thousands wait. It is what a full ScatteredBacklog takes at well under the rate that can be saved.
  static constexpr Duration longest_delay = 750ms;

  /// They must outlive it.
  explicit PutOffClaims(const OwnModules& own) : own_(own) {}

  /// Windows within these frames may be put off from now on.
  void allow(SampleRange frames) { allowed_ = frames; }
  /// Returns those that it has put off. The others must be claimed now. The numbers ascend.
  RowSet add(const Rows& rows, Instant now);
  /// Returns those that were here.
  RowSet remove(const Rows& rows);
  /// Gives up those that have waited long enough.
  void review(Instant now, absl::FunctionRef<void(const Rows&)> claim);

  std::optional<TriggerId> first() const {
    return held_.empty() ? std::nullopt : std::optional(held_.front().rows.front().id);
  }
  // A row counts in these until the last of its batch has left.
  int64_t windows() const { return sum_.windows; }
  int64_t samples() const { return sum_.samples; }

 private:
  struct Note {
    Instant since;
    WindowSum sum;
  };

  const OwnModules& own_;
  SampleRange allowed_;
  HeldRows<Note> held_;
  WindowSum sum_;
};

}  // namespace pluck
