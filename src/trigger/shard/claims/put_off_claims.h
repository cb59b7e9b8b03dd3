#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>

#include "trigger/model/demand.h"

namespace pluck {

/// Short late windows that are not claimed yet.
///
/// Decisions that are late by differing times have windows all over the buffer. Those neither merge nor fit a
/// cover, so each would be a range in the Keeps of all its nodes. Yet nearly all are saved before a node
/// could acknowledge them. So while the rings will have them for a good while yet, they wait here, and only
/// those that are still unsaved after a moment are claimed. No Keep speaks for a trigger that is here.
class PutOffClaims {
 public:
  /// Windows within these frames may be put off from now on.
  void allow(SampleRange frames) { allowed_ = frames; }
  /// False if the window must be claimed now. The numbers ascend.
  bool add(TriggerId id, SampleRange frames, std::span<const ModuleId> modules);
  /// Whether it was there.
  bool remove(TriggerId id, SampleRange frames, size_t modules);
  /// Gives up those that have waited long enough.
  void review(Instant now, absl::FunctionRef<void(ModuleId, SampleRange)> claim);

  std::optional<TriggerId> first() const { return windows_.first(); }
  /// Their lengths, once for each module.
  int64_t samples() const { return samples_; }

 private:
  /// The triggers up to `last` had come by then.
  struct Mark {
    Instant at;
    TriggerId last;
  };

  SampleRange allowed_;
  RecentWindows windows_;
  std::deque<Mark> marks_;
  std::optional<TriggerId> unmarked_;  ///< The last that has come since the latest mark.
  int64_t count_ = 0;                  ///< Of the windows, once for each module.
  int64_t samples_ = 0;
};

}  // namespace pluck
