#pragma once

#include <functional>
#include <map>
#include <optional>

#include "trigger/intake/sessions.h"
#include "trigger/saved_gate.h"
#include "trigger/standby/follower.h"

namespace pluck {

/// The committed records that earlier leaders may not have called `saved` yet. The log names their pages.
///
/// They pass this leader's SavedGate before a retry hears `saved` or `run stop` returns (B2). If no storage
/// node has come into doubt since their packs were stored, their pages are not even decoded.
class InheritedRecords {
 public:
  /// Gives Trigger::packs_since for an earlier leader's packs of a window that began then.
  using PacksSince = std::function<Instant(DetectorTime)>;

  InheritedRecords(UngatedPages pages, SavedGate& gate, Sessions& sessions, PacksSince packs_since)
      : unread_(std::move(pages)), gate_(gate), sessions_(sessions), packs_since_(std::move(packs_since)) {}

  /// Hands them to the gate while the budget lasts. No client may be heard until is_read().
  void read_more(const BlobStore& blobs, Budget& budget);
  bool is_read() const { return unread_.empty(); }
  RangeSet<PageNumber> unread_pages() const;

  /// For a retry of any trigger whose record is committed.
  void tell_saved(Waiter waiter, TriggerId id, bool has_no_gaps);
  void on_passed(SavedGate::Passed passed);
  /// The oldest that is in the gate.
  std::optional<TriggerId> first() const;

 private:
  struct Retry {
    Waiter waiter;
    bool has_no_gaps = false;
  };

  UngatedPages unread_;
  SavedGate& gate_;
  Sessions& sessions_;
  PacksSince packs_since_;
  std::map<TriggerId, std::vector<Retry>> in_gate_;
};

}  // namespace pluck
