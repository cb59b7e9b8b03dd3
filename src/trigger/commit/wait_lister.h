#pragma once

#include "format/page.h"
#include "trigger/model/unsaved.h"

namespace pluck {

/// Keeps LogState::wait_list, by which a trigger node that starts reads only the pages of the triggers that
/// wait, however much log lies between them (T2, R6).
///
/// The list names stretches of triggers that are saved. They stay so, which makes any old list a right one.
/// So the unsaved batches are gone through a few at a time, and a stretch that is short or one too many is
/// left out. There is no list while no trigger has waited for long.
class WaitLister {
 public:
  explicit WaitLister(UnsavedTriggers& unsaved) : unsaved_(unsaved) {}

  /// For the state of a page that is being sealed, once all inherited triggers are among the unsaved.
  /// `interim` has the triggers of the page's interim records.
  void update(LogState& state, PageNumber page, TriggerRange interim);

 private:
  void find_settled(RangeSet<TriggerId>& settled);

  UnsavedTriggers& unsaved_;
  // The last batch that has been looked at.
  TriggerId last_;
  PageNumber last_page_;
};

/// Whether the pages may have the decision or an interim record of a trigger that is unsaved in this state,
/// or the record of one that its list does not call saved.
bool concern_waiters(const LogState& state, const PageContents& contents);

}  // namespace pluck
