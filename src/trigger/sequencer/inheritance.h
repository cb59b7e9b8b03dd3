#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "format/pack.h"
#include "trigger/model/budget.h"
#include "trigger/model/unsaved.h"

namespace pluck {

/// The unsaved triggers that a new leader finds in the log. There may be millions, so it takes them up over
/// many steps, and writes to etcd in between.
///
/// It goes through them twice. All must be tracked before the first Keep, which replaces the predecessor's
/// claims (R3), and before a client is heard. Then each is resumed. Those that wait for a silent readout node
/// are no work ahead of anything, so they are resumed last, at a pace, and new decisions go ahead of them.
///
/// The leader gets them in new batches, which have no saved rows and end where a volume does.
class Inheritance {
 public:
  struct Hooks {
    std::function<Instant(const TriggerRow&)> ripe_at;
    std::function<Cohort(TriggerId)> cohort_of;
    /// Returns those that wait for a silent node.
    std::function<RowSet(const Rows&, PageNumber)> track;
    std::function<void(const Rows&)> resume;
    /// For one row.
    std::function<void(const Rows&, std::vector<Gap> missing)> give_up;
  };

  /// `detector` is the one that the triggers were accepted for. If the configuration has changed since, their
  /// samples are gone with the old rings, and their records say so.
  Inheritance(LoggedTriggers logged, const Geometry& detector, bool samples_are_gone, Budget& budget,
              Hooks hooks);

  // Each goes on while the budget lasts.
  void track_more();
  void resume_more(Instant now);
  /// From now on the waiting ones count as the others do.
  void hurry();

  /// The one that accepts the oldest of those that are not tracked yet.
  std::optional<PageNumber> first_untracked_page();
  bool is_tracked() const { return is_tracked_; }
  /// But for those that wait.
  bool is_resumed() const { return is_tracked_ && to_resume_.empty(); }

 private:
  void give_up_first(Rows& rows);

  LoggedTriggers untracked_;
  Geometry detector_;
  bool samples_are_gone_;
  Budget& budget_;
  Hooks hooks_;
  TriggerBatchMaker maker_;
  bool is_tracked_ = false;
  std::deque<Rows> to_resume_;
  std::deque<Rows> waiting_;
  Instant next_waiting_{};
  std::deque<ModuleList> old_modules_;  ///< Of the triggers still to give up.
};

}  // namespace pluck
