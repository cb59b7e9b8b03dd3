#pragma once

#include <algorithm>

#include "core/units.h"

namespace pluck {

/// How long a node that owes an answer may be silent. TCP recovers from a lost packet in less, by its timer.
inline constexpr Duration peer_patience = 500ms;

/// Says when to look for overdue answers. It runs only while some are awaited.
class CheckTimer {
 public:
  void start(Instant now) { due_ = due_ == never ? now + interval : due_; }
  void stop() { due_ = never; }
  Instant due() const { return due_; }

  /// A builder that comes very late was frozen, perhaps with its peers, and listens before it judges them.
  bool has_rung(Instant now) {
    if (now < due_) {
      return false;
    }
    const bool was_frozen = now - due_ >= own_pause;
    due_ = now + (was_frozen ? own_pause : interval);
    return !was_frozen;
  }

 private:
  static constexpr Duration interval = 10ms;
  static constexpr Duration own_pause = 150ms;

  Instant due_ = never;
};

}  // namespace pluck
