#pragma once

#include <map>
#include <optional>

#include "trigger/election/follower.h"
#include "trigger/sequencer/intake/sessions.h"
#include "trigger/sequencer/records/record_stage.h"

namespace pluck {

/// The committed records that earlier leaders may not have called `saved` yet. The log names their pages.
///
/// They pass this leader's RecordStage before a retry hears `saved` or `run stop` returns (B2). If no storage
/// node has come into doubt since their packs were stored, their pages are not even decoded.
class InheritedRecords {
 public:
  InheritedRecords(UngatedPages pages, RecordStage& stage, Sessions& sessions)
      : unread_(std::move(pages)), stage_(stage), sessions_(sessions) {}

  /// Hands them to the stage while the budget lasts. No client may be heard until is_read().
  void read_more(const BlobStore& blobs, Budget& budget);
  bool is_read() const { return unread_.empty(); }
  RangeSet<PageNumber> unread_pages() const;

  /// For a retry of any trigger whose record is committed.
  void tell_saved(Waiter waiter, TriggerId id, bool has_no_gaps);
  void on_passed(TriggerId id, bool is_whole);
  /// Of those that are in the stage.
  std::optional<TriggerId> first_from(TriggerId id) const;

 private:
  struct Retry {
    Waiter waiter;
    bool has_no_gaps = false;
  };

  UngatedPages unread_;
  RecordStage& stage_;
  Sessions& sessions_;
  std::map<TriggerId, std::vector<Retry>> in_stage_;
};

}  // namespace pluck
