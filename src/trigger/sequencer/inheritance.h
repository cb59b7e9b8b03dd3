#pragma once

#include <deque>
#include <functional>

#include "format/pack.h"
#include "trigger/model/budget.h"
#include "trigger/model/trigger_table.h"

namespace pluck {

/// The unsaved triggers that a new leader finds in the log. There may be a million, so it takes them up over
/// many steps, and writes to etcd in between.
///
/// It goes through them twice. All must be tracked before the first Keep, which replaces the predecessor's
/// claims (R3), and before a client is heard. Then each is resumed.
class Inheritance {
 public:
  struct Hooks {
    std::function<void(Trigger&)> track;
    std::function<void(Trigger&)> resume;
    std::function<void(TriggerId, std::vector<Gap> missing)> give_up;
  };

  /// `detector` is the one that the triggers were accepted for. If the configuration has changed since, their
  /// samples are gone with the old rings, and their records say so.
  Inheritance(TriggerTable& unsaved, const Geometry& detector, bool samples_are_gone, Budget& budget,
              Hooks hooks);

  // Each goes on while the budget lasts.
  void track_more();
  void resume_more();

  bool is_tracked() const { return is_tracked_; }
  bool is_resumed() const { return is_tracked_ && resumed_ == tracked_; }

 private:
  TriggerTable& unsaved_;
  Geometry detector_;
  bool samples_are_gone_;
  Budget& budget_;
  Hooks hooks_;
  TriggerId tracked_;
  TriggerId resumed_;
  bool is_tracked_ = false;
  std::deque<ModuleList> old_modules_;  ///< Of the triggers still to give up.
};

}  // namespace pluck
